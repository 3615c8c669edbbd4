//! The sessions that a follow-up can extend, by the time of their last request.

use std::collections::BTreeMap;

use rand::Rng;
use rand_distr::StandardNormal;

/// The time resolution, as a fraction of the median think time.
const BUCKETS_PER_MEDIAN: f64 = 500.0;
/// Think times end at this multiple of the median (4 sigma), which bounds memory.
const MAX_THINK_TIME_RATIO: f64 = 54.6;

/// Times are in seconds.
pub(super) struct SessionPool<Session> {
    median_think_time: f64,
    /// No bucket is empty.
    buckets: BTreeMap<u64, Vec<Session>>,
}

impl<Session> SessionPool<Session> {
    pub fn new(median_think_time: f64) -> Self {
        Self {
            median_think_time,
            buckets: BTreeMap::new(),
        }
    }

    fn get_bucket_index(&self, time: f64) -> u64 {
        (time / self.median_think_time * BUCKETS_PER_MEDIAN) as u64
    }

    pub fn insert_session(&mut self, now: f64, session: Session) {
        let bucket_index = self.get_bucket_index(now);
        self.buckets.entry(bucket_index).or_default().push(session);
        let oldest_index =
            self.get_bucket_index(now - self.median_think_time * MAX_THINK_TIME_RATIO);
        if let Some(oldest) = self
            .buckets
            .first_entry()
            .filter(|entry| *entry.key() < oldest_index)
        {
            oldest.remove();
        }
    }

    /// Draws a think time within the elapsed time, and removes a session whose last request is
    /// nearest to that age.
    pub fn take_session(&mut self, now: f64, random: &mut impl Rng) -> Option<Session> {
        let max_ratio = (now / self.median_think_time).clamp(1e-12, MAX_THINK_TIME_RATIO);
        let think_time = self.median_think_time * sample_normal_below(max_ratio.ln(), random).exp();
        let target = self.get_bucket_index(now - think_time);
        let later = self.buckets.range(target..).next().map(|(&index, _)| index);
        let earlier = (later != Some(target)).then(|| {
            self.buckets
                .range(..target)
                .next_back()
                .map(|(&index, _)| index)
        });
        let bucket_index = (later.into_iter().chain(earlier.flatten()))
            .min_by_key(|index| index.abs_diff(target))?;
        let bucket = self.buckets.get_mut(&bucket_index)?;
        let session = bucket.swap_remove(random.random_range(0..bucket.len()));
        if bucket.is_empty() {
            self.buckets.remove(&bucket_index);
        } else if bucket.len() * 2 < bucket.capacity() {
            bucket.shrink_to_fit();
        }
        Some(session)
    }
}

/// Samples the standard normal distribution, conditioned on a value of at most `limit`.
fn sample_normal_below(limit: f64, random: &mut impl Rng) -> f64 {
    loop {
        if limit > -1.0 {
            let value: f64 = random.sample(StandardNormal);
            if value <= limit {
                return value;
            }
        } else {
            // Marsaglia's tail method: plain rejection would almost never accept.
            let magnitude = (limit * limit - 2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
            if random.random::<f64>() * magnitude < -limit {
                return -magnitude;
            }
        }
    }
}
