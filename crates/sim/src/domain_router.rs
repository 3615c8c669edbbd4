//! The load balancer in front of one independent fleet for each domain. See journal/baselines.md.

use kvfleet_bench::{PromptContent, Segment};
use kvfleet_model::mix;
use kvfleet_protocol::Role;
use rustc_hash::FxHashMap;

use crate::Topology;

/// The sessions with a common prefix that share a domain. Later ones are routed like new sessions,
/// so that a hot prefix costs each domain one prefill instead of overloading one domain.
const MAX_COLOCATED_SESSIONS: u32 = 8;

/// How a new session gets its domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DomainRouting {
    /// By a hash of its document
    Hash,
    /// The domain that has received the fewest new prompt tokens
    LeastTokens,
}

struct Prefix {
    domain: usize,
    /// The different continuations that prompts have had.
    branch_count: u32,
}

pub(crate) struct DomainRouter {
    routing: DomainRouting,
    /// The domain of each prefill worker, which weights the domains.
    worker_domains: Vec<usize>,
    /// By prefill worker: the new tokens that its domain has received on its behalf.
    token_counts: Vec<u64>,
    /// By the `content_id` of the prefix's last segment.
    prefixes: FxHashMap<u64, Prefix>,
}

impl DomainRouter {
    pub fn new(topology: Topology, routing: DomainRouting) -> Self {
        let workers = topology.get_nodes(Role::Prefill);
        Self {
            routing,
            token_counts: vec![0; workers.len()],
            worker_domains: workers.map(|node| topology.get_domain(node)).collect(),
            prefixes: FxHashMap::default(),
        }
    }

    /// Returns the index of the domain, and so of the gateway, that serves `prompt`.
    pub fn route_prompt(&mut self, prompt: &PromptContent) -> usize {
        let known_count = (prompt.segments.iter())
            .take_while(|segment| self.prefixes.contains_key(&segment.content_id))
            .count();
        let (known_segments, new_segments) = prompt.segments.split_at(known_count);
        let parent =
            (known_segments.last()).and_then(|segment| self.prefixes.get_mut(&segment.content_id));
        let domain = match parent {
            Some(parent) if new_segments.is_empty() => return parent.domain,
            Some(parent) if parent.branch_count < MAX_COLOCATED_SESSIONS => {
                parent.branch_count += 1;
                parent.domain
            }
            _ => self.choose_domain(new_segments),
        };
        for (index, segment) in new_segments.iter().enumerate() {
            let branch_count = u32::from(index + 1 < new_segments.len());
            self.prefixes.insert(
                segment.content_id,
                Prefix {
                    domain,
                    branch_count,
                },
            );
        }
        domain
    }

    fn choose_domain(&mut self, new_segments: &[Segment]) -> usize {
        let worker_count = self.worker_domains.len();
        let worker = match self.routing {
            DomainRouting::Hash => (new_segments.first())
                .map(|segment| mix(segment.content_id) as usize % worker_count),
            DomainRouting::LeastTokens => {
                (0..worker_count).min_by_key(|&index| self.token_counts[index])
            }
        };
        let worker = worker.unwrap_or_default();
        self.token_counts[worker] += new_segments
            .iter()
            .map(|segment| u64::from(segment.token_count))
            .sum::<u64>();
        self.worker_domains[worker]
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn sessions_keep_their_domain_and_only_a_popular_prefix_spreads() {
        let mut topology = Topology::new(4, 4, 8, 12);
        topology.locations.domain_size = Some(5);
        for routing in [DomainRouting::Hash, DomainRouting::LeastTokens] {
            let mut router = DomainRouter::new(topology, routing);
            let mut route_session = |session| {
                let segments = [0, session].map(|content_id| Segment {
                    content_id,
                    token_count: 1000,
                });
                router.route_prompt(&segments.into_iter().collect())
            };
            let domains = (1..100).map(&mut route_session).collect_vec();
            assert!(
                domains[..MAX_COLOCATED_SESSIONS as usize]
                    .iter()
                    .all_equal()
            );
            assert_eq!(domains.iter().unique().count(), 4);
            assert_eq!((1..100).map(route_session).collect_vec(), domains);
        }
    }
}
