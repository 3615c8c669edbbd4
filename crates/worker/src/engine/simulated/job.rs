//! Work on block bytes, which may take too long for the state machine's thread.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfleet_model::Sequence;
use kvfleet_protocol::{BlockRange, FinishReason, Prompt};

use super::block_model::BlockModel;
use crate::engine::{DecodeId, EngineEvent, PrefillId};
use crate::priority::Priority;

/// The most bytes of one job, unless one block is larger.
const MAX_JOB_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub struct Job<P> {
    byte_count: u64,
    priority: Priority,
    work: Work<P>,
}

#[derive(Debug)]
pub(super) enum Work<P> {
    /// Produces blocks whose compute time has passed: those of a prefill request, or with `None`
    /// those that an answer has completed.
    Compute {
        id: Option<PrefillId>,
        prompt: Arc<Prompt>,
        blocks: BlockRange,
    },
    Digest {
        id: DecodeId,
        prompt: Arc<Prompt>,
        first_index: u32,
        blocks: Vec<P>,
    },
    /// Generates up to `token_count` tokens, which the decode steps then release one by one.
    Generate {
        id: DecodeId,
        sequence: Box<Sequence>,
        token_count: u32,
    },
}

#[derive(Debug)]
pub struct JobResult<P>(pub(super) WorkResult<P>);

#[derive(Debug)]
pub(super) enum WorkResult<P> {
    Computed(EngineEvent<P>),
    Digested {
        id: DecodeId,
        first_index: u32,
        digests: Vec<u64>,
    },
    Generated {
        id: DecodeId,
        generation: Generation,
    },
}

#[derive(Debug)]
pub(super) struct Generation {
    pub sequence: Box<Sequence>,
    pub tokens: Vec<u32>,
    pub finish_reason: Option<FinishReason>,
}

/// What the engine has for the worker and for the driver.
pub(super) struct Outbox<P> {
    pub events: VecDeque<EngineEvent<P>>,
    pub jobs: VecDeque<Job<P>>,
    block_bytes: u64,
}

impl<P> Outbox<P> {
    pub fn new(block_bytes: u64) -> Self {
        Self {
            events: VecDeque::new(),
            jobs: VecDeque::new(),
            block_bytes,
        }
    }

    /// Queues `work`, which touches the bytes of `block_count` blocks.
    pub fn push_job(&mut self, priority: Priority, block_count: u32, work: Work<P>) {
        let byte_count = u64::from(block_count) * self.block_bytes;
        self.jobs.push_back(Job {
            byte_count,
            priority,
            work,
        });
    }

    /// Divides `blocks` into jobs of bounded size.
    pub fn push_block_jobs(
        &mut self,
        priority: Priority,
        blocks: BlockRange,
        create_work: impl Fn(BlockRange) -> Work<P>,
    ) {
        let job_blocks = (MAX_JOB_BYTES / self.block_bytes).max(1) as u32;
        for start in blocks.clone().step_by(job_blocks as usize) {
            let range = start..blocks.end.min(start + job_blocks);
            self.push_job(priority, range.len() as u32, create_work(range));
        }
    }
}

impl<P> Job<P> {
    /// Returns the block bytes that the job touches, so that a driver can run small jobs inline.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the order in which a driver runs the jobs that wait for a thread.
    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    pub fn run<M: BlockModel<Payload = P>>(self, model: &M) -> JobResult<P> {
        JobResult(match self.work {
            Work::Compute { id, prompt, blocks } => {
                let first_index = blocks.start;
                let blocks = (blocks.start as usize..blocks.end as usize)
                    .map(|index| {
                        model.compute_block(prompt.chain[index], prompt.block_seeds[index])
                    })
                    .collect();
                WorkResult::Computed(match id {
                    Some(id) => EngineEvent::PromptBlocks {
                        id,
                        first_index,
                        blocks,
                    },
                    None => EngineEvent::AnswerBlocks {
                        owner: prompt.owner,
                        is_flex: prompt.cache_hints.is_flex,
                        log_position: prompt.log_position.clone(),
                        chain: prompt.chain.clone(),
                        first_index,
                        blocks,
                    },
                })
            }
            Work::Digest {
                id,
                prompt,
                first_index,
                blocks,
            } => WorkResult::Digested {
                id,
                first_index,
                digests: blocks
                    .iter()
                    .zip(&prompt.block_seeds[first_index as usize..])
                    .map(|(block, &seed)| model.digest_block(block, seed))
                    .collect(),
            },
            Work::Generate {
                id,
                sequence,
                token_count,
            } => WorkResult::Generated {
                id,
                generation: generate_tokens(model, sequence, token_count),
            },
        })
    }
}

fn generate_tokens(
    model: &impl BlockModel,
    mut sequence: Box<Sequence>,
    token_count: u32,
) -> Generation {
    let mut tokens = Vec::with_capacity(token_count as usize);
    let finish_reason = (0..token_count).find_map(|_| {
        let (token, finish_reason) =
            sequence.generate_token(model.get_model(), |seed| model.digest_generated_block(seed));
        tokens.push(token);
        finish_reason
    });
    Generation {
        sequence,
        tokens,
        finish_reason,
    }
}
