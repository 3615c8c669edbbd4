//! Finds the prefixes that many recent requests share, under any policy, from a sample of chains.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{BlockKey, Chain, DeploymentId, Timestamp, count_common_blocks};

const MAX_SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
const MIN_SHARING_SAMPLES: usize = 4;
const MAX_PREFIX_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct PrefixSampler {
    samples: VecDeque<(Timestamp, Chain, DeploymentId)>,
}

fn compare_chains(left: &[BlockKey], right: &[BlockKey]) -> Ordering {
    let index = count_common_blocks(left, right);
    left.get(index).cmp(&right.get(index))
}

impl PrefixSampler {
    pub fn record_chain(&mut self, now: Timestamp, chain: &Chain, deployment: DeploymentId) {
        if (self.samples.back()).is_some_and(|&(at, ..)| now - at < MIN_SAMPLE_INTERVAL) {
            return;
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, chain.clone(), deployment));
    }

    pub fn find_deployment(&self, prefix: &[BlockKey]) -> Option<DeploymentId> {
        Some(
            self.samples
                .iter()
                .find(|sample| sample.1.first() == prefix.first())?
                .2,
        )
    }

    /// Returns prefixes with the share of samples that start with each, the largest share first.
    pub fn find_hot_prefixes(&self, now: Timestamp) -> Vec<(&[BlockKey], f32)> {
        let recent = self
            .samples
            .iter()
            .filter(|(at, ..)| now - *at <= MAX_SAMPLE_AGE);
        let mut chains: Vec<&[BlockKey]> = recent.map(|(_, chain, _)| &chain[..]).collect();
        chains.sort_unstable_by(|left, right| compare_chains(left, right));

        // The chains below one node of their prefix tree are adjacent now. The stack holds the
        // path to the current chain: each node's length and its first chain.
        let mut prefixes = Vec::new();
        let mut stack = vec![(0, 0)];
        for (position, chain) in chains.iter().enumerate() {
            let next = chains.get(position + 1);
            let shared_count = next.map_or(0, |next| count_common_blocks(chain, next));
            let mut first = position;
            while let Some((length, node_first)) = stack.pop_if(|node| node.0 > shared_count) {
                first = node_first;
                let parent_length = stack.last().map_or(0, |node| node.0).max(shared_count);
                let sample_count = position + 1 - first;
                // A few blocks after a listed prefix are a session's turns, not another prefix.
                if sample_count >= MIN_SHARING_SAMPLES && length * 7 >= parent_length * 8 {
                    prefixes.push((&chain[..length], sample_count as f32 / chains.len() as f32));
                }
            }
            if stack.last().is_some_and(|node| node.0 < shared_count) {
                stack.push((shared_count, first));
            }
        }
        prefixes.sort_by(|left, right| right.1.total_cmp(&left.1));
        prefixes.truncate(MAX_PREFIX_COUNT);
        prefixes
    }
}
