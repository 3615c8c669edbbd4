//! Engine work that may take too long for the state machine's thread.

use crate::Engine;

#[derive(Debug)]
pub struct EngineJob<P>(Vec<P>);

#[derive(Debug)]
pub struct EngineResult<P>(pub(crate) Vec<P>);

impl<P> EngineJob<P> {
    /// Returns the block bytes that the job touches, so that a driver can run small jobs inline.
    pub fn get_byte_count(&self) -> u64 {
        0
    }

    pub fn run<E: Engine<Payload = P>>(self, _engine: &E) -> EngineResult<P> {
        EngineResult(self.0)
    }
}
