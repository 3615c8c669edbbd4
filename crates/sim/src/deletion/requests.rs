//! The requests of a deletion seed, and the check of their cache hits.
//!
//! A prompt is a document, which later requests may share, and a block of its own. Its answer
//! completes one more block at a random time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kvfleet_gateway::requests::{RequestEvent, Submission};
use kvfleet_model::{build_prompt, extend_prompt};
use kvfleet_protocol::{
    BlockKey, CacheScope, Namespace, OutputLimits, Prompt, RequestId, Timestamp,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Cluster;
use super::contents::is_scope_covered;
use crate::event::{ClientInput, Input};
use crate::{NodeIndex, PlantedBug};

/// Enough to outlive a record with the shorter retention time of a seed.
const MAX_ANSWER_TOKENS: u32 = 400;

/// What a gateway has said about one request.
#[derive(Default)]
pub(crate) struct Response {
    is_admitted: bool,
    tokens: Vec<u32>,
    /// From the answer's completion until it is checked.
    cached_tokens: Option<u32>,
    /// Whether the request completed with cached tokens. `None` until it ends.
    pub is_hit: Option<bool>,
}

impl Response {
    pub fn record_event(&mut self, event: &RequestEvent<'_>) {
        match *event {
            RequestEvent::Admitted { .. } => self.is_admitted = true,
            RequestEvent::Tokens(tokens) => self.tokens.extend(tokens),
            RequestEvent::Completed {
                tokens,
                cached_tokens,
                ..
            } => {
                self.tokens.extend(tokens);
                self.cached_tokens = Some(cached_tokens);
                self.is_hit = Some(cached_tokens > 0);
            }
            RequestEvent::Refused { .. } | RequestEvent::Failed(_) => self.is_hit = Some(false),
        }
    }
}

struct Request {
    document: u32,
    scope: CacheScope,
    submitted_at: Timestamp,
    prompt: Arc<Prompt>,
    answer_key: Option<BlockKey>,
    /// The time of the first 200 for a deletion that was sent after the request's admission.
    deleted_at: Timestamp,
}

/// The index of a request is its id.
#[derive(Default)]
pub(super) struct Requests(Vec<Request>);

impl Requests {
    /// Asks about the document of an earlier request, or about a new one of `scope`.
    pub fn submit_request(
        &mut self,
        cluster: &mut Cluster,
        gateway: NodeIndex,
        scope: CacheScope,
        random: &mut impl Rng,
    ) {
        let document = (self.0.choose(random).filter(|_| random.random()))
            .map_or((self.0.len() as u32, scope), |earlier| {
                (earlier.document, earlier.scope)
            });
        let max_tokens = random.random_range(2..MAX_ANSWER_TOKENS);
        self.submit_document(cluster, gateway, document, max_tokens, random);
    }

    /// Returns the index of the new request. `max_tokens` must be at least 2.
    pub fn submit_document(
        &mut self,
        cluster: &mut Cluster,
        gateway: NodeIndex,
        (document, scope): (u32, CacheScope),
        max_tokens: u32,
        random: &mut impl Rng,
    ) -> usize {
        let (index, block_tokens) = (self.0.len() as u32, cluster.setup.config.model.block_tokens);
        let mut tokens = vec![document; block_tokens as usize];
        tokens.resize(
            (3 * block_tokens - random.random_range(1..max_tokens)) as usize,
            index,
        );
        let prompt = Arc::new(build_prompt(Namespace::default(), &tokens, block_tokens));
        let submission = Submission {
            choice_index: 0,
            choice_count: 1,
            id: RequestId(index.into()),
            arrived_at: cluster.now,
            deployment: cluster.setup.config.model.get_deployment().get_id(),
            block_tokens,
            other_versions: Vec::new(),
            prompt: prompt.clone(),
            limits: OutputLimits {
                max_tokens,
                min_tokens: 0,
                ignore_eos: true,
            },
            scope: match cluster.setup.scenario.planted_bug {
                Some(PlantedBug::MisattributeRequests) => CacheScope::default(),
                _ => scope,
            },
            priority: 0,
            service_tier: Default::default(),

            timeout: Duration::from_secs(60),
            has_stop_condition: false,
            lease: None,
            expects_background_lease: false,
            is_streaming: true,
            resumption: None,
            retry_count: Some(0),
        };
        self.0.push(Request {
            document,
            scope,
            submitted_at: cluster.now,
            prompt,
            answer_key: None,
            deleted_at: Timestamp::MAX,
        });
        tracing::debug!(
            time = cluster.now.as_secs_f64(),
            request = index,
            document,
            ?scope,
            gateway
        );
        cluster.responses.push(Response::default());
        cluster.dispatch_input(
            gateway,
            Input::Client(ClientInput::Submit(submission.into())),
        );
        index as usize
    }

    /// Returns the requests that a deletion of `scope` covers if it is sent now.
    pub fn list_covered_requests(&self, cluster: &Cluster, scope: CacheScope) -> BTreeSet<usize> {
        let is_covered = |&index: &usize| {
            cluster.responses[index].is_admitted && is_scope_covered(scope, self.0[index].scope)
        };
        (0..self.0.len()).filter(is_covered).collect()
    }

    /// Returns the keys, before any epoch, of the blocks that no other request has.
    pub fn iter_own_keys(&self, index: usize) -> impl Iterator<Item = BlockKey> {
        let request = &self.0[index];
        request
            .answer_key
            .into_iter()
            .chain([request.prompt.chain[1]])
    }

    pub fn record_deletion(&mut self, now: Timestamp, index: usize) {
        self.0[index].deleted_at = self.0[index].deleted_at.min(now);
    }

    pub fn forget_deletions_after(&mut self, time: Timestamp, indices: &BTreeSet<usize>) {
        for &index in indices {
            if self.0[index].deleted_at > time {
                self.0[index].deleted_at = Timestamp::MAX;
            }
        }
    }

    /// Checks that a request hits only the blocks of requests that no earlier 200 covers. Returns
    /// the number of newly completed requests.
    pub fn check_responses(&mut self, cluster: &mut Cluster) -> anyhow::Result<u64> {
        let (block_tokens, mut completed_count) = (cluster.setup.config.model.block_tokens, 0);
        for (index, response) in cluster.responses.iter_mut().enumerate() {
            let Request {
                prompt, answer_key, ..
            } = &mut self.0[index];
            if answer_key.is_none()
                && prompt.tail.len() + response.tokens.len() >= block_tokens as usize
            {
                *answer_key = Some(extend_prompt(prompt, &response.tokens, block_tokens).chain[2]);
            }
            let Some(cached_tokens) = response.cached_tokens.take() else {
                continue;
            };
            let request = &self.0[index];
            let is_source = |(other_index, other): (usize, &Request)| {
                other_index != index
                    && other.document == request.document
                    && other.deleted_at > request.submitted_at
            };
            ensure!(
                cached_tokens == 0 || self.0.iter().enumerate().any(is_source),
                "request {index} hits {cached_tokens} tokens of a deleted request"
            );
            completed_count += 1;
        }
        Ok(completed_count)
    }
}
