//! A vLLM server as an engine. Each prefill and each answer is one completion request, which
//! `driver::vllm` executes.

mod decode;
mod prefill;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AnswerDeltas, AttemptId, Block, BlockOwner, BlockRange, Chain, EngineCapabilities,
    FinishReason, LogPosition, Reservation, Role, SamplingParameters, Timestamp,
};

use super::{
    DecodeId, DecodeInput, Engine, EngineEvent, EngineLoad, EngineProfile, PrefillId, PrefillInput,
    PrefillWork, Rejection,
};
use decode::DecodeBatch;
use prefill::PrefillQueue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CompletionId {
    /// Numbered, because a preempted request has several.
    Prefill(u64),
    Answer(DecodeId),
}

#[derive(Debug)]
pub struct Completion {
    pub id: CompletionId,
    pub reservation: Arc<Reservation>,
    /// The leading blocks of the prompt. vLLM loads those that its own cache lacks.
    pub stored_blocks: Vec<Block>,
    /// The blocks that a prefill computes, which follow `stored_blocks`. Zero for an answer.
    pub prefill_block_count: u32,
}

#[derive(Debug)]
pub enum Job {
    Start(Completion),
    Cancel(CompletionId),
    /// Answered with [`JobResult::Available`] once vLLM completes a request.
    Probe,
    /// Answered with [`JobResult::Measured`], unless it fails.
    Measure {
        role: Role,
        token_count: u32,
    },
}

/// The times of a synthetic request with a prompt of `token_count` tokens.
#[derive(Clone, Copy, Debug)]
pub struct Measurement {
    pub token_count: u32,
    pub prefill_time: Duration,
    pub step_time: Duration,
}

#[derive(Debug)]
pub enum JobResult {
    /// A completion's blocks come in order.
    Block {
        id: CompletionId,
        owner: BlockOwner,
        is_flex: bool,
        log_position: Option<Arc<LogPosition>>,
        chain: Chain,
        index: u32,
        block: Block,
    },
    Deltas(Box<AnswerDeltas>),
    /// `tokens` is not empty.
    Tokens {
        id: DecodeId,
        tokens: Vec<u32>,
        finish_reason: Option<FinishReason>,
    },
    Failed(CompletionId, Rejection),
    /// vLLM has computed a token while its completions were silent.
    Responsive,
    Measured(Role, Measurement),
    CrashCause(AttemptId),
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
    response_count: u64,
    is_speculative: bool,
    is_greedy_by_default: bool,
}

impl VllmEngine {
    pub fn new(config: &Config, max_sequences: u32) -> Self {
        Self {
            profile: EngineProfile {
                capabilities: EngineCapabilities {
                    max_sequences: Some(max_sequences),
                    can_preempt: false,
                    decodes_tail: true,
                    prefill_step_tokens: config.worker.prefill_chunk_tokens,
                    shares_prefixes: config.hardware.decode_prefix_sharing,
                },
                ..EngineProfile::from_config(config)
            },
            prefill: PrefillQueue::new(config),
            decode: DecodeBatch::new(config, max_sequences),
            outbox: Outbox::default(),
            response_count: 0,
            is_speculative: false,
            is_greedy_by_default: config.api.sampling_defaults.get("temperature") == Some(&0.0),
        }
    }

    pub fn with_speculation(self, is_speculative: bool) -> Self {
        Self {
            is_speculative,
            ..self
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

    fn supports_sampling(&self, sampling: &SamplingParameters) -> bool {
        // vLLM treats a smaller `min_p` as 0.
        let has_min_p = sampling.min_p.is_some_and(|min_p| min_p > 1e-5);
        // It ignores `min_p` for a greedy request.
        let is_greedy =
            (sampling.temperature).map_or(self.is_greedy_by_default, |value| value == 0.0);
        !self.is_speculative || sampling.logit_bias.is_empty() && (!has_min_p || is_greedy)
    }

    fn get_load(&self) -> EngineLoad {
        self.outbox.load
    }

    fn get_response_count(&self) -> Option<u64> {
        Some(self.response_count)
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
        self.prefill.cancel_request(id, &mut self.outbox);
    }

    fn submit_decode(
        &mut self,
        now: Timestamp,
        id: DecodeId,
        input: DecodeInput<'_>,
        read_blocks: impl Fn(BlockRange) -> Vec<Block>,
    ) {
        (self.decode).submit_sequence(now, id, input, read_blocks, &mut self.outbox);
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
        self.outbox.jobs.push_back(Job::Probe);
    }

    fn probe_speed(&mut self, _now: Timestamp, role: Role) {
        // The fixed cost of a request would distort a prefill of less than a step.
        let token_count = match role {
            Role::Prefill => self.profile.capabilities.prefill_step_tokens,
            _ => 1,
        };
        (self.outbox.jobs).push_back(Job::Measure { role, token_count });
    }

    fn handle_job_result(&mut self, now: Timestamp, result: JobResult) {
        // The API server can fail a request while the model is hung.
        self.response_count += u64::from(!matches!(result, JobResult::Failed(..)));
        let outbox = &mut self.outbox;
        match result {
            JobResult::Block {
                id: CompletionId::Prefill(number),
                block,
                ..
            } => self.prefill.append_block(now, number, block, outbox),
            JobResult::Block {
                id: CompletionId::Answer(_),
                owner,
                is_flex,
                log_position,
                chain,
                index,
                block,
            } => outbox.events.push_back(EngineEvent::AnswerBlocks {
                owner,
                is_flex,
                log_position,
                chain,
                first_index: index,
                blocks: vec![block],
            }),
            JobResult::Deltas(deltas) => outbox.events.push_back(EngineEvent::AnswerDeltas(deltas)),
            JobResult::Tokens {
                id,
                tokens,
                finish_reason,
            } => (self.decode).append_tokens(now, id, tokens, finish_reason, outbox),
            JobResult::Failed(CompletionId::Prefill(number), rejection) => {
                self.prefill.fail_completion(number, rejection, outbox)
            }
            JobResult::Failed(CompletionId::Answer(id), rejection) => {
                self.decode.fail_sequence(id, rejection, outbox)
            }
            JobResult::Responsive => {}
            JobResult::Measured(role, times) => {
                let (cost, mut work) = (&self.profile.cost, PrefillWork::default());
                work.add_tokens(0, times.token_count);
                let slowdown = match role {
                    Role::Prefill => {
                        (times.prefill_time).div_duration_f64(cost.get_prefill_time(work))
                    }
                    _ => (times.step_time).div_duration_f64(cost.get_decode_time(1, work.tokens)),
                };
                (outbox.events).push_back(EngineEvent::SpeedProbed { role, slowdown });
            }
            JobResult::CrashCause(attempt) => {
                outbox.events.push_back(EngineEvent::CrashCause(attempt))
            }
            JobResult::Unavailable(reason) => {
                outbox.events.push_back(EngineEvent::Unavailable(reason));
            }
            JobResult::Available => outbox.events.push_back(EngineEvent::Available),
        }
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<EngineEvent<Block>> {
        // The worker's reactions to earlier events may change which request is next.
        if self.outbox.events.is_empty() {
            self.prefill.schedule_completions(now, &mut self.outbox);
        }
        self.outbox.events.pop_front()
    }

    fn poll_job(&mut self) -> Option<Job> {
        self.outbox.jobs.pop_front()
    }
}
