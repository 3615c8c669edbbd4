//! `kvfleet decommission`.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures::future::join_all;
use http::Method;
use kvfleet_scheduler::deletion::{DeletionStatus, RosterState};
use kvfleet_scheduler::status::SchedulerStatus;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::Instant;

use super::scheduler_target::{SchedulerTarget, Schedulers};

/// The time between requests for the worker's state.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the schedulers may take to save a worker's removal.
const SAVE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The worker's name, as `status` and the answer to a deletion list it
    worker: String,
    /// The worker's disk is destroyed or erased: stop waiting for it in deletions
    #[arg(long)]
    absent: bool,
    /// Go on even if no other worker has this one's role, which stops the cluster from serving.
    /// With --absent: all of several disks with this name are destroyed or erased
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    target: SchedulerTarget,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let name = args.worker;
    let worker = NamedWorker {
        schedulers: args.target.connect()?,
        path: format!("/roster/{}", utf8_percent_encode(&name, NON_ALPHANUMERIC)),
        name: &name,
    };
    let states = worker.query_states(Method::GET).await?;
    let is_connected = states.iter().flatten().any(has_connection);
    let absent_count = worker.count_absent_directories(is_connected).await?;
    if absent_count > 0 && args.absent {
        ensure!(
            absent_count == 1 || args.force,
            "{absent_count} disks have the name {name:?} and are absent. Start a worker with each that \
             still exists and try again, or pass --force if all are erased or destroyed"
        );
        return worker.forget_absent_disks(is_connected).await;
    }
    ensure!(
        absent_count == 0 || !states.contains(&Some(RosterState::Connected)),
        "the name {name:?} belongs to a connected worker and to an absent disk. Start that disk's \
         worker with another --name, or erase the disk and pass --absent first"
    );
    if !args.absent && !args.force {
        worker.require_other_worker().await?;
    }
    worker.decommission_process(args.absent).await
}

fn has_connection(state: &RosterState) -> bool {
    matches!(state, RosterState::Connected | RosterState::Unusable)
}

/// The processes and directories that have one worker's name.
struct NamedWorker<'a> {
    schedulers: Schedulers,
    name: &'a str,
    /// Its route on a scheduler's admin port.
    path: String,
}

