//! `kvfleet traffic`.

use std::collections::BTreeSet;

use anyhow::ensure;
use http::Method;
use kvfleet_bench::parse_share;
use kvfleet_scheduler::status::SchedulerStatus;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::scheduler_target::SchedulerTarget;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("rule").required(true)))]
pub struct Args {
    /// A deployment, as `status` lists it
    #[arg(value_name = "NAME[@VERSION]")]
    label: String,
    /// Hold it at this share of its model's new sessions, such as 5%
    #[arg(long, value_name = "SHARE", value_parser = parse_share, group = "rule")]
    share: Option<f64>,
    /// Move its traffic to the other versions, as far as they have capacity. The same as --share 0
    #[arg(long, group = "rule")]
    roll_back: bool,
    /// Let its share follow its capacity, which is the default
    #[arg(long, group = "rule")]
    follow_capacity: bool,
    /// Let the next worker bind this label to other weights or settings. Stop its workers first
    #[arg(long, group = "rule")]
    release_label: bool,
    /// Accept a deployment that has no worker yet
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    target: SchedulerTarget,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (schedulers, label) = (args.target.connect()?, &args.label);
    let statuses = schedulers
        .query::<SchedulerStatus>(Method::GET, "/status")
        .await?;
    let deployments = statuses
        .iter()
        .flatten()
        .flat_map(|status| &status.deployments);
    let segment = utf8_percent_encode(label, NON_ALPHANUMERIC);
    let (method, path, effect) = if args.release_label {
        let worker_count = deployments
            .filter(|deployment| deployment.label == *label)
            .map(|deployment| deployment.prefill_worker_count + deployment.decode_worker_count)
            .max()
            .unwrap_or(0);
        ensure!(
            worker_count == 0,
            "{label} has active workers ({worker_count}). Stop them before you release the label"
        );
        let effect = "will be bound to the weights and settings of its next worker".to_owned();
        (Method::DELETE, format!("/labels/{segment}"), effect)
    } else {
        let labels = BTreeSet::from_iter(deployments.map(|deployment| &deployment.label));
        ensure!(
            args.force || labels.contains(&label),
            "there is no deployment {label:?}, only {labels:?}. To set a share before its workers start, pass --force"
        );
        let share = args.share.or(args.roll_back.then_some(0.0));
        let effect = match share {
            Some(0.0) => {
                "gets only the traffic for which the other versions have no capacity".to_owned()
            }
            Some(share) => format!("gets {}% of the new sessions", (share * 100.0) as f32),
            None => "gets new sessions in proportion to its capacity".to_owned(),
        };
        match share {
            Some(share) => (Method::PUT, format!("/traffic/{segment}/{share}"), effect),
            None => (Method::DELETE, format!("/traffic/{segment}"), effect),
        }
    };
    let results = schedulers.query::<()>(method, &path).await?;
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        eprintln!("warning: {error:#}");
    }
    println!(
        "{label} {effect}. {} of {} schedulers have confirmed this.",
        results.iter().flatten().count(),
        results.len()
    );
    Ok(())
}
