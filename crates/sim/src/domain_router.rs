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

    /// Returns the index of the domain, and so of the gateway, that serves `prompt`. A session
    /// whose domain fails `is_healthy` is routed like a new one, and stays in its new domain.
    pub fn route_prompt(
        &mut self,
        prompt: &PromptContent,
        is_healthy: impl Fn(usize) -> bool,
    ) -> usize {
        let has_healthy_domain = self.worker_domains.iter().copied().any(&is_healthy);
        let is_usable = |domain| !has_healthy_domain || is_healthy(domain);
        let known_count = (prompt.segments.iter())
            .take_while(|segment| {
                (self.prefixes.get(&segment.content_id))
                    .is_some_and(|prefix| is_usable(prefix.domain))
            })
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
            _ => self.choose_domain(new_segments, is_usable),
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

    fn choose_domain(
        &mut self,
        new_segments: &[Segment],
        is_usable: impl Fn(usize) -> bool,
    ) -> usize {
        let (workers, unusable_workers): (Vec<_>, Vec<_>) = (0..self.worker_domains.len())
            .partition(|&index| is_usable(self.worker_domains[index]));
        let worker = match self.routing {
            DomainRouting::Hash => (new_segments.first())
                .map(|segment| workers[mix(segment.content_id) as usize % workers.len()]),
            DomainRouting::LeastTokens => workers
                .iter()
                .copied()
                .min_by_key(|&index| self.token_counts[index]),
        };
        let worker = worker.unwrap_or(workers[0]);
        // Otherwise a domain that returns would get every new session until its count has caught up.
        for index in unusable_workers {
            self.token_counts[index] = self.token_counts[index].max(self.token_counts[worker]);
        }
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
                router.route_prompt(&segments.into_iter().collect(), |_| true)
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

    #[test]
    fn a_failed_domain_spreads_its_sessions_and_returns_with_an_equal_share() {
        let mut topology = Topology::new(4, 4, 8, 12);
        topology.locations.domain_size = Some(5);
        let mut router = DomainRouter::new(topology, DomainRouting::LeastTokens);
        let mut route_sessions = |sessions: std::ops::Range<u64>, failed_domain| {
            let route_session = |content_id| {
                let segment = Segment {
                    content_id,
                    token_count: 1000,
                };
                router.route_prompt(&[segment].into_iter().collect(), |domain| {
                    Some(domain) != failed_domain
                })
            };
            let counts = sessions.map(route_session).counts();
            [0, 1, 2, 3].map(|domain| counts.get(&domain).copied().unwrap_or(0))
        };
        assert_eq!(route_sessions(0..240, None), [60; 4]);
        assert_eq!(route_sessions(0..240, Some(0)), [0, 80, 80, 80]);
        assert_eq!(route_sessions(0..240, None), [0, 80, 80, 80]);
        let counts = route_sessions(240..320, None);
        assert!(
            counts.iter().all(|count| count.abs_diff(20) <= 2),
            "{counts:?}"
        );
    }
}
