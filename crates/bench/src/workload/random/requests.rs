//! The requests of a `random` workload, without their times.
//!
//! Think times and lifetimes are counted in requests, so every load replays the same sequence.

use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;

use super::RequestMix;
use super::application::{MAX_PROMPT_TOKENS, Sharing};
use crate::workload::sessions::SessionPool;
use crate::workload::{ContentKind, create_segment};
use crate::{PromptContent, RequestClass, ScheduledRequest, Segment};

#[derive(Clone)]
struct Session {
    tenant_index: u16,
    prompt: PromptContent,
    /// Another session has the same prompt, so this one must continue in a new segment.
    has_sibling: bool,
}

pub(super) struct RandomRequests {
    mix: Arc<RequestMix>,
    /// The requests in one second of a think time or a lifetime.
    requests_per_second: f64,
    random: Xoshiro256PlusPlus,
    request_count: u64,
    application_distribution: WeightedIndex<f64>,
    tenant_distribution: WeightedIndex<f64>,
    /// By application index.
    session_pools: Vec<Option<SessionPool<Session>>>,
    /// The tenant index and content id of each shared prefix that has been sent.
    sent_prefixes: FxHashSet<(u16, u64)>,
}

impl RandomRequests {
    pub fn new(mix: Arc<RequestMix>, requests_per_second: f64) -> Self {
        let applications = mix.applications.iter();
        let application_weights = applications.clone().map(|application| application.weight);
        let tenant_weights = mix.tenants.iter().map(|tenant| tenant.share);
        Self {
            requests_per_second,
            random: Xoshiro256PlusPlus::seed_from_u64(mix.content_seed),
            request_count: 0,
            application_distribution: WeightedIndex::new(application_weights)
                .expect("application weights are positive"),
            tenant_distribution: WeightedIndex::new(tenant_weights)
                .expect("tenant shares are positive"),
            session_pools: applications
                .map(|application| application.sessions.as_ref())
                .map(|sessions| Some(SessionPool::new(sessions?.median_think_seconds)))
                .collect(),
            sent_prefixes: FxHashSet::default(),
            mix,
        }
    }

    fn get_seconds(&self) -> f64 {
        self.request_count as f64 / self.requests_per_second
    }

    fn create_own_segment(&self, token_count: u32) -> Segment {
        create_segment(
            self.mix.content_seed,
            ContentKind::Session,
            self.request_count,
            token_count,
        )
    }

    /// Returns a follow-up and the length of its parent, unless this request starts a session.
    fn extend_session(&mut self, application_index: usize) -> Option<(Session, u32)> {
        let sessions = self.mix.applications[application_index].sessions.as_ref()?;
        if !self.random.random_bool(sessions.follow_up_share) {
            return None;
        }
        let now = self.get_seconds();
        let added_tokens = sessions.growth.sample_tokens(&mut self.random);
        let new_segment = self.create_own_segment(added_tokens);
        let pool = self.session_pools[application_index].as_mut()?;
        let mut session = pool.take_session(now, &mut self.random)?;
        let parent_tokens = session.prompt.get_token_count();
        if parent_tokens + added_tokens > sessions.max_prompt_tokens {
            return None;
        }
        if self.random.random_bool(sessions.branch_share) {
            session.has_sibling = true;
            pool.insert_session(now, session.clone());
        }
        if std::mem::take(&mut session.has_sibling) {
            session.prompt.segments.push(new_segment);
        } else {
            session.prompt.segments.last_mut()?.token_count += added_tokens;
        }
        Some((session, parent_tokens))
    }

    /// Returns a class and a prefix, unless this session shares none.
    fn draw_shared_prefix(&mut self, application_index: usize) -> Option<(RequestClass, Segment)> {
        let application = &self.mix.applications[application_index];
        let seed = self.mix.content_seed ^ application_index as u64;
        match application.sharing {
            Sharing::Library { share, ranks, .. } if self.random.random_bool(share) => {
                let rank = self.random.sample(ranks) as u64;
                let mut segment = create_segment(seed, ContentKind::LibraryDocument, rank, 0);
                let mut random = Xoshiro256PlusPlus::seed_from_u64(segment.content_id);
                segment.token_count = application.prompts.sample_tokens(&mut random);
                Some((RequestClass::SharedDocument, segment))
            }
            Sharing::HotPrefix {
                share,
                lifetime_seconds,
            } if self.random.random_bool(share) => {
                let number = (self.get_seconds() / lifetime_seconds) as u64;
                let token_count = application.prompts.median as u32;
                let segment = create_segment(seed, ContentKind::HotPrefix, number, token_count);
                Some((RequestClass::HotPrefix, segment))
            }
            _ => None,
        }
    }

    /// Returns a class, a session and the length of its previously sent prefix.
    fn start_session(&mut self, application_index: usize) -> (RequestClass, Session, u32) {
        let tenant_index = self.random.sample(&self.tenant_distribution) as u16;
        let shared_prefix = self.draw_shared_prefix(application_index);
        let application = &self.mix.applications[application_index];
        let (class, prefix, own_tokens) = match shared_prefix {
            Some((class, mut prefix)) => {
                prefix.token_count = prefix.token_count.min(MAX_PROMPT_TOKENS - 10_000);
                (class, Some(prefix), application.questions)
            }
            None => (RequestClass::Upload, None, application.prompts),
        };
        let own_tokens = own_tokens.sample_tokens(&mut self.random);
        let own_segment = self.create_own_segment(own_tokens);
        let shared_tokens = prefix
            .filter(|prefix| !self.sent_prefixes.insert((tenant_index, prefix.content_id)))
            .map_or(0, |prefix| prefix.token_count);
        let session = Session {
            tenant_index,
            prompt: prefix.into_iter().chain([own_segment]).collect(),
            has_sibling: false,
        };
        (class, session, shared_tokens)
    }
}

impl Iterator for RandomRequests {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        self.request_count += 1;
        let application_index = self.random.sample(&self.application_distribution);
        let (class, session, shared_tokens) = match self.extend_session(application_index) {
            Some((session, parent_tokens)) => (RequestClass::FollowUp, session, parent_tokens),
            None => self.start_session(application_index),
        };
        let now = self.get_seconds();
        if let Some(pool) = &mut self.session_pools[application_index] {
            pool.insert_session(now, session.clone());
        }
        Some(ScheduledRequest::new(
            Duration::ZERO,
            class,
            session.tenant_index,
            session.prompt,
            self.mix.applications[application_index].sample_limits(&mut self.random),
            shared_tokens,
        ))
    }
}
