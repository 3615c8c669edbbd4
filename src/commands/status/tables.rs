//! The text that `kvfleet status` prints.

use std::time::Duration;

use bytesize::ByteSize;
use clap::ValueEnum;
use comfy_table::{CellAlignment, Table, presets};
use kvfleet_model::{RATED_DRIVE_WRITES_PER_DAY, RATED_DRIVE_YEARS, project_drive_life_years};
use kvfleet_protocol::{Location, LocationName, Role};
use kvfleet_scheduler::deletion::DeletionStatus;
use kvfleet_scheduler::status::{
    LinkUsage, PoolStatus, SchedulerCondition, SchedulerStatus, WorkerCondition, WorkerStatus,
};

/// The workers that are listed without `--all`, unless more are impaired.
const DEFAULT_WORKER_ROWS: usize = 20;

/// The role switches that are listed without `--all`.
const DEFAULT_SWITCH_ROWS: usize = 5;

/// `status` is the chosen one of `results`, which are parallel to `urls`.
pub fn format_status(
    status: &SchedulerStatus,
    urls: &[String],
    results: &[anyhow::Result<SchedulerStatus>],
    is_all: bool,
) -> String {
    let mut verdict = status.verdict.summary.clone();
    for problem in &status.verdict.problems {
        verdict += &format!("\n  {}", escape_controls(problem));
    }
    let sections = [
        verdict,
        format_traffic(status),
        format_refusals(status),
        format_deployments(status),
        format_schedulers(status, urls, results),
        format_gateways(status),
        format_roles(&status.workers) + &format_split(status) + &format_wear(&status.workers),
        format_areas(status),
        format_switches(status, is_all),
        format_workers(&status.workers, is_all),
        format_deletions(&status.deletions),
        format_hot_prefixes(status),
    ];
    let sections: Vec<_> = sections
        .into_iter()
        .filter(|text| !text.is_empty())
        .collect();
    sections.join("\n\n")
}

