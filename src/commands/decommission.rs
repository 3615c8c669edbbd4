//! `kvfleet decommission`.

use std::time::Duration;

use anyhow::{bail, ensure};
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
    /// Go on even if no other worker has this one's role, which stops the cluster from serving
    #[arg(long, conflicts_with = "absent")]
    force: bool,
    #[command(flatten)]
    target: SchedulerTarget,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let schedulers = args.target.connect()?;
    let name = &args.worker;
    if !args.absent && !args.force {
        require_other_worker(&schedulers, name).await?;
    }
    let path = format!("/roster/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
    let (mut method, mut saving_since) = (Method::GET, None);
    let states = schedulers.query::<RosterState>(Method::GET, &path).await?;
    let states = Vec::from_iter(states.into_iter().flatten());
    if has_absent_directory(&schedulers, name, &states).await? {
        if args.absent {
            method = Method::DELETE;
        } else if states.contains(&RosterState::Connected) {
            bail!(
                "the name {name:?} belongs to a connected worker and to an absent disk. Start that \
                 disk's worker with another --name, or erase the disk and pass --absent first"
            );
        }
    }
    loop {
        let results = schedulers
            .query::<RosterState>(method.clone(), &path)
            .await?;
        let states: Vec<_> = results.into_iter().flatten().collect();
        let has_state = |state| states.contains(&state);
        ensure!(
            !has_state(RosterState::Ambiguous),
            "several connected workers are named {name:?}; restart all but one with another --name"
        );
        if method == Method::DELETE {
            let is_saved = |state| !matches!(state, &RosterState::Absent | &RosterState::Saving);
            if !has_state(RosterState::Absent) && states.iter().any(is_saved) {
                println!("Deletions no longer wait for the absent disk of worker {name}.");
                return Ok(());
            }
        } else if has_state(RosterState::Unusable) {
            bail!(
                "worker {name:?} cannot open its data directory, so it cannot erase it. Repair the \
                 directory and restart the worker, or stop it, erase the disk and pass --absent"
            );
        } else if has_state(RosterState::Connected) {
            ensure!(
                !args.absent,
                "worker {name:?} is connected; omit --absent to hand over its blocks"
            );
            (method, saving_since) = (Method::PUT, None);
        } else if has_state(RosterState::Decommissioned) && !has_state(RosterState::Absent) {
            println!("Worker {name} is decommissioned. If its process still runs, stop it.");
            return Ok(());
        } else if !has_state(RosterState::Saving) {
            ensure!(
                has_state(RosterState::Absent),
                "no worker named {name:?} has ever joined; `kvfleet status --all` lists the names"
            );
            ensure!(
                method != Method::PUT,
                "worker {name:?} was sent the command, but was disconnected before it had finished. \
                 If it is paused or cut off, it may still hand over its blocks and erase its disk. \
                 Repeat this command once it is connected, or erase its disk and pass --absent"
            );
            bail!(
                "worker {name:?} is not connected. Start it and try again, or erase its disk and \
                 pass --absent"
            );
        }
        ensure!(
            saving_since.get_or_insert_with(Instant::now).elapsed() < SAVE_TIMEOUT,
            "no majority of the schedulers has saved the removal of worker {name:?}; see `kvfleet status`"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A connected worker has one too, if its disk was replaced.
async fn has_absent_directory(
    schedulers: &Schedulers,
    name: &str,
    states: &[RosterState],
) -> anyhow::Result<bool> {
    let is_connected = (states.iter())
        .any(|state| matches!(state, RosterState::Connected | RosterState::Unusable));
    let statuses = schedulers
        .query::<DeletionStatus>(Method::GET, "/deletions")
        .await?;
    Ok(statuses.iter().flatten().any(|status| {
        status.roster.iter().filter(|entry| *entry == name).count() > usize::from(is_connected)
    }))
}

/// Fails if the worker is the only available one of its role.
async fn require_other_worker(schedulers: &Schedulers, name: &str) -> anyhow::Result<()> {
    let statuses = schedulers
        .query::<SchedulerStatus>(Method::GET, "/status")
        .await?;
    let workers = statuses.iter().flatten().flat_map(|status| &status.workers);
    let (own, others): (Vec<_>, Vec<_>) = workers
        .filter(|worker| worker.condition.is_available())
        .partition(|worker| &*worker.name == name);
    let mut serving = others.iter().filter(|other| other.can_take_requests());
    match own.first().map(|worker| worker.role) {
        Some(role) if !serving.any(|other| other.role == role) => bail!(
            "worker {name:?} is the last available {} worker, so requests would be refused without \
             it. Add another first, or pass --force",
            role.as_str()
        ),
        _ => Ok(()),
    }
}
