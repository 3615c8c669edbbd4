//! Recognizes the retries of clients, and tells refused clients when to retry.
//! See `journal/client-retries.md`.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, MAX_RETRY_AFTER, Precedence, TenantId, Timestamp};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use super::{Refusal, Submission};

/// The longest retry delay without an outage or a forecast.
const BASE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After a scheduler has shed a request, early repeats of its tenant and priority are refused for this
/// time without a plan request.
const SHEDDING_NOTICE_LIFETIME: Duration = Duration::from_millis(20);
/// Bounds each of the two generations of refused prompts.
const MAX_GENERATION_PROMPTS: usize = 200_000;

/// Returns the delay for a refusal that has no forecast.
pub(crate) fn draw_base_retry_delay(random: &mut impl Rng) -> Duration {
    draw_delay(BASE_RETRY_DELAY, random)
}

/// Stock clients add no jitter to `retry-after-ms`.
fn draw_delay(max_delay: Duration, random: &mut impl Rng) -> Duration {
    random.random_range(max_delay / 4..=max_delay)
}

/// Returns what identifies the repeats of `submission`, or `None` if its headers say what it is.
pub(super) fn compute_fingerprint(submission: &Submission) -> Option<u64> {
    (submission.retry_count.is_none()
        && submission.resumption.is_none()
        && !submission.service_tier.is_flex())
    .then(|| {
        let (prompt, mut hasher) = (&submission.prompt, std::hash::DefaultHasher::new());
        // A prompt without a full block has no key that names its model.
        (submission.scope.tenant, submission.deployment).hash(&mut hasher);
        (prompt.chain.last(), &prompt.tail).hash(&mut hasher);
        hasher.finish()
    })
}

/// Requests with equal keys are shed alike.
type SheddingKey = (DeploymentId, TenantId, i64);

fn get_shedding_key(submission: &Submission) -> SheddingKey {
    (
        submission.deployment,
        submission.scope.tenant,
        submission.priority,
    )
}

pub(super) struct ClientRetries {
    /// The time at which each refused fingerprint was told to retry, the newer generation first.
    retry_times: [FxHashMap<u64, Timestamp>; 2],
    generation_started_at: Timestamp,
    /// When a scheduler last shed a request of each deployment, tenant and priority.
    shedding_times: FxHashMap<SheddingKey, Timestamp>,
    /// The first and the last `Unavailable` refusal since a scheduler last decided on a request of each deployment.
    outages: FxHashMap<DeploymentId, (Timestamp, Timestamp)>,
    random: Xoshiro256PlusPlus,
}

impl ClientRetries {
    pub fn new(seed: u64) -> Self {
        Self {
            retry_times: Default::default(),
            generation_started_at: Timestamp::ZERO,
            shedding_times: FxHashMap::default(),
            outages: FxHashMap::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    fn find_retry_time(&self, now: Timestamp, fingerprint: Option<u64>) -> Option<Timestamp> {
        let fingerprint = fingerprint?;
        let retry_at = (self.retry_times.iter()).find_map(|times| times.get(&fingerprint))?;
        (now < *retry_at + MAX_RETRY_AFTER).then_some(*retry_at)
    }

    pub fn classify_request(
        &self,
        now: Timestamp,
        submission: &Submission,
        fingerprint: Option<u64>,
    ) -> Precedence {
        let is_announced = submission.retry_count > Some(0) && submission.resumption.is_none();
        match is_announced || self.find_retry_time(now, fingerprint).is_some() {
            _ if submission.service_tier.is_flex() => Precedence::Flex,
            true => Precedence::Retry,
            false => Precedence::FirstAttempt,
        }
    }

    /// Returns the rest of the delay of a repeat that has ignored it, if there is still no capacity.
    pub fn find_remaining_delay(
        &self,
        now: Timestamp,
        submission: &Submission,
        fingerprint: Option<u64>,
    ) -> Option<Duration> {
        let retry_at = self.find_retry_time(now, fingerprint)?;
        let shed_at = (self.shedding_times).get(&get_shedding_key(submission))?;
        (now < retry_at && now - *shed_at < SHEDDING_NOTICE_LIFETIME).then(|| retry_at - now)
    }

    pub fn record_shedding(&mut self, now: Timestamp, submission: &Submission) {
        (self.shedding_times).insert(get_shedding_key(submission), now);
    }

    pub fn end_outage(&mut self, deployment: DeploymentId) {
        self.outages.remove(&deployment);
    }

    pub fn record_admission(&mut self, fingerprint: u64) {
        for times in &mut self.retry_times {
            times.remove(&fingerprint);
        }
    }

    /// Returns the client's retry delay. `forecast` is the time until there is capacity for it, or zero.
    pub fn record_refusal(
        &mut self,
        now: Timestamp,
        deployment: DeploymentId,
        fingerprint: Option<u64>,
        refusal: Refusal,
        forecast: Duration,
    ) -> Duration {
        let mut max_delay = BASE_RETRY_DELAY;
        if refusal == Refusal::Unavailable {
            (self.outages).retain(|_, times| now - times.1 <= MAX_RETRY_AFTER);
            let (started_at, refused_at) = self.outages.entry(deployment).or_insert((now, now));
            *refused_at = now;
            // The rest of an outage and its backlog are each expected to last as long as it has.
            max_delay = ((now - *started_at) * 2).clamp(BASE_RETRY_DELAY, MAX_RETRY_AFTER);
        }
        let delay = (forecast + draw_delay(max_delay, &mut self.random)).min(MAX_RETRY_AFTER);
        if now - self.generation_started_at >= 2 * MAX_RETRY_AFTER
            || self.retry_times[0].len().max(self.shedding_times.len()) >= MAX_GENERATION_PROMPTS
        {
            self.retry_times[1] = std::mem::take(&mut self.retry_times[0]);
            self.shedding_times = FxHashMap::default();
            self.generation_started_at = now;
        }
        self.retry_times[0].extend(fingerprint.map(|fingerprint| (fingerprint, now + delay)));
        delay
    }
}
