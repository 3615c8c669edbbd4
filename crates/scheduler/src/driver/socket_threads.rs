//! The runtimes that serve control connections.

use std::time::Duration;

use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;
use tokio::runtime::{Builder, Runtime};

/// Enough to decode the reports of 10,000 workers.
const MAX_REPORT_THREADS: usize = 4;
/// A report thread that runs out of work sleeps for this time before it polls its sockets again.
/// Reports then arrive in batches: waking two threads for each report cost more than handling it
/// (journal/scheduler-driver.md).
const REPORT_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Gateways have a thread of their own, so that no plan request waits behind reports.
pub(super) struct SocketThreads(Vec<Runtime>);

impl SocketThreads {
    pub fn start(endpoint: &Endpoint) -> std::io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let gateways = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("gateways")
            .enable_all()
            .build()?;
        let workers = Builder::new_multi_thread()
            .worker_threads((core_count / 2).clamp(1, MAX_REPORT_THREADS))
            .thread_name("reports")
            .on_thread_park(|| std::thread::sleep(REPORT_BATCH_INTERVAL))
            .enable_all()
            .build()?;
        let handles = [gateways.handle().clone(), workers.handle().clone()];
        endpoint
            .set_control_runtimes(move |role: Role| handles[usize::from(role.is_worker())].clone());
        Ok(Self(vec![gateways, workers]))
    }
}

impl Drop for SocketThreads {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
