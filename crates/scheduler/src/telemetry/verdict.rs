//! Compares a scheduler's status with the targets, for the live page and `kvfleet status`.

use std::collections::BTreeSet;

use kvfleet_protocol::{CONFIRM_ROSTER_ACTION, Role};

use super::earlier_nodes::RECONNECTION_TIMEOUT;
use crate::deletion::DeletionStatus;
use crate::status::{
    GatewayCondition, SchedulerCondition, SchedulerStatus, Severity, Verdict, WorkerCondition,
};

/// A lost node is a problem for this long. It may have been replaced under another name.
const LOSS_WARNING_SECONDS: f64 = 3600.0;
/// A problem names at most this many nodes.
const MAX_NAMED_NODES: usize = 5;

/// Returns a sentence about `nodes`, which are names with states, unless there is none.
fn describe_nodes<'a>(
    kind: &str,
    nodes: impl Iterator<Item = (&'a str, &'static str)>,
) -> Option<String> {
    let mut texts: Vec<_> = nodes
        .map(|(name, state)| format!("{name} ({state})"))
        .collect();
    texts.sort_by_cached_key(|text| (text.len(), text.clone()));
    let omitted_count = texts.len().saturating_sub(MAX_NAMED_NODES);
    texts.truncate(MAX_NAMED_NODES);
    texts.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    (!texts.is_empty()).then(|| format!("{kind}: {}.", texts.join(", ")))
}

fn is_recent(absent_seconds: Option<f64>) -> bool {
    absent_seconds.is_none_or(|seconds| seconds < LOSS_WARNING_SECONDS)
}

fn find_outages(status: &SchedulerStatus) -> Vec<String> {
    let overview = &status.overview;
    let mut problems = Vec::new();
    for (role, counts) in [
        (Role::Prefill, overview.prefill_workers),
        (Role::Decode, overview.decode_workers),
    ] {
        let mut workers = status.workers.iter().filter(|worker| worker.role == role);
        let role = role.as_str();
        if counts.active == 0 {
            problems.push(format!("This scheduler reaches no {role} worker."));
        } else if !workers.any(|worker| worker.can_take_requests()) {
            problems.push(format!("No {role} worker takes requests."));
        }
    }
    if overview.are_pools_partitioned {
        problems.push("The decode workers cannot fetch from the prefill workers.".to_owned());
    }
    // This comes last, because a role without workers also makes every gateway unready.
    let is_pool_only = status.gateways.is_empty() && overview.totals.pool_query_count > 0;
    if !is_pool_only && !(status.gateways.iter()).any(|gateway| gateway.condition.is_serving()) {
        problems.push("No gateway is serving.".to_owned());
    }
    problems
}

fn find_unavailable_models(status: &SchedulerStatus) -> Option<String> {
    let unavailable =
        (status.deployments.iter()).filter(|deployment| deployment.is_model_unavailable);
    describe_nodes(
        "These models take no requests",
        unavailable.map(|deployment| (deployment.label.as_str(), "lacks a role")),
    )
}

/// Covers the versions that have workers or a share to serve, and whose model has another version that serves.
fn find_incomplete_versions(status: &SchedulerStatus) -> Option<String> {
    let versions = status.deployments.iter().filter_map(|deployment| {
        let state = match (
            deployment.prefill_worker_count,
            deployment.decode_worker_count,
        ) {
            _ if deployment.is_model_unavailable => return None,
            (0, 0) if deployment.fixed_share > Some(0.0) => "no worker",
            (0, 1..) => "no prefill worker",
            (1.., 0) => "no decode worker",
            _ => return None,
        };
        Some((deployment.label.as_str(), state))
    });
    describe_nodes("These versions take no requests", versions)
}

/// Covers the workers that this scheduler has never seen, as after a start on an empty disk.
fn find_unlisted_workers(status: &SchedulerStatus) -> Option<String> {
    if !(RECONNECTION_TIMEOUT.as_secs_f64()..LOSS_WARNING_SECONDS).contains(&status.uptime_seconds)
    {
        return None;
    }
    let mut names = BTreeSet::from_iter(status.deletions.absent_workers.iter().map(String::as_str));
    for worker in &status.workers {
        names.remove(&*worker.name);
    }
    describe_nodes(
        "Workers of the roster that have not connected since this scheduler started",
        names.into_iter().map(|name| (name, "absent")),
    )
}

/// A gateway is also silent between its connection and its first report.
fn has_silent_gateway(status: &SchedulerStatus) -> bool {
    (status.gateways.iter()).any(|gateway| gateway.condition == GatewayCondition::Silent)
}

