//! Writes by pool clients.

use kvfleet_protocol::{Chain, Retention, Timestamp};
use kvfleet_store::ReservedBytes;

use crate::serve::Origin;
use crate::{Engine, Worker};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PutError {
    #[error("the worker cannot evict enough DRAM for the blocks")]
    OutOfMemory,
    #[error("the worker is draining")]
    Draining,
    #[error("the blocks extend past the end of their chain")]
    OutsideChain,
}

/// DRAM for values in flight, until `handle_put` or `cancel_put`.
#[derive(Debug, Default)]
#[must_use]
pub struct Put(ReservedBytes);

impl<E: Engine> Worker<E> {
    pub fn begin_put(&mut self, now: Timestamp, byte_count: u64) -> Result<Put, PutError> {
        if self.drain.is_some() {
            return Err(PutError::Draining);
        }
        let mut put = Put::default();
        self.store
            .reserve(now, byte_count, &mut put.0)
            .map_err(|_| PutError::OutOfMemory)?;
        Ok(put)
    }

    /// Stores verified blocks as home copies.
    pub fn handle_put(
        &mut self,
        now: Timestamp,
        mut put: Put,
        chain: &Chain,
        first_index: u32,
        blocks: Vec<E::Payload>,
    ) -> Result<(), PutError> {
        let end = first_index as usize + blocks.len();
        let result = if end > chain.len() {
            Err(PutError::OutsideChain)
        } else {
            let result = self.store.insert(
                now,
                chain,
                first_index,
                &blocks,
                Retention::Home,
                &mut put.0,
            );
            result.map_err(|_| PutError::OutOfMemory)
        };
        self.store.release(put.0);
        result?;
        self.counters.received_bytes += self.count_payload_bytes(&blocks);
        self.distribute_blocks(now, chain, first_index..end as u32, Origin::Dram);
        self.run_pending_work(now);
        Ok(())
    }

    pub fn cancel_put(&mut self, put: Put) {
        self.store.release(put.0);
    }
}
