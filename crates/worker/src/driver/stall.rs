//! Ends a transfer whose peer has stopped in the middle of a value.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A stall is more than this many checks in a row, so a pause of this process counts as one.
const MAX_IDLE_CHECKS: u32 = 8;

/// Fails if nothing wakes `transfer` for 2 s. Its socket does whenever the peer has moved bytes.
pub(super) async fn fail_on_stall<T>(
    transfer: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (mut transfer, mut timer) = (pin!(transfer), pin!(sleep(CHECK_INTERVAL)));
    let mut idle_check_count = 0;
    poll_fn(|context| {
        if let Poll::Ready(result) = transfer.as_mut().poll(context) {
            return Poll::Ready(result);
        }
        if !timer.is_elapsed() {
            idle_check_count = 0;
        }
        while timer.as_mut().poll(context).is_ready() {
            idle_check_count += 1;
            timer.as_mut().reset(Instant::now() + CHECK_INTERVAL);
        }
        match idle_check_count > MAX_IDLE_CHECKS {
            true => Poll::Ready(Err(io::ErrorKind::TimedOut.into())),
            false => Poll::Pending,
        }
    })
    .await
}
