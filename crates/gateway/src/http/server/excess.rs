//! Bounds the connections beyond `gateway.max_connections`, which stay open only to get a 429.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tokio::sync::oneshot;

use crate::http::connection_state::ConnectionState;

/// The most such connections. Each holds a descriptor and up to 60 KB.
const MAX_EXCESS_COUNT: usize = 4096;

/// The oldest first.
#[derive(Default)]
pub(super) struct ExcessConnections(VecDeque<(Weak<ConnectionState>, oneshot::Sender<()>)>);

impl ExcessConnections {
    /// The result receives a value when the connection must be dropped for a newer one.
    pub fn insert(&mut self, state: &Arc<ConnectionState>) -> oneshot::Receiver<()> {
        if self.0.len() == MAX_EXCESS_COUNT {
            self.evict_oldest();
        }
        let (sender, receiver) = oneshot::channel();
        self.0.push_back((Arc::downgrade(state), sender));
        receiver
    }

    pub fn evict_oldest(&mut self) {
        if let Some((state, sender)) = self.0.pop_front()
            && state.upgrade().is_some_and(|state| !state.acquire_permit())
        {
            let _ = sender.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn only_the_oldest_connection_without_a_permit_is_evicted() {
        let (mut excess, permits) = (ExcessConnections::default(), Arc::new(Semaphore::new(1)));
        let mut connections = Vec::new();
        for _ in 0..MAX_EXCESS_COUNT + 2 {
            let state = Arc::new(ConnectionState::new(permits.clone(), Default::default()));
            connections.push((excess.insert(&state), state));
        }
        let evicted_indices: Vec<_> = (0..connections.len())
            .filter(|&index| connections[index].0.try_recv().is_ok())
            .collect();
        assert_eq!(evicted_indices, [1]);
    }
}
