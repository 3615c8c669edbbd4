//! The minimum rate at which a client must send and read.

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt};
use kvfleet_config::GatewayConfig;
use tokio::time::{Instant, timeout_at};

/// Each byte received extends the time for the whole body by its duration at this rate.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 16_384.0;

pub(super) fn get_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

/// Returns the deadline for the next bytes of an upload, after `byte_count` have arrived.
pub(super) fn extend_deadline(
    deadline: Instant,
    byte_count: usize,
    client_timeout: Duration,
) -> Instant {
    (deadline + get_transfer_time(byte_count)).min(Instant::now() + client_timeout)
}

/// Consumes an input of which `byte_counts` yields the sizes. It stops at an input that is slower,
/// or lasts longer, than a valid upload may.
pub(super) fn discard_input<S: Stream<Item = usize>>(
    byte_counts: S,
    config: &GatewayConfig,
) -> impl Future<Output = ()> + use<S> {
    let client_timeout = config.client_timeout;
    let mut deadline = Instant::now() + client_timeout;
    let last_deadline = deadline + get_transfer_time(config.max_body_size.as_u64() as usize);
    async move {
        let mut byte_counts = pin!(byte_counts);
        while Instant::now() < last_deadline
            && let Ok(Some(byte_count)) = timeout_at(deadline, byte_counts.next()).await
        {
            deadline = extend_deadline(deadline, byte_count, client_timeout);
        }
    }
}
