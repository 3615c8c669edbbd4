//! The runtimes that serve control connections.

use std::time::Duration;

use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;
use tokio::runtime::{Builder, Handle, Runtime};

/// Report threads fill up one after another, because a busy thread has larger batches.
/// One thread cannot decode the snapshots of twice as many workers as fast as the index applies them.
const WORKERS_PER_REPORT_THREAD: usize = 500;
const REPORT_THREAD_COUNT: usize = 5;
/// Enough to read far more requests than the planner decides. A backlog in a socket has no known age,
/// so it cannot be shed.
const GATEWAY_THREAD_COUNT: usize = 4;
/// A report thread that runs out of work sleeps for this time before it polls its sockets again.
/// Reports then arrive in batches: waking two threads for each report cost more than handling it
/// (journal/scheduler-driver.md).
const REPORT_BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The same for the relay, so that a busy decision thread makes no system call to wake it.
const RELAY_BATCH_INTERVAL: Duration = Duration::from_micros(500);

/// Gateways have threads of their own, so that no plan request waits behind reports.
#[derive(Default)]
pub(super) struct SocketThreads(Vec<Runtime>);

impl SocketThreads {
    /// Returns the runtime for the relay.
    pub fn start_threads(&mut self, endpoint: &Endpoint) -> std::io::Result<Handle> {
        let gateways = self.start_group("gateways", GATEWAY_THREAD_COUNT, Duration::ZERO)?;
        let reports = self.start_group("reports", REPORT_THREAD_COUNT, REPORT_BATCH_INTERVAL)?;
        endpoint.set_control_runtimes(move |role: Role| {
            let (threads, tasks_per_thread) = match role.is_worker() {
                true => (&reports, WORKERS_PER_REPORT_THREAD),
                false => (&gateways, 1),
            };
            let get_fill = |handle: &&Handle| handle.metrics().num_alive_tasks() / tasks_per_thread;
            let emptiest = threads.iter().min_by_key(get_fill);
            emptiest.expect("a group has a thread").clone()
        });
        Ok(self
            .start_group("relay", 1, RELAY_BATCH_INTERVAL)?
            .remove(0))
    }

    fn start_group(
        &mut self,
        name: &str,
        thread_count: usize,
        batch_interval: Duration,
    ) -> std::io::Result<Vec<Handle>> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name(name).enable_all();
        builder.on_thread_park(move || std::thread::sleep(batch_interval));
        let start_thread = |_| {
            self.0.push(builder.build()?);
            Ok(self.0[self.0.len() - 1].handle().clone())
        };
        (0..thread_count).map(start_thread).collect()
    }
}

impl Drop for SocketThreads {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
