//! A vLLM server as an engine. Each prefill chunk and each answer is one completion request, which
//! `driver::vllm` executes.

mod decode;
mod prefill;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Block, BlockOwner, BlockRange, Chain, FinishReason, Reservation, Role, Timestamp,
};

use super::{
    DecodeId, DecodeInput, Engine, EngineEvent, EngineLoad, EngineProfile, PrefillId, PrefillInput,
};
use decode::DecodeBatch;
use prefill::PrefillQueue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CompletionId {
    /// Chunks are numbered in the order of their starts.
    Chunk(u64),
    Answer(DecodeId),
}

#[derive(Debug)]
pub struct Completion {
    pub id: CompletionId,
    pub reservation: Arc<Reservation>,
    /// The leading blocks of the prompt. vLLM loads those that its own cache lacks.
    pub stored_blocks: Vec<Block>,
    /// The blocks that a chunk computes, which follow `stored_blocks`. Zero for an answer.
    pub chunk_block_count: u32,
}

#[derive(Debug)]
pub enum Job {
    Start(Completion),
    Cancel(CompletionId),
    /// Answered with [`JobResult::Available`] once vLLM completes a request.
    Probe,
}

#[derive(Debug)]
pub enum JobResult {
    /// All blocks of a chunk, or the next blocks of an answer.
    Blocks {
        id: CompletionId,
        owner: BlockOwner,
        chain: Chain,
        first_index: u32,
        blocks: Vec<Block>,
    },
    /// `tokens` is not empty.
    Tokens {
        id: DecodeId,
        tokens: Vec<u32>,
        finish_reason: Option<FinishReason>,
    },
    Failed(CompletionId),
    Unavailable(String),
    Available,
}

#[derive(Default)]
struct Outbox {
    events: VecDeque<EngineEvent<Block>>,
    jobs: VecDeque<Job>,
    load: EngineLoad,
}

pub struct VllmEngine {
    profile: EngineProfile,
    prefill: PrefillQueue,
    decode: DecodeBatch,
    outbox: Outbox,
}

impl VllmEngine {
    pub fn new(config: &Config) -> Self {
        Self {
            profile: EngineProfile::from_config(config),
            prefill: PrefillQueue::new(config),
            decode: DecodeBatch::new(config.model.block_tokens),
            outbox: Outbox::default(),
        }
    }
}

impl Engine for VllmEngine {
    type Payload = Block;
    type Job = Job;
    type JobResult = JobResult;

    fn get_profile(&self) -> EngineProfile {
        self.profile
    }

    fn get_load(&self) -> EngineLoad {
        self.outbox.load
    }

    fn submit_prefill(
        &mut self,
        _now: Timestamp,
        id: PrefillId,
        input: PrefillInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Block>,
    ) {
        (self.prefill).submit_request(id, input, read_blocks, &mut self.outbox);
    }

    fn cancel_prefill(&mut self, id: PrefillId) {
        self.prefill.cancel_request(id);
    }

    fn submit_decode(
        &mut self,
        _now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Block>,
    ) {
        (self.decode).submit_sequence(id, input, read_blocks, &mut self.outbox);
    }

    fn cancel_decode(&mut self, id: DecodeId) -> Vec<u32> {
        self.decode.cancel_sequence(id, &mut self.outbox)
    }

    fn take_tokens(&mut self, visit: impl FnMut(DecodeId, &[u32])) {
        self.decode.take_tokens(visit);
    }

    /// One server runs either role.
    fn switch_role(&mut self, _now: Timestamp, _role: Role) {
        self.outbox.events.push_back(EngineEvent::RoleSwitched);
    }

    fn probe_health(&mut self) {
        self.prefill.abandon_chunk(&mut self.outbox);
        self.outbox.jobs.push_back(Job::Probe);
    }

    fn handle_job_result(&mut self, now: Timestamp, result: JobResult) {
        let outbox = &mut self.outbox;
        match result {
            JobResult::Blocks {
                id: CompletionId::Chunk(number),
                blocks,
                ..
            } => self.prefill.finish_chunk(now, number, blocks, outbox),
            JobResult::Blocks {
                id: CompletionId::Answer(_),
                owner,
                chain,
                first_index,
                blocks,
            } => outbox.events.push_back(EngineEvent::AnswerBlocks {
                owner,
                chain,
                first_index,
                blocks,
            }),
            JobResult::Tokens {
                id,
                tokens,
                finish_reason,
            } => (self.decode).append_tokens(now, id, tokens, finish_reason, outbox),
            JobResult::Failed(CompletionId::Chunk(number)) => {
                self.prefill.fail_chunk(number, outbox)
            }
            JobResult::Failed(CompletionId::Answer(id)) => self.decode.fail_sequence(id, outbox),
            JobResult::Unavailable(reason) => {
                self.prefill.abandon_chunk(outbox);
                outbox.events.push_back(EngineEvent::Unavailable(reason));
            }
            JobResult::Available => outbox.events.push_back(EngineEvent::Available),
        }
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<EngineEvent<Block>> {
        // The worker's reactions to earlier events may change which request is next.
        if self.outbox.events.is_empty() {
            self.prefill.start_chunk(now, &mut self.outbox);
        }
        self.outbox.events.pop_front()
    }

    fn poll_job(&mut self) -> Option<Job> {
        self.outbox.jobs.pop_front()
    }
}
