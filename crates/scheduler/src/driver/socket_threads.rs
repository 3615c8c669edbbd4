//! The runtimes that serve control connections.

use std::time::Duration;

use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;
use tokio::runtime::{Builder, Handle, Runtime};

/// Report threads fill up one after another, because a busy thread has larger batches.
const WORKERS_PER_REPORT_THREAD: usize = 2000;
const REPORT_THREAD_COUNT: usize = 5;
/// A report thread that runs out of work sleeps for this time before it polls its sockets again.
/// Reports then arrive in batches: waking two threads for each report cost more than handling it
/// (journal/scheduler-driver.md).
const REPORT_BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The same for the relay, so that a busy decision thread makes no system call to wake it.
const RELAY_BATCH_INTERVAL: Duration = Duration::from_micros(500);

/// Gateways have a thread of their own, so that no plan request waits behind reports.
pub(super) struct SocketThreads(Vec<Runtime>);

fn create_builder(thread_name: &str) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .thread_name(thread_name)
        .enable_all();
    builder
}

impl SocketThreads {
    pub fn start(endpoint: &Endpoint) -> std::io::Result<Self> {
        let mut threads = Self(vec![create_builder("gateways").build()?]);
        let mut builder = create_builder("reports");
        builder.on_thread_park(|| std::thread::sleep(REPORT_BATCH_INTERVAL));
        for _ in 0..REPORT_THREAD_COUNT {
            threads.0.push(builder.build()?);
        }
        let handles: Vec<Handle> = threads
            .0
            .iter()
            .map(|runtime| runtime.handle().clone())
            .collect();
        endpoint.set_control_runtimes(move |role: Role| {
            let report_thread = handles[1..].iter().filter(|_| role.is_worker());
            let get_fill =
                |handle: &&Handle| handle.metrics().num_alive_tasks() / WORKERS_PER_REPORT_THREAD;
            report_thread
                .min_by_key(get_fill)
                .unwrap_or(&handles[0])
                .clone()
        });
        let mut builder = create_builder("relay");
        builder.on_thread_park(|| std::thread::sleep(RELAY_BATCH_INTERVAL));
        threads.0.push(builder.build()?);
        Ok(threads)
    }

    pub fn get_relay_runtime(&self) -> &Handle {
        self.0[self.0.len() - 1].handle()
    }
}

impl Drop for SocketThreads {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
