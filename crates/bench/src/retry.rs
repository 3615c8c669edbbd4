//! When the real and the simulated clients send a request again. See journal/client-retries.md.

use std::time::Duration;

use kvfleet_client::CompletionError;
use rand::Rng;
use serde::{Deserialize, Serialize};

// These four are the values of the OpenAI Python SDK 3.79.
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Jitter shortens a backoff by up to this share.
const MAX_JITTER_SHARE: f64 = 0.25;
/// A longer `retry-after-ms` ends the retries.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryPolicy {
    pub max_retries: u32,
    /// The delay of a client that neither reads nor sends retry headers. Without it, the client
    /// behaves as the OpenAI SDK does.
    pub fixed_interval: Option<Duration>,
}

impl RetryPolicy {
    /// Returns the `x-stainless-retry-count` of a request that `retry_count` calls preceded.
    pub fn get_announced_count(self, retry_count: u32) -> Option<u32> {
        self.fixed_interval.is_none().then_some(retry_count)
    }

    /// Returns the time from `error` to the next retry, or `None` if `error` is the outcome.
    ///
    /// `retry_count` retries have been sent. A request `is_repeatable` unless its stream has started
    /// or its response has `x-should-retry: false`.
    pub fn draw_delay(
        self,
        retry_count: u32,
        error: &CompletionError,
        is_repeatable: bool,
        random: &mut impl Rng,
    ) -> Option<Duration> {
        if retry_count >= self.max_retries || !is_repeatable || !error.is_retryable() {
            return None;
        }
        match *error {
            _ if self.fixed_interval.is_some() => self.fixed_interval,
            CompletionError::Refused {
                retry_after: Some(delay),
                ..
            } if !delay.is_zero() => (delay <= MAX_RETRY_AFTER).then_some(delay),
            _ => {
                let backoff = FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(retry_count));
                let jitter_share = MAX_JITTER_SHARE * random.random::<f64>();
                Some(backoff.min(MAX_BACKOFF).mul_f64(1.0 - jitter_share))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const SDK_POLICY: RetryPolicy = RetryPolicy {
        max_retries: 40,
        fixed_interval: None,
    };

    #[test]
    fn the_error_and_the_policy_determine_the_delay() {
        let create_refusal = |milliseconds| CompletionError::Refused {
            message: String::new(),
            retry_after: Some(Duration::from_millis(milliseconds)),
        };
        let invalid = CompletionError::Invalid {
            message: String::new(),
        };
        let fixed_policy = RetryPolicy {
            fixed_interval: Some(Duration::from_millis(100)),
            ..SDK_POLICY
        };
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for (retry_count, error, is_repeatable, expected) in [
            (39, create_refusal(700), true, [Some(700), Some(100)]),
            (0, create_refusal(120_000), true, [Some(120_000), Some(100)]),
            (0, create_refusal(120_001), true, [None, Some(100)]),
            (40, create_refusal(700), true, [None; 2]),
            (0, CompletionError::TimedOut, false, [None; 2]),
            (0, invalid, true, [None; 2]),
        ] {
            let delays = [SDK_POLICY, fixed_policy]
                .map(|policy| policy.draw_delay(retry_count, &error, is_repeatable, random));
            assert_eq!(
                delays,
                expected.map(|delay| delay.map(Duration::from_millis)),
                "{error:?}"
            );
        }
    }

    #[test]
    fn the_backoff_doubles_up_to_8_s_with_a_quarter_of_jitter() {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for (retry_count, seconds) in [(0, 0.5), (1, 1.0), (4, 8.0), (39, 8.0)] {
            let delays = (0..1000).filter_map(|_| {
                SDK_POLICY.draw_delay(retry_count, &CompletionError::TimedOut, true, random)
            });
            let (min, max) = delays.minmax().into_option().unwrap();
            assert!(
                (0.75..0.76).contains(&(min.as_secs_f64() / seconds)),
                "{min:?}"
            );
            assert!(
                (0.99..=1.0).contains(&(max.as_secs_f64() / seconds)),
                "{max:?}"
            );
        }
    }
}
