//! Resets an HTTP/2 stream whose client stops reading it. Flow control then holds the data back in
//! hyper, so the socket's `TCP_USER_TIMEOUT` never fires, and hyper does not poll the response body.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use hyper::rt::Executor;
use tokio::time::{Sleep, sleep};

#[derive(Clone, Copy)]
pub(super) enum OutputState {
    /// hyper has sent or queued all output, and waits for more.
    Waiting,
    /// hyper has taken output, and must ask for more or finish within `timeout`.
    Sending { timeout: Duration },
}

tokio::task_local! {
    /// The last state that was reported during the current poll of a stream's task.
    static REPORTED_STATE: Cell<Option<OutputState>>;
}

/// Has no effect outside the task of an HTTP/2 stream.
pub(super) fn report_output_state(state: OutputState) {
    let _ = REPORTED_STATE.try_with(|reported| reported.set(Some(state)));
}

/// Runs the tasks of HTTP/2 streams. Ending one early resets its stream and cancels its request.
#[derive(Clone, Copy)]
pub(super) struct StreamExecutor;

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for StreamExecutor {
    fn execute(&self, task: F) {
        tokio::spawn(REPORTED_STATE.scope(Cell::new(None), run_until_stalled(task)));
    }
}

async fn run_until_stalled(task: impl Future<Output = ()>) {
    let mut task = pin!(task);
    // It exists only while flow control blocks the stream.
    let mut timer: Option<Pin<Box<Sleep>>> = None;
    poll_fn(|context| {
        if task.as_mut().poll(context).is_ready() {
            return Poll::Ready(());
        }
        match REPORTED_STATE.with(Cell::take) {
            Some(OutputState::Waiting) => timer = None,
            Some(OutputState::Sending { timeout }) => timer = Some(Box::pin(sleep(timeout))),
            None => {}
        }
        (timer.as_mut()).map_or(Poll::Pending, |timer| timer.as_mut().poll(context))
    })
    .await;
}
