//! Computes expected answers from the prompts' tokens alone.

use kvfleet_model::{ModelConfig, PrefixState, Sequence, mix, split_blocks};
use kvfleet_protocol::{DeploymentId, FinishReason, OutputLimits};
use quick_cache::sync::Cache;

use super::Corpus;
use crate::PromptContent;

/// About 100 bytes each.
const MAX_CHECKPOINT_COUNT: usize = 1 << 17;

/// The state after the first `token_count` tokens of a prompt, which are whole blocks.
#[derive(Clone, Copy, Default)]
struct Checkpoint {
    token_count: u32,
    state: PrefixState,
}

/// Resumes from its own results for earlier prompts, since hashing a document again for each
/// follow-up would be most of its work. See `journal/load-generator.md`.
pub(super) struct Verifier {
    /// The latest checkpoint at the end of a segment, by its deployment and a hash of its content id
    /// and of all earlier segments.
    checkpoints: Cache<(DeploymentId, u64), Checkpoint>,
}

impl Verifier {
    pub fn new() -> Self {
        Self {
            checkpoints: Cache::new(MAX_CHECKPOINT_COUNT),
        }
    }

    pub fn compute_answer(
        &self,
        model: &ModelConfig,
        corpus: &Corpus,
        prompt: &PromptContent,
        limits: OutputLimits,
    ) -> (Vec<u32>, FinishReason) {
        let (deployment, block_tokens) = (model.get_deployment().get_id(), model.block_tokens);
        let digest_block = |seed| model.derive_block_digest(seed);
        let segment_ends = list_segment_ends(prompt);
        let mut checkpoint = (segment_ends.iter().rev())
            .find_map(|(key, end)| {
                (self.checkpoints.get(&(deployment, *key)))
                    .filter(|found| found.token_count <= *end)
            })
            .unwrap_or_default();
        let mut tail = Vec::with_capacity(block_tokens as usize);
        let mut segment_ends = segment_ends.into_iter().peekable();
        corpus.visit_tokens(prompt, checkpoint.token_count as usize, |tokens| {
            split_blocks(&mut tail, tokens, block_tokens as usize, |block| {
                checkpoint.state.append_block(block, digest_block);
                checkpoint.token_count += block_tokens;
                let next_block_end = checkpoint.token_count + block_tokens;
                while let Some((key, end)) = segment_ends.next_if(|&(_, end)| end < next_block_end)
                {
                    if checkpoint.token_count <= end {
                        self.checkpoints.insert((deployment, key), checkpoint);
                    }
                }
            });
        });
        Sequence::from_prefix(checkpoint.state, &tail, limits).generate_to_end(model, digest_block)
    }
}

/// Returns the checkpoint key of each segment, and the number of tokens up to its end.
fn list_segment_ends(prompt: &PromptContent) -> Vec<(u64, u32)> {
    let (mut hash, mut end) = (0, 0);
    let ends = prompt.segments.iter().map(|segment| {
        let key = mix(hash ^ segment.content_id);
        end += segment.token_count;
        hash = mix(key ^ u64::from(end));
        (key, end)
    });
    ends.collect()
}

#[cfg(test)]
mod tests {
    use kvfleet_model::generate_reference;
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::Segment;

    #[test]
    fn resumed_answers_equal_those_from_scratch_as_segments_grow_and_shrink() {
        let mut model = ModelConfig {
            block_tokens: 16,
            ..ModelConfig::default()
        };
        let (corpus, verifier) = (Corpus::new(model.vocab_size), Verifier::new());
        let limits = OutputLimits {
            max_tokens: 40,
            min_tokens: 0,
            ignore_eos: false,
        };
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..3000 {
            let prompt: PromptContent = (0..random.random_range(1..4))
                .map(|_| Segment {
                    content_id: mix(random.random_range(0..3)),
                    token_count: [2, 14, 16, 17, 50, 100][random.random_range(0..6)],
                })
                .collect();
            model.version = random.random_bool(0.5).then(|| "v2".to_owned());
            assert_eq!(
                verifier.compute_answer(&model, &corpus, &prompt, limits),
                generate_reference(&corpus.create_tokens(&prompt), limits, &model),
                "{prompt:?}"
            );
        }
        assert!(!verifier.checkpoints.is_empty());
    }
}
