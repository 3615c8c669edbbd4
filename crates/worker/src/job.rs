//! Engine work that may take too long for the state machine's thread.

use std::sync::Arc;

use kvfleet_model::Sequence;
use kvfleet_protocol::{AttemptId, BlockRange, FinishReason, Prompt};

use crate::task::TaskId;
use crate::{Engine, Output};

#[derive(Debug)]
pub struct EngineJob<P> {
    byte_count: u64,
    work: Work<P>,
}

#[derive(Debug)]
pub(crate) enum Work<P> {
    /// Produces blocks whose compute time has been charged.
    Compute {
        task: TaskId,
        prompt: Arc<Prompt>,
        blocks: BlockRange,
    },
    Digest {
        task: TaskId,
        prompt: Arc<Prompt>,
        first_index: u32,
        blocks: Vec<P>,
    },
    /// Generates up to `token_count` tokens, which the decode steps then release one by one.
    Generate {
        attempt: AttemptId,
        sequence: Box<Sequence>,
        token_count: u32,
    },
}

#[derive(Debug)]
pub struct EngineResult<P>(pub(crate) WorkResult<P>);

#[derive(Debug)]
pub(crate) enum WorkResult<P> {
    Computed {
        task: TaskId,
        first_index: u32,
        blocks: Vec<P>,
    },
    Digested {
        task: TaskId,
        first_index: u32,
        digests: Vec<u64>,
    },
    Generated {
        attempt: AttemptId,
        generation: Generation,
    },
}

#[derive(Debug)]
pub(crate) struct Generation {
    pub sequence: Box<Sequence>,
    pub tokens: Vec<u32>,
    pub finish_reason: Option<FinishReason>,
}

impl<P> Work<P> {
    pub fn into_output(self, byte_count: u64) -> Output<P> {
        Output::EngineJob(EngineJob {
            byte_count,
            work: self,
        })
    }
}

impl<P> EngineJob<P> {
    /// Returns the block bytes that the job touches, so that a driver can run small jobs inline.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn run<E: Engine<Payload = P>>(self, engine: &E) -> EngineResult<P> {
        EngineResult(match self.work {
            Work::Compute {
                task,
                prompt,
                blocks,
            } => WorkResult::Computed {
                task,
                first_index: blocks.start,
                blocks: (blocks.start as usize..blocks.end as usize)
                    .map(|index| {
                        engine.compute_block(prompt.chain[index], prompt.block_seeds[index])
                    })
                    .collect(),
            },
            Work::Digest {
                task,
                prompt,
                first_index,
                blocks,
            } => WorkResult::Digested {
                task,
                first_index,
                digests: blocks
                    .iter()
                    .zip(&prompt.block_seeds[first_index as usize..])
                    .map(|(block, &seed)| engine.digest_block(block, seed))
                    .collect(),
            },
            Work::Generate {
                attempt,
                sequence,
                token_count,
            } => WorkResult::Generated {
                attempt,
                generation: generate_tokens(engine, sequence, token_count),
            },
        })
    }
}

fn generate_tokens(
    engine: &impl Engine,
    mut sequence: Box<Sequence>,
    token_count: u32,
) -> Generation {
    let mut tokens = Vec::with_capacity(token_count as usize);
    let finish_reason = (0..token_count).find_map(|_| {
        let (token, finish_reason) = sequence.generate_token(engine.get_model(), |seed| {
            engine.digest_generated_block(seed)
        });
        tokens.push(token);
        finish_reason
    });
    Generation {
        sequence,
        tokens,
        finish_reason,
    }
}