impl NamedWorker<'_> {
    /// Returns `None` for each scheduler that does not answer.
    async fn query_states(&self, method: Method) -> anyhow::Result<Vec<Option<RosterState>>> {
        let results = self.schedulers.query(method, &self.path).await?;
        let states = Vec::from_iter(results.into_iter().map(Result::ok));
        ensure!(
            !states.contains(&Some(RosterState::Ambiguous)),
            "several connected workers are named {:?}; restart all but one with another --name",
            self.name
        );
        Ok(states)
    }

    async fn count_absent_directories(&self, is_connected: bool) -> anyhow::Result<usize> {
        let statuses = (self.schedulers)
            .query::<DeletionStatus>(Method::GET, "/deletions")
            .await?;
        let (mut total_count, mut connected_count) = (0, usize::from(is_connected));
        for status in statuses.iter().flatten() {
            let [count, absent_count] = [&status.roster, &status.absent_workers]
                .map(|names| names.iter().filter(|name| *name == self.name).count());
            total_count = total_count.max(count);
            connected_count = connected_count.max(count.saturating_sub(absent_count));
        }
        Ok(total_count.saturating_sub(connected_count))
    }

    /// A worker with a disk error would never finish its erasure.
    async fn require_writable_disks(&self) -> anyhow::Result<()> {
        let statuses = (self.schedulers)
            .query::<DeletionStatus>(Method::GET, "/deletions")
            .await?;
        let mut names = (statuses.iter().flatten()).flat_map(|status| &status.disk_error_workers);
        ensure!(
            !names.any(|name| name == self.name),
            "worker {:?} cannot write to a data directory, so it cannot erase it; its log has the cause. \
             Repair the directory and repeat this command, or stop the worker, erase its disks and pass --absent",
            self.name
        );
        Ok(())
    }

    /// With `is_declared_absent`, a connected worker is an error.
    async fn decommission_process(&self, is_declared_absent: bool) -> anyhow::Result<()> {
        let (name, mut method, mut saving_since) = (self.name, Method::GET, Instant::now());
        loop {
            let states = self.query_states(method.clone()).await?;
            let count_state = |state| states.iter().filter(|&&own| own == Some(state)).count();
            let has_state = |state| count_state(state) > 0;
            if has_state(RosterState::Unusable) {
                bail!(
                    "worker {name:?} cannot open its data directory, so it cannot erase it. Repair the \
                     directory and restart the worker, or stop it, erase the disk and pass --absent"
                );
            } else if has_state(RosterState::Connected) {
                ensure!(
                    !is_declared_absent,
                    "worker {name:?} is connected; omit --absent to hand over its blocks"
                );
                self.require_writable_disks().await?;
                (method, saving_since) = (Method::PUT, Instant::now());
            } else if count_state(RosterState::Decommissioned) > count_state(RosterState::Absent) {
                // Either state may be the outdated one of a scheduler that is cut off.
                println!("Worker {name} is decommissioned. If its process still runs, stop it.");
                return Ok(());
            } else if !has_state(RosterState::Saving) {
                ensure!(
                    has_state(RosterState::Absent),
                    "no worker named {name:?} has ever joined; `kvfleet status --all` lists the names"
                );
                ensure!(
                    method != Method::PUT,
                    "worker {name:?} was disconnected before it had finished. If it had begun to hand \
                     over its blocks, it goes on when it runs again. \
                     Repeat this command once it is connected, or erase its disk and pass --absent"
                );
                bail!(
                    "worker {name:?} is not connected. Start it and try again, or erase its disk and \
                     pass --absent"
                );
            }
            self.wait_for_next_poll(saving_since).await?;
        }
    }

    /// A scheduler removes every directory of the name that is not connected to it. So with a
    /// running worker, only the schedulers that have its connection are asked.
    async fn forget_absent_disks(&self, has_running_worker: bool) -> anyhow::Result<()> {
        let (Schedulers { urls, client, .. }, started_at) = (&self.schedulers, Instant::now());
        loop {
            let states = self.query_states(Method::GET).await?;
            let requests = (urls.iter().zip(states))
                .filter(|(_, state)| {
                    state.is_some_and(|state| !has_running_worker || has_connection(&state))
                })
                .map(|(url, _)| {
                    client.request_json::<RosterState>(Method::DELETE, url, &self.path)
                });
            let states = Vec::from_iter(join_all(requests).await.into_iter().flatten());
            if !states.contains(&RosterState::Absent)
                && states.iter().any(|&state| state != RosterState::Saving)
            {
                println!(
                    "Deletions no longer wait for the absent disk of worker {}.",
                    self.name
                );
                return Ok(());
            }
            self.wait_for_next_poll(started_at).await?;
        }
    }

    async fn wait_for_next_poll(&self, saving_since: Instant) -> anyhow::Result<()> {
        ensure!(
            saving_since.elapsed() < SAVE_TIMEOUT,
            "no majority of the schedulers has saved the removal of worker {:?}; see `kvfleet status`",
            self.name
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Fails if the worker is the only available one of its role and deployment.
    async fn require_other_worker(&self) -> anyhow::Result<()> {
        let (Schedulers { urls, client, .. }, name) = (&self.schedulers, self.name);
        let statuses = (self.schedulers)
            .query::<SchedulerStatus>(Method::GET, "/status")
            .await?;
        let workers = statuses.iter().flatten().flat_map(|status| &status.workers);
        let (own, others): (Vec<_>, Vec<_>) = workers
            .filter(|worker| worker.condition.is_available())
            .partition(|worker| &*worker.name == name);
        let Some((role, deployment)) = own.first().map(|worker| (worker.role, &worker.deployment))
        else {
            return Ok(());
        };
        let mut has_other = (others.iter()).any(|other| {
            other.can_take_requests() && other.role == role && other.deployment == *deployment
        });
        // Concurrent commands choose the same scheduler. If it has just stopped, the statuses decide.
        let ready_schedulers = statuses.iter().zip(urls).filter_map(|(status, url)| {
            let status = status.as_ref().ok()?;
            status.overview.is_ready.then_some((&status.name, url))
        });
        if let Some((_, url)) = ready_schedulers.min().filter(|_| has_other) {
            has_other = client
                .request_json(Method::POST, url, &self.path)
                .await
                .unwrap_or(true);
        }
        ensure!(
            has_other,
            "worker {name:?} is the last available {} worker, so requests would be refused without \
             it. Add another first, or pass --force",
            role.as_str()
        );
        Ok(())
    }
}
