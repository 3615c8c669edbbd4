//! `kvfleet confirm-roster`.

use anyhow::bail;
use http::Method;
use kvfleet_scheduler::deletion::DeletionStatus;
use tokio::time::{Duration, Instant, sleep};

use super::scheduler_target::SchedulerTarget;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the schedulers may take to save the confirmation.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: SchedulerTarget,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let schedulers = args.target.connect()?;
    let deadline = Instant::now() + SAVE_TIMEOUT;
    let statuses = schedulers
        .query::<DeletionStatus>(Method::GET, "/deletions")
        .await?;
    let url = &schedulers.urls[statuses.iter().position(Result::is_ok).unwrap_or_default()];
    let client = &schedulers.client;
    while !client
        .request_json::<bool>(Method::POST, url, "/roster")
        .await?
    {
        if Instant::now() > deadline {
            let status: DeletionStatus = client.get_json(url, "/deletions").await?;
            if let (None, [name, ..]) = (&status.obstacle, &status.unlisted_drive_workers[..]) {
                bail!(
                    "the roster is not confirmed, because it lacks a lost drive of worker {name:?}. \
                     Restart the worker with that drive, or erase the drive and run \
                     `kvfleet decommission {name} --absent`"
                );
            }
            bail!(
                "the roster is not confirmed ({}): every scheduler in the configured list must run, \
                 with --data-dir and with that same list, and a worker or gateway must have joined",
                status
                    .obstacle
                    .as_deref()
                    .unwrap_or("no majority has saved it")
            );
        }
        sleep(POLL_INTERVAL).await;
    }
    let status: DeletionStatus = client.get_json(url, "/deletions").await?;
    println!("Deletions now wait only for these nodes.");
    println!("Schedulers: {}", status.members.join(", "));
    println!("Workers: {}", status.roster.join(", "));
    Ok(())
}