/// Keeps the names that nodes chose from acting on the terminal.
pub fn escape_controls(text: &str) -> String {
    let escape_character = |character: char| match character.is_control() {
        true => character.escape_debug().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}

fn format_state(condition: impl Into<&'static str>, absent_seconds: Option<f64>) -> String {
    let age = absent_seconds
        .map(|seconds| humantime::format_duration(Duration::from_secs(seconds as u64)));
    match age {
        Some(age) => format!("{}, last seen {age} ago", condition.into()),
        None => condition.into().to_owned(),
    }
}

fn format_count(count: Option<u64>) -> String {
    count.map_or("-".to_owned(), |count| count.to_string())
}

fn format_deletions(status: &DeletionStatus) -> String {
    let mut text = format!(
        "Deletions: {} accepted, {} pending. The roster has {} workers.",
        status.totals.accepted_count,
        status.totals.pending_count,
        status.roster.len()
    );
    if status.is_changing_members {
        text += " A change of schedulers is in progress.";
    }
    for (label, names) in [
        ("Schedulers that keep the log", &status.members),
        ("Not connected", &status.missing_members),
        ("Unconfirmed workers", &status.unconfirmed_workers),
    ] {
        if !names.is_empty() {
            text += &format!("\n  {label}: {}", escape_controls(&names.join(", ")));
        }
    }
    text
}

/// Returns nothing for a fleet with one deployment and no fixed share.
fn format_deployments(status: &SchedulerStatus) -> String {
    let deployments = &status.deployments;
    if deployments.len() <= 1
        && deployments
            .iter()
            .all(|deployment| deployment.fixed_share.is_none())
    {
        return String::new();
    }
    let format_share =
        |share: Option<f32>| share.map_or("-".to_owned(), |share| format!("{:.1}%", share * 100.0));
    let format_seconds =
        |seconds: Option<f32>| seconds.map_or("-".to_owned(), |seconds| format!("{seconds:.2} s"));
    let rows = deployments.iter().map(|deployment| {
        let traffic = deployment.recent_traffic;
        [
            escape_controls(&deployment.label),
            format!(
                "{}+{}",
                deployment.prefill_worker_count, deployment.decode_worker_count
            ),
            format_share(Some(deployment.share)),
            format_share(deployment.fixed_share),
            format!("{:.1}", traffic.completed_rate),
            format!("{:.1}", traffic.failed_rate),
            format_share(traffic.good_ratio),
            format_seconds(traffic.first_token_p50_seconds),
            format_seconds(traffic.first_token_p99_seconds),
            format_share(traffic.hit_ratio),
        ]
    });
    let header = [
        "DEPLOYMENT",
        "WORKERS",
        "SHARE",
        "FIXED",
        "DONE/S",
        "FAILED/S",
        "GOOD",
        "P50 TTFT",
        "P99 TTFT",
        "HITS",
    ];
    format_table(header, 1, rows)
}

fn format_refusals(status: &SchedulerStatus) -> String {
    if status.refusals.is_empty() {
        return "Refusals: none".to_owned();
    }
    let rows = (status.refusals.iter()).map(|refusal| {
        [
            escape_controls(&refusal.reason),
            format!("{:.1}", refusal.recent_rate),
            refusal.total_count.to_string(),
        ]
    });
    format_table(["REFUSAL", "REQUESTS/S", "TOTAL"], 1, rows)
}

fn format_gateways(status: &SchedulerStatus) -> String {
    let rows = status.gateways.iter().map(|gateway| {
        [
            format_node_name(&gateway.name, &gateway.location),
            format_state(gateway.condition, gateway.absent_seconds),
            format_count(gateway.connected_worker_count),
            format_count(gateway.active_request_count),
            gateway.outcomes.completed_count.to_string(),
            gateway.outcomes.get_refused_count().to_string(),
            gateway.outcomes.failed_count.to_string(),
        ]
    });
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by_key(|[name, ..]| (name.len(), name.clone()));
    format_table(
        [
            "GATEWAY",
            "STATE",
            "WORKERS",
            "IN PROGRESS",
            "COMPLETED",
            "REFUSED",
            "FAILED",
        ],
        2,
        rows,
    )
}

/// The first `text_column_count` columns are aligned left, and the figures after them right.
fn format_table<const N: usize>(
    header: [&str; N],
    text_column_count: usize,
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= text_column_count {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

fn format_ratio(ratio: f32) -> String {
    format!("{:.0}%", ratio * 100.0)
}

fn format_capacity(used_bytes: u64, capacity_bytes: u64) -> String {
    let [used, capacity] = [used_bytes, capacity_bytes].map(|bytes| ByteSize(bytes).display().si());
    format!("{used} / {capacity}")
}

/// Lists the schedulers at `urls`, and then the others that `chosen` knows.
fn format_schedulers(
    chosen: &SchedulerStatus,
    urls: &[String],
    results: &[anyhow::Result<SchedulerStatus>],
) -> String {
    let rows = std::iter::zip(urls, results).map(|(url, result)| {
        let status = match result {
            Ok(status) => status,
            Err(error) => {
                let mut row = <[String; 6]>::default();
                (row[0], row[1]) = (url.clone(), format!("no status: {}", error.root_cause()));
                return row;
            }
        };
        let overview = status.overview;
        let condition =
            SchedulerCondition::from_flags(overview.is_ready, overview.is_index_complete);
        [
            format!("{url} ({})", escape_controls(&status.name)),
            format_state(condition, None),
            status
                .policy
                .to_possible_value()
                .map(|value| value.get_name().to_owned())
                .unwrap_or_default(),
            (overview.prefill_workers.active + overview.decode_workers.active).to_string(),
            overview.index.block_count.to_string(),
            overview.booking_count.to_string(),
        ]
    });
    let others = (chosen.other_schedulers.iter())
        .filter(|peer| {
            !results
                .iter()
                .flatten()
                .any(|status| status.name == peer.name)
        })
        .map(|peer| {
            let mut row = <[String; 6]>::default();
            (row[0], row[1]) = (
                escape_controls(&peer.name),
                format_state(peer.condition, peer.absent_seconds),
            );
            row[3] = format_count(peer.active_worker_count.map(u64::from));
            row
        });
    let rows = rows.chain(others);
    format_table(
        [
            "SCHEDULER",
            "STATE",
            "POLICY",
            "WORKERS",
            "INDEXED BLOCKS",
            "BOOKINGS",
        ],
        3,
        rows,
    )
}

fn format_traffic(status: &SchedulerStatus) -> String {
    let (sample, targets) = (status.recent_traffic, status.targets);
    // Rounded down, so that a missed target never reads as met.
    let good_share = sample.good_ratio.map_or("-".to_owned(), |ratio| {
        format!("{:.1}%", (ratio * 1000.0).floor() / 10.0)
    });
    let format_seconds = |seconds: Option<f32>| {
        seconds.map_or("-".to_owned(), |seconds| format!("{:.0} ms", seconds * 1e3))
    };
    let [hit_ratio, ssd_hit_ratio] = [sample.hit_ratio, sample.ssd_hit_ratio]
        .map(|ratio| ratio.map_or("-".to_owned(), format_ratio));
    format!(
        "Good in the last 15 s: {good_share} (target {})\n\
         Requests/s: {:.1} good, {:.1} slow, {:.1} refused, {:.1} failed\n\
         Time to first token: p50 {}, p99 {} (target {})\n\
         Token hit ratio: {hit_ratio} ({ssd_hit_ratio} from SSD)",
        format_ratio(targets.good_ratio),
        sample.good_rate,
        sample.completed_rate - sample.good_rate,
        sample.refused_rate,
        sample.failed_rate,
        format_seconds(sample.first_token_p50_seconds),
        format_seconds(sample.first_token_p99_seconds),
        format_seconds(Some(targets.first_token_seconds)),
    )
}

fn format_availability(pool: PoolStatus) -> String {
    format!("{} / {}", pool.available_count, pool.worker_count)
}

fn format_area_name(name: &LocationName) -> &str {
    Some(name.as_str())
        .filter(|name| !name.is_empty())
        .unwrap_or("(unnamed)")
}

/// Appends the location to the name of a node that has one.
fn format_node_name(name: &str, location: &Location) -> String {
    match *location == Location::default() {
        true => escape_controls(name),
        false => format!(
            "{} ({}/{})",
            escape_controls(name),
            location.zone,
            location.domain
        ),
    }
}

fn format_link(usage: Option<LinkUsage>) -> String {
    match usage {
        None => "-".to_owned(),
        Some(usage) if usage.is_cut => "cut".to_owned(),
        Some(usage) => format!(
            "{} of {}/s{}",
            format_ratio(usage.utilization),
            ByteSize(usage.bytes_per_second).display().si(),
            if usage.is_measured { "" } else { ", assumed" }
        ),
    }
}

fn format_areas(status: &SchedulerStatus) -> String {
    if status.areas.is_empty() {
        return String::new();
    }
    let rows = status.areas.iter().map(|area| {
        let link =
            (status.links.iter()).find(|link| link.zone == area.zone && link.domain == area.domain);
        [
            match &area.domain {
                Some(domain) => format!("  {}", format_area_name(domain)),
                None => format_area_name(&area.zone).to_owned(),
            },
            format_availability(area.prefill),
            format_ratio(area.prefill.mean_load_ratio),
            format_availability(area.decode),
            format_ratio(area.decode.mean_load_ratio),
            format_link(link.map(|link| link.outbound)),
            format_link(link.map(|link| link.inbound)),
        ]
    });
    format_table(
        [
            "ZONE AND DOMAIN",
            "PREFILL",
            "LOAD",
            "DECODE",
            "LOAD",
            "UPLINK OUT",
            "UPLINK IN",
        ],
        1,
        rows,
    )
}

fn format_roles(workers: &[WorkerStatus]) -> String {
    let rows = [Role::Prefill, Role::Decode].map(|role| {
        let pool = PoolStatus::new(workers, role);
        let usages: Vec<_> = workers
            .iter()
            .filter(|worker| worker.role == role && worker.condition.is_available())
            .map(|worker| worker.usage)
            .collect();
        let link_ratios = usages
            .iter()
            .map(|usage| usage.egress_ratio.max(usage.ingress_ratio));
        [
            role.as_str().to_owned(),
            format_availability(pool),
            format_ratio(pool.mean_load_ratio),
            format_ratio(link_ratios.fold(0.0, f32::max)),
            format_capacity(
                usages.iter().map(|usage| usage.dram_used_bytes).sum(),
                usages.iter().map(|usage| usage.dram_capacity_bytes).sum(),
            ),
            format_capacity(
                usages.iter().map(|usage| usage.ssd_used_bytes).sum(),
                usages.iter().map(|usage| usage.ssd_capacity_bytes).sum(),
            ),
        ]
    });
    format_table(
        [
            "ROLE",
            "AVAILABLE",
            "MEAN LOAD",
            "BUSIEST LINK",
            "DRAM",
            "SSD",
        ],
        1,
        rows,
    )
}

/// Returns a line with its leading newline, or nothing for an idle fleet.
fn format_split(status: &SchedulerStatus) -> String {
    let roles = status.overview.roles;
    if roles.needed_prefill_workers == 0 {
        return String::new();
    }
    format!(
        "\nThe demand needs {} prefill and {} decode workers. The best split of the present ones is {}+{}.",
        roles.needed_prefill_workers,
        roles.needed_decode_workers,
        roles.recommended_prefill_workers,
        roles.recommended_decode_workers,
    )
}

/// Returns a line with its leading newline, or nothing if no SSD has noticeable wear.
fn format_wear(workers: &[WorkerStatus]) -> String {
    let most_worn = (workers.iter())
        .map(|worker| {
            (
                f64::from(worker.usage.ssd_drive_writes_per_day),
                &worker.name,
            )
        })
        .max_by(|left, right| left.0.total_cmp(&right.0));
    if let Some((wear @ 0.01.., name)) = most_worn
        && let Some(years) = project_drive_life_years(wear)
    {
        return format!(
            "\nThe most worn SSD, of {}, takes {wear:.2} drive writes a day. A drive rated for \
             {RATED_DRIVE_WRITES_PER_DAY} over {RATED_DRIVE_YEARS} years would last {years:.1} years.",
            escape_controls(name)
        );
    }
    String::new()
}

fn format_switches(status: &SchedulerStatus, is_all: bool) -> String {
    if status.role_switches.is_empty() {
        return String::new();
    }
    let row_count = if is_all {
        usize::MAX
    } else {
        DEFAULT_SWITCH_ROWS
    };
    let rows = status.role_switches.iter().take(row_count).map(|switch| {
        [
            escape_controls(&switch.worker),
            switch.role.as_str().to_owned(),
            escape_controls(&switch.reason),
            format!("{:.0} s ago", switch.age_seconds),
            (switch.duration_seconds).map_or("in progress".to_owned(), |seconds| {
                format!("{seconds:.1} s")
            }),
        ]
    });
    format_table(["ROLE SWITCH", "TO", "REASON", "STARTED", "TOOK"], 3, rows)
}

fn format_workers(workers: &[WorkerStatus], is_all: bool) -> String {
    let mut listed: Vec<_> = workers.iter().collect();
    if !is_all {
        let is_impaired = |worker: &WorkerStatus| {
            worker.absent_seconds.is_some() && worker.condition != WorkerCondition::Stopped
                || worker.degradation.is_some()
        };
        listed.sort_by(|left, right| {
            (is_impaired(right).cmp(&is_impaired(left)))
                .then(right.usage.load_ratio.total_cmp(&left.usage.load_ratio))
        });
        listed.truncate(
            DEFAULT_WORKER_ROWS.max(workers.iter().filter(|worker| is_impaired(worker)).count()),
        );
    }
    listed.sort_by_key(|worker| {
        (
            &worker.location,
            worker.role,
            worker.name.len(),
            &worker.name,
        )
    });
    let has_several_deployments = workers
        .iter()
        .any(|worker| worker.deployment != workers[0].deployment);
    let rows = listed.iter().map(|worker| {
        let usage = worker.usage;
        let mut row = [
            format_node_name(&worker.name, &worker.location),
            worker.address.to_string(),
            match worker.next_role {
                Some(next) => format!("{} -> {}", worker.role.as_str(), next.as_str()),
                None => worker.role.as_str().to_owned(),
            },
            format_state(worker.condition, worker.absent_seconds),
            format_ratio(usage.load_ratio),
            format_ratio(usage.egress_ratio),
            format_ratio(usage.ingress_ratio),
            format_capacity(usage.dram_used_bytes, usage.dram_capacity_bytes),
            format_capacity(usage.ssd_used_bytes, usage.ssd_capacity_bytes),
        ];
        if has_several_deployments {
            row[2] += &format!(" of {}", escape_controls(&worker.deployment));
        }
        if worker.absent_seconds.is_some() {
            row[4..].fill("-".to_owned());
        }
        row
    });
    let header = [
        "WORKER", "ADDRESS", "ROLE", "STATE", "LOAD", "LINK OUT", "LINK IN", "DRAM", "SSD",
    ];
    let mut lines = vec![format_table(header, 4, rows)];
    let omitted_count = workers.len() - listed.len();
    lines.extend((omitted_count > 0).then(|| format!("{omitted_count} more; --all lists them")));
    for worker in listed {
        if let Some(evidence) = &worker.degradation {
            lines.push(escape_controls(&format!(
                "{} is {}: {evidence}",
                worker.name,
                format_state(worker.condition, None)
            )));
        }
    }
    lines.join("\n")
}

fn format_hot_prefixes(status: &SchedulerStatus) -> String {
    if status.hot_prefixes.is_empty() {
        return "Hot prefixes: none".to_owned();
    }
    let rows = status.hot_prefixes.iter().map(|prefix| {
        [
            prefix.id.clone(),
            prefix.token_count.to_string(),
            format_ratio(prefix.request_ratio),
            prefix.dram_replica_count.to_string(),
            prefix
                .target_replica_count
                .map_or("-".to_owned(), |count| count.to_string()),
            prefix.ssd_replica_count.to_string(),
        ]
    });
    format_table(
        [
            "HOT PREFIX",
            "TOKENS",
            "REQUESTS",
            "DRAM REPLICAS",
            "TARGET",
            "SSD REPLICAS",
        ],
        1,
        rows,
    )
}
