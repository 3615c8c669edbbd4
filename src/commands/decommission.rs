//! `kvfleet decommission`.

use std::time::Duration;

use anyhow::bail;
use http::Method;
use kvfleet_scheduler::status::RosterState;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::scheduler_target::SchedulerTarget;

/// The time between requests for the worker's state.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The worker's name, as `status` and the answer to a deletion list it
    worker: String,
    /// The worker is gone and its disk is destroyed or erased: stop waiting for it in deletions
    #[arg(long)]
    absent: bool,
    #[command(flatten)]
    target: SchedulerTarget,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let schedulers = args.target.connect()?;
    let name = &args.worker;
    let path = format!("/roster/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
    let mut method = Method::GET;
    loop {
        let results = schedulers.query::<RosterState>(method, &path).await?;
        let states: Vec<_> = results.into_iter().flatten().collect();
        method = if states.contains(&RosterState::Connected) {
            if args.absent {
                bail!("worker {name:?} is connected; omit --absent to hand over its blocks");
            }
            Method::PUT
        } else if states.contains(&RosterState::Decommissioned) {
            println!("Worker {name} is decommissioned. If its process still runs, stop it.");
            return Ok(());
        } else if states.contains(&RosterState::Saving) {
            Method::GET
        } else if !states.contains(&RosterState::Absent) {
            bail!(
                "no worker named {name:?} has ever joined; `kvfleet status --all` lists the names"
            );
        } else if args.absent {
            Method::DELETE
        } else {
            bail!(
                "worker {name:?} is not connected. Start it and try again, or erase its disk and \
                 pass --absent"
            );
        };
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