fn find_missed_target(status: &SchedulerStatus) -> Option<String> {
    let (recent, target) = (&status.recent_traffic, status.targets.good_ratio);
    let good_ratio = recent.good_ratio.filter(|&ratio| ratio < target)?;
    let total_rate = recent.completed_rate + recent.refused_rate + recent.failed_rate;
    let [refused, failed, slow] = [
        recent.refused_rate,
        recent.failed_rate,
        recent.completed_rate - recent.good_rate,
    ]
    .map(|rate| rate / total_rate * 100.0);
    let main_refusal = (status.refusals.iter())
        .filter(|refusal| refusal.recent_rate > 0.0)
        .max_by(|left, right| left.recent_rate.total_cmp(&right.recent_rate))
        .map(|refusal| format!(" The most frequent refusal code is `{}`.", refusal.reason))
        .unwrap_or_default();
    Some(format!(
        "{:.1}% of requests are good, against a target of {:.0}%: {refused:.1}% were refused, \
         {failed:.1}% failed and {slow:.1}% missed a latency target.{main_refusal}",
        (good_ratio * 1000.0).floor() / 10.0,
        target * 100.0,
    ))
}

/// Returns one problem for each cause that keeps workers from confirming deletions.
fn describe_unconfirmed_workers(status: &DeletionStatus) -> [Option<String>; 3] {
    let kind = format!(
        "Pending deletions ({}) wait for",
        status.totals.pending_count
    );
    let (absent, connected): (Vec<_>, Vec<_>) =
        (status.unconfirmed_workers.iter()).partition(|name| status.absent_workers.contains(name));
    let (failing, slow): (Vec<_>, Vec<_>) =
        (connected.into_iter()).partition(|name| status.disk_error_workers.contains(name));
    [
        (
            absent,
            "unconfirmed",
            "Start each on its disk or, if that is destroyed, run \
             `kvfleet decommission NAME --absent`.",
        ),
        (
            failing,
            "disk error",
            "Each cannot write to its data directory, and logs why. Repair or recreate that \
             directory.",
        ),
        (
            slow,
            "connected",
            "Each confirms once it has erased the blocks and, after a crash, scrubbed its disk.",
        ),
    ]
    .map(|(names, state, advice)| {
        let text = describe_nodes(&kind, names.iter().map(|name| (name.as_str(), state)))?;
        Some(format!("{text} {advice}"))
    })
}

fn find_deletion_problems(status: &DeletionStatus) -> Vec<String> {
    let refusal =
        (status.obstacle.as_ref()).map(|cause| format!("Deletions are refused: {cause}."));
    let log_problems = [
describe_nodes("Workers with a lost drive", status.lost_drive_workers.iter().map(|name| (name.as_str(), "serving")))
.map(|text| format!("{text} Each logs the directory. Repair or replace it, and restart the worker.")),
        (!status.unresponsive_members.is_empty()).then(|| {
            let names = status.unresponsive_members.join(", ");
            format!("These schedulers do not save the deletion log, so check their disks and links: {names}.")
        }),
        status.is_roster_unconfirmed.then(|| {
            let cause = match (status.is_roster_new, status.has_majority_restarted) {
(true, _) => "The deletion log is new",
(_, true) => "Most schedulers have restarted at once",
_ => "A deletion log was lost",
};
format!("{cause}, so deletions are enforced but stay pending. {CONFIRM_ROSTER_ACTION}")
}),
        describe_nodes(
            "Until `kvfleet confirm-roster`, stored blocks are misses on",
            (status.unconverted_workers.iter()).map(|name| (name.as_str(), "directory of 0.2.0")),
        ),
    ];
    let problems = [refusal]
        .into_iter()
        .chain(describe_unconfirmed_workers(status));
    problems.chain(log_problems).flatten().collect()
}

/// Covers what gateways do not report: a partition among the schedulers, and a cluster without gateways.
fn find_missing_members(status: &SchedulerStatus) -> Option<String> {
    let is_reported = |name: &str| {
        (status.other_schedulers.iter())
            .any(|node| node.name == name && node.condition == SchedulerCondition::Lost)
    };
    let members = (status.deletions.missing_members.iter())
        .filter(|name| !is_reported(name))
        .map(|name| (name.as_str(), "not connected to this scheduler"));
    describe_nodes("The deletion log cannot be saved on", members)
}

