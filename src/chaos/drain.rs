//! Checks that a node exits by itself after SIGTERM.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{bail, ensure};
use kvfleet_config::Config;
use kvfleet_protocol::{GatewayState, Role, WorkerState};
use tokio::time::{Instant, sleep, timeout};

use super::pins::check_pin_violations;
use crate::cluster::LocalCluster;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time that a node has beyond its configured drain time.
const EXIT_TIMEOUT: Duration = Duration::from_secs(4);
/// Above the deadline of any request of a built-in workload.
const MAX_OPEN_REQUEST_TIME: Duration = Duration::from_secs(300);

/// Waits for the exit of `node`, which has just got SIGTERM. Fails if the exit is overdue or its
/// status is not 0. A gateway's time starts when it has no open request, and a worker's among
/// several deployments when it has no running sequence, since its answers may have no other worker.
pub async fn wait_for_drain(
    cluster: &RefCell<&mut LocalCluster>,
    node: usize,
    config: &Config,
) -> anyhow::Result<()> {
    let process = cluster.borrow().get_manifest().processes[node].clone();
    let client = cluster.borrow().admin_client.clone();
    let has_several_deployments = cluster.borrow().has_several_deployments();
    let exit_timeout = EXIT_TIMEOUT
        + match process.role {
            Role::Scheduler => Duration::ZERO,
            Role::Gateway => config.gateway.drain_delay,
            Role::Prefill | Role::Decode | Role::Auto => config.worker.drain_timeout,
        };
    let started_at = Instant::now();
    let mut last_busy_at = started_at;
    loop {
        let status = cluster.borrow_mut().get_exit_status(node)?;
        match status {
            Some(status) if status.success() => return Ok(()),
            Some(status) => bail!("{}", cluster.borrow().describe_exit(node, status)),
            None => ensure!(
                last_busy_at.elapsed() < exit_timeout,
                "the drain of {} hangs: it still runs {:.1?} after SIGTERM",
                process.name,
                started_at.elapsed()
            ),
        }
        let url = &process.admin_url;
        let count_requests = async {
            anyhow::Ok(match process.role {
                Role::Gateway => {
                    client
                        .get_json::<GatewayState>(url, "/state")
                        .await?
                        .open_request_count
                }
                role if role.is_worker() && has_several_deployments => {
                    client
                        .get_json::<WorkerState>(url, "/state")
                        .await?
                        .running_sequence_count
                }
                _ => 0,
            })
        };
        if started_at.elapsed() < MAX_OPEN_REQUEST_TIME
            && let Ok(Ok(1..)) = timeout(POLL_INTERVAL, count_requests).await
        {
            last_busy_at = Instant::now();
        }
        if process.role.is_worker() {
            check_pin_violations(&client, &process.admin_url).await?;
        }
        sleep(POLL_INTERVAL).await;
    }
}
