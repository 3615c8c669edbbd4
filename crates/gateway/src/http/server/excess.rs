//! Bounds the connections that have no permit: those that have shown no API key yet, and those
//! beyond `gateway.max_connections`, which stay open only to get a 429.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tokio::sync::oneshot;

use crate::http::connection_state::ConnectionState;

/// The most connections beyond `gateway.max_connections`. Each holds a descriptor and up to 60 KB.
pub(super) const MAX_EXCESS_COUNT: usize = 4096;

/// The oldest first.
#[derive(Default)]
pub(super) struct ExcessConnections(VecDeque<(Weak<ConnectionState>, oneshot::Sender<()>)>);

fn is_evictable(state: &Weak<ConnectionState>) -> bool {
    state.upgrade().is_some_and(|state| !state.has_permit())
}

impl ExcessConnections {
    /// The result receives a value when the connection must be dropped for a newer one.
    pub fn insert(&mut self, state: &Arc<ConnectionState>) -> oneshot::Receiver<()> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|(state, _)| is_evictable(state));
            // The next scan then follows at least as many insertions as it has old entries.
            self.0.reserve(self.0.len());
        }
        let (sender, receiver) = oneshot::channel();
        self.0.push_back((Arc::downgrade(state), sender));
        receiver
    }

    pub fn evict_oldest(&mut self) {
        let mut entries = std::iter::from_fn(|| self.0.pop_front());
        if let Some((_, sender)) = entries.find(|(state, _)| is_evictable(state)) {
            let _ = sender.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_transport::TenantQuota;
    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn only_the_oldest_connection_without_a_permit_is_evicted() {
        let (mut excess, permits) = (ExcessConnections::default(), Arc::new(Semaphore::new(1)));
        let quota = TenantQuota::new(1, &[], Arc::default());
        let mut connections = Vec::new();
        for _ in 0..MAX_EXCESS_COUNT + 2 {
            let state = Arc::new(ConnectionState::new(permits.clone(), Default::default()));
            connections.push((excess.insert(&state), state));
        }
        connections[0].1.acquire_permit(&quota, "tenant").unwrap();
        excess.evict_oldest();
        let evicted_indices: Vec<_> = (0..connections.len())
            .filter(|&index| connections[index].0.try_recv().is_ok())
            .collect();
        assert_eq!(evicted_indices, [1]);
    }
}
