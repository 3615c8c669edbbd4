//! The inputs and outputs of the worker state machine.
#![allow(unused)]

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::{Engine, EngineResult, FetchId, Output, ServeId};

/// The settings that differ from worker to worker.
#[derive(Clone, Copy, Debug)]
pub struct WorkerOptions {
    pub id: NodeId,
    pub role: Role,
    /// For tests: compute runs at this multiple of the profile's speed.
    pub speed_factor: f64,
    /// Seeds the jitter and the phase of reports.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PutError {
    #[error("the worker cannot evict enough DRAM for the blocks")]
    OutOfMemory,
    #[error("the worker is draining")]
    Draining,
}

pub struct Worker<E: Engine>(std::marker::PhantomData<E>);

impl<E: Engine> Worker<E> {
    pub fn new(now: Timestamp, config: &Config, options: WorkerOptions) -> Self {
        Self(Default::default())
    }
    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {}
    pub fn handle_fetch_reply(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        reply: FetchReply<E::Payload>,
    ) {
    }
    pub fn handle_fetch_closed(&mut self, now: Timestamp, fetch: FetchId) {}
    /// Counts a block that failed its checksum, and fails the stream.
    pub fn handle_fetch_corrupted(&mut self, now: Timestamp, fetch: FetchId) {}
    /// Part of a large block has arrived, so the source is not silent.
    pub fn handle_fetch_progress(&mut self, now: Timestamp, fetch: FetchId) {}
    pub fn handle_serve_request(&mut self, now: Timestamp, request: FetchRequest) -> ServeId {
        ServeId::default()
    }
    /// Serves a pool client, which gets `Missing` at once for blocks that are not stored.
    pub fn handle_get(&mut self, now: Timestamp, request: FetchRequest) -> ServeId {
        ServeId::default()
    }
    pub fn handle_serve_flushed(&mut self, now: Timestamp, serve: ServeId) {}
    pub fn handle_serve_closed(&mut self, now: Timestamp, serve: ServeId) {}
    /// Stores a pool client's verified blocks as home copies.
    pub fn handle_put(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        first_index: u32,
        blocks: Vec<E::Payload>,
    ) -> Result<(), PutError> {
        Ok(())
    }
    pub fn handle_engine_result(&mut self, now: Timestamp, result: EngineResult<E::Payload>) {}
    pub fn start_drain(&mut self, now: Timestamp) {}
    pub fn handle_timeout(&mut self, now: Timestamp) {}
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
    pub fn poll_output(&mut self) -> Option<Output<E::Payload>> {
        None
    }
    /// Returns whether the worker is connected to a scheduler and is not draining.
    pub fn is_ready(&self) -> bool {
        false
    }
    pub fn get_counters(&self) -> WorkerCounters {
        Default::default()
    }
    pub fn get_load(&self, now: Timestamp) -> WorkerLoad {
        Default::default()
    }
    pub fn get_state(&self) -> WorkerState {
        Default::default()
    }
}