fn find_node_problems(status: &SchedulerStatus) -> Vec<String> {
    use {GatewayCondition as Gateway, WorkerCondition as Worker};
    let gateways = (status.gateways.iter())
        .filter(|node| {
            !matches!(
                node.condition,
                Gateway::Active | Gateway::Draining | Gateway::Stopped
            )
        })
        .filter(|node| is_recent(node.absent_seconds))
        .map(|node| (node.name.as_str(), node.condition.into()));
    let schedulers = (status.other_schedulers.iter())
        .filter(|node| {
            !matches!(
                node.condition,
                SchedulerCondition::Ready | SchedulerCondition::Unknown
            )
        })
        .map(|node| (node.name.as_str(), node.condition.into()));
    let workers = (status.workers.iter())
        .filter(|node| {
            !matches!(
                node.condition,
                Worker::Active | Worker::Syncing | Worker::Draining | Worker::Stopped
            )
        })
        .filter(|node| is_recent(node.absent_seconds))
        .map(|node| (&*node.name, node.condition.into()));
    let overview = &status.overview;
    let active_count = overview.prefill_workers.active + overview.decode_workers.active;
    let index = (overview.is_ready && !overview.is_index_complete).then(|| match overview.peer_worker_count {
        count if count > active_count => format!("This scheduler reaches {active_count} workers and another reaches {count}, so its index is incomplete."),
        _ => "This scheduler's index is catching up.".to_owned(),
    });
    let problems = [
        describe_nodes("Gateways", gateways),
        describe_nodes("Schedulers", schedulers),
        describe_nodes("Workers", workers),
        find_unlisted_workers(status),
        has_silent_gateway(status)
            .then(|| "The figures lack the requests of a silent gateway.".to_owned()),
        index,
    ];
    problems.into_iter().flatten().collect()
}

/// Sets the verdict. It also removes a good share that meets the target only for the requests that are counted.
pub(crate) fn apply_verdict(status: &mut SchedulerStatus) {
    if has_silent_gateway(status) || !find_outages(status).is_empty() {
        (status.recent_traffic.good_ratio).take_if(|ratio| *ratio >= status.targets.good_ratio);
    }
    status.verdict = compute_verdict(status);
}

fn compute_verdict(status: &SchedulerStatus) -> Verdict {
    let (outages, missed_target) = (find_outages(status), find_missed_target(status));
    let [unavailable_models, incomplete_versions] =
        [find_unavailable_models, find_incomplete_versions]
            .map(|find_problem| find_problem(status).filter(|_| outages.is_empty()));
    let node_problems = Vec::from_iter(
        incomplete_versions
            .into_iter()
            .chain(find_node_problems(status)),
    );
    let mut deletion_problems = find_deletion_problems(&status.deletions);
    deletion_problems.extend(find_missing_members(status));
    let (severity, summary) = if !outages.is_empty() {
        (Severity::Critical, "Not serving")
    } else if unavailable_models.is_some() {
        (Severity::Critical, "Some models are unavailable")
    } else if missed_target.is_some() {
        (Severity::Critical, "Missing the target")
    } else if has_silent_gateway(status) {
        (Severity::Warning, "Good share unknown")
    } else if status.recent_traffic.good_ratio.is_some() {
        (Severity::Good, "Meeting the target")
    } else if (status.gateways.iter()).any(|gateway| gateway.active_request_count > Some(0)) {
        (Severity::Idle, "Requests in progress")
    } else {
        (Severity::Idle, "Idle")
    };
    let (severity, qualifier) = match severity {
        Severity::Critical => (severity, ""),
        _ if !node_problems.is_empty() => (Severity::Warning, ", with impaired nodes"),
        _ if !deletion_problems.is_empty() => (Severity::Warning, ", with deletions blocked"),
        _ => (severity, ""),
    };
    Verdict {
        severity,
        summary: format!("{summary}{qualifier}"),
        problems: outages
            .into_iter()
            .chain(unavailable_models)
            .chain(missed_target)
            .chain(node_problems)
            .chain(deletion_problems)
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;
    use kvfleet_protocol::Timestamp;

    use super::*;
    use crate::Scheduler;
    use crate::status::PeerSchedulerStatus;

    #[test]
    fn a_disconnected_member_is_one_problem_whether_or_not_gateways_reach_it() {
        use SchedulerCondition::{Lost, Ready};
        let scheduler = Scheduler::new(&Config::default(), 1, Timestamp::ZERO, None);
        for condition in [None, Some(Ready), Some(Lost)] {
            let mut status = scheduler.get_status(Timestamp::ZERO);
            status.deletions.missing_members = vec!["scheduler-1".to_owned()];
            (status.other_schedulers).extend(condition.map(|condition| PeerSchedulerStatus {
                name: "scheduler-1".to_owned(),
                address: String::new(),
                condition,
                absent_seconds: None,
                active_worker_count: None,
            }));
            let text = compute_verdict(&status).problems.concat();
            assert_eq!(text.matches("scheduler-1").count(), 1, "{text}");
        }
    }
}
