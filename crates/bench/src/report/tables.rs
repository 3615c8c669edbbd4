//! A report as tables of text, which the terminal and the HTML page share.

use std::fmt;

use bytesize::ByteSize;
use itertools::Itertools;
use kvfleet_model::{RATED_DRIVE_WRITES_PER_DAY, RATED_DRIVE_YEARS};

use super::deadlines::create_deadline_table;
use super::plot::format_number;
use super::retries::{AttemptReport, create_timeline_table};
use super::table::{Table, format_share};
use super::{DriveWritesPerDay, GroupReport, LatencySummary, Report, get_variant_name};
use crate::{FleetSize, RecoveryReport};

fn format_latency(summary: &LatencySummary, seconds: Option<f64>) -> String {
    match seconds {
        _ if summary.count == 0 => "-".to_owned(),
        None => "infinite".to_owned(),
        Some(seconds) if seconds < 0.1 => format!("{:.1} ms", seconds * 1e3),
        Some(seconds) => format!("{:.0} ms", seconds * 1e3),
    }
}

fn format_p99(summary: &LatencySummary) -> String {
    format_latency(summary, summary.p99)
}

fn format_wear(wear: DriveWritesPerDay, life_years: Option<f64>) -> String {
    let life = life_years.map(|years| {
        format!(
            ", at most {:.2}; life {years:.2} years, if rated for {RATED_DRIVE_WRITES_PER_DAY} a day over {RATED_DRIVE_YEARS}",
            wear.max
        )
    });
    format!(
        "{:.2} drive writes a day{}",
        wear.mean,
        life.unwrap_or_default()
    )
}

pub(super) fn format_title(report: &Report) -> String {
    let plan = &report.plan;
    format!(
        "{}{} on {} workers, policy {}, seed {}, {:.0} s scored after {:.0} s of warm-up{}{}",
        plan.workload,
        plan.load
            .map(|load| format!(" at load {load:.2}"))
            .unwrap_or_default(),
        plan.fleet,
        plan.policy,
        plan.seed,
        plan.scored_time
            .end
            .saturating_sub(plan.scored_time.start)
            .as_secs_f64(),
        plan.scored_time.start.as_secs_f64(),
        if plan.peak_hour.is_some() {
            ", requests of the peak hour"
        } else {
            ""
        },
        if plan.is_short_run { ", short run" } else { "" },
    )
}

fn create_summary_table(report: &Report) -> Table {
    let counts = &report.total.counts;
    let mut rows = Vec::new();
    let mut add_row = |name: &str, value: String| rows.push(vec![name.to_owned(), value]);
    add_row(
        "offered",
        format!(
            "{} requests, {:.1}/s",
            counts.offered, report.offered_requests_per_second
        ),
    );
    add_row(
        "good",
        format!(
            "{} of offered, {} of admitted, {:.1}/s",
            format_share(report.total.good_share),
            format_share(report.admitted_good_share),
            report.good_requests_per_second
        ),
    );
    if !report.missed_targets.is_empty() {
        add_row("not good", report.describe_missed_targets());
    }
    if let Some(attempts) = &report.attempts {
        let (mean, max) = (attempts.mean_per_request, attempts.max_per_request);
        add_row(
            "attempts",
            format!("{mean:.2} for each request, at most {max}"),
        );
        let faults = report.recovery.iter().flat_map(|recovery| &recovery.faults);
        if let Some(seconds) = faults.map(|fault| fault.backlog_seconds).reduce(f64::max) {
            add_row(
                "backlog",
                format!("a fault's arrivals were retried until {seconds:.1} s after its end"),
            );
        }
    }
    if let Some((second, share)) = report.find_worst_second() {
        add_row(
            "worst second",
            format!("{} good, at {second} s", format_share(share)),
        );
    }
    add_row(
        "good input",
        format!(
            "{:.2} million tokens/s, {} of the ceiling",
            report.good_input_tokens_per_second / 1e6,
            format_share(report.ceiling_share)
        ),
    );
    let ceiling = &report.ceiling;
    let link_limit = (ceiling.link_requests_per_second).map(|limit| format!(", links {limit:.1}"));
    add_row(
        "ceiling",
        format!(
            "{:.2} million tokens/s; requests/s: prefill {:.1}, with real caches {:.1}, decode {:.1}{}",
            ceiling.input_tokens_per_second / 1e6,
            ceiling.prefill_requests_per_second,
            ceiling.storage_requests_per_second,
            ceiling.decode_requests_per_second,
            link_limit.unwrap_or_default()
        ),
    );
    if ceiling.fleet_requests_per_second > 0.0 {
        let worker_count = report.plan.fleet.get_worker_count();
        let ideal_fleet = FleetSize::from_prefill_share(worker_count, ceiling.ideal_prefill_share);
        add_row(
            "fleet ceiling",
            format!(
                "{:.1} requests/s with {:.1}% prefill workers, about {}+{}",
                ceiling.fleet_requests_per_second,
                ceiling.ideal_prefill_share * 100.0,
                ideal_fleet.prefill_workers,
                ideal_fleet.decode_workers
            ),
        );
    }
    if let Some(prediction) = &report.prediction {
        add_row(
            "TTFT prediction",
            format!(
                "{:.2}% of admitted over 200 ms late, median absolute error {}",
                prediction.late_share * 100.0,
                format_latency(&prediction.absolute_error, prediction.absolute_error.p50)
            ),
        );
    }
    add_row(
        "token hit ratio",
        format!(
            "{}; one perfect LRU cache {}; unlimited cache {} of offered",
            format_share(report.total.hit_ratio),
            format_share(report.reference_hit_ratio),
            format_share(report.unlimited_hit_ratio)
        ),
    );
    let wasted_share = (report.wasted_prefill_share).map(|share| format!("{:.2}%", share * 100.0));
    add_row(
        "wasted prefill",
        wasted_share.unwrap_or("not measured".to_owned()),
    );
    if let Some(flex) = &report.flex {
        let (rate, share) = (
            flex.good_input_tokens_per_second / 1e6,
            format_share(flex.fleet_ceiling_share),
        );
        add_row(
            "flex",
            format!(
                "{rate:.2} million good input tokens/s; both tiers do {share} of the ceiling for their cache hits"
            ),
        );
    }
    if let Some(ratio) = report.network_bytes_per_prompt_byte {
        add_row("network", format!("{ratio:.2} bytes for each prompt byte"));
    }
    if let Some(usage) = &report.usage {
        let links = &usage.shared_links;
        for (name, ratio, busiest) in [
            (
                "between domains",
                report.cross_domain_bytes_per_prompt_byte,
                &links.busiest_uplink,
            ),
            (
                "between zones",
                report.cross_zone_bytes_per_prompt_byte,
                &links.busiest_zone_link,
            ),
        ] {
            let Some(ratio) = ratio else { continue };
            let busiest = busiest.as_ref().map_or(String::new(), |link| {
                format!(
                    "; busiest link {}, mean {}, peak {}",
                    link.name,
                    format_share(link.mean_utilization),
                    format_share(link.max_utilization)
                )
            });
            add_row(
                name,
                format!("{ratio:.3} bytes for each prompt byte{busiest}"),
            );
        }
        add_row(
            "blocks",
            format!(
                "{} evicted from DRAM, {} evicted from SSD, {} read from SSD",
                usage.evicted_dram_blocks, usage.evicted_ssd_blocks, usage.ssd_read_blocks
            ),
        );
        if let Some(wear) = usage.drive_writes_per_day {
            add_row("SSD wear", format_wear(wear, report.drive_life_years));
        }
        if let Some(link) = &usage.busiest_link {
            for (name, devices) in [
                ("prefill devices", usage.prefill_devices),
                ("decode devices", usage.decode_devices),
            ] {
                let [ingress, egress, reads, writes] = [
                    devices.ingress,
                    devices.egress,
                    devices.ssd_read,
                    devices.ssd_write,
                ]
                .map(|share| format!("{:.0}%", share * 100.0));
                add_row(
                    name,
                    format!("link in {ingress}, out {egress}; SSD reads {reads}, writes {writes}"),
                );
            }
            add_row(
                "busiest link",
                format!(
                    "{:.1}%, {} at {:.0} s",
                    link.utilization * 100.0,
                    link.worker,
                    link.at
                ),
            );
        }
    }
    Table::new("Summary|", false, rows)
}

fn create_latency_table(report: &Report) -> Table {
    let summaries = [
        ("TTFT, all offered", &report.total.ttft),
        ("TTFT, completed", &report.total.completed_ttft),
        ("longest chunk gap", &report.chunk_gap),
        ("admission", &report.admission_latency),
        ("refusal", &report.refusal_latency),
        ("generator lag", &report.generator_lag),
        ("upload", &report.upload_time),
    ];
    let rows = summaries.map(|(name, summary)| {
        let latencies =
            [summary.p50, summary.p99, summary.max].map(|value| format_latency(summary, value));
        [name.to_owned(), summary.count.to_string()]
            .into_iter()
            .chain(latencies)
            .collect()
    });
    Table::new("Latency|count|p50|p99|max", true, rows)
}

fn create_group_table(report: &Report) -> Table {
    let tenants = report
        .by_tenant
        .iter()
        .filter(|_| report.by_tenant.len() > 1);
    let groups = (report
        .by_class
        .iter()
        .chain(&report.by_length)
        .chain(tenants))
    .map(|group| (&*group.name, &group.report))
    .chain([("follow-up from SSD", &report.ssd_follow_ups)])
    .chain(report.whole_day.iter().map(|day| ("whole day", day)))
    .chain(report.flex.iter().map(|flex| ("all flex", &flex.requests)));
    let rows = groups
        .filter(|(_, report)| report.counts.offered > 0)
        .map(|(name, report)| {
            vec![
                name.to_owned(),
                report.counts.offered.to_string(),
                format_share(report.good_share),
                report.counts.refused.to_string(),
                report.counts.get_failed_count().to_string(),
                format_share(report.hit_ratio),
                format_p99(&report.ttft),
                format_p99(&report.completed_ttft),
            ]
        });
    Table::new(
        "Group|offered|good|refused|failed|hit ratio|p99 TTFT|of completed",
        true,
        rows,
    )
}

fn create_process_table(report: &Report) -> Table {
    let rows = report.processes.iter().map(|usage| {
        vec![
            usage.kind.clone(),
            usage.process_count.to_string(),
            format!("{:.2}", usage.total_cores),
            format!("{:.3}", usage.max_cores),
            ByteSize(usage.total_resident_bytes)
                .display()
                .si()
                .to_string(),
            ByteSize(usage.max_resident_bytes)
                .display()
                .si()
                .to_string(),
        ]
    });
    Table::new(
        "Process|count|cores, all|cores, max|memory, all|memory, max",
        true,
        rows,
    )
}

fn create_fault_table(recovery: &RecoveryReport) -> Table {
    let format_window = |window: &GroupReport| match window.counts.offered {
        0 => "-".to_owned(),
        _ => format!(
            "{} / {}",
            format_share(window.good_share),
            format_p99(&window.ttft)
        ),
    };
    let rows = recovery.faults.iter().map(|fault| {
        vec![
            fault.description.clone(),
            format!("{:.1}-{:.1} s", fault.start, fault.end),
            format_window(&fault.before),
            format_window(&fault.during),
            format_window(&fault.after),
            fault.during.counts.refused.to_string(),
            format!(
                "{} of {}",
                fault.affected.counts.completed, fault.affected.counts.offered
            ),
            format_p99(&fault.stall),
        ]
    });
    Table::new(
        "Fault|time|good / p99 TTFT before|during|after|refused|affected completed|p99 stall",
        true,
        rows,
    )
}

fn create_check_table(report: &Report) -> Table {
    let check = &report.check;
    let mut rows = Vec::new();
    let mut add_row = |name: &str, value: String| rows.push(vec![name.to_owned(), value]);
    if let Some(recovery) = &report.recovery {
        add_row(
            "completed",
            format!("{} of offered", format_share(recovery.completed_share)),
        );
        let healed = &recovery.healed;
        add_row(
            "after healing",
            format!(
                "{} of {} good",
                format_share(healed.good_share),
                healed.counts.offered
            ),
        );
        add_row(
            "affected",
            format!(
                "{} of {} completed, p99 stall {} ({} for running streams); {} judged at the client",
                recovery.affected.counts.completed,
                recovery.affected.counts.offered,
                format_p99(&recovery.stall),
                format_p99(&recovery.stream_stall),
                check.client_judged_count
            ),
        );
    }
    let audit_note = if check.is_prefill_audited {
        ""
    } else {
        " (prefill work not audited)"
    };
    let results = [
        (
            "P1",
            "answers",
            format!("ok, {} verified", check.verified_answer_count),
        ),
        (
            "P2",
            "outcomes",
            format!("ok, {} requests", check.request_count),
        ),
        ("P3", "refusals", format!("ok{audit_note}")),
        (
            "P4",
            "pins",
            if check.is_state_checked {
                "ok"
            } else {
                "not checked"
            }
            .to_owned(),
        ),
        (
            "cleanup",
            "and index",
            if check.is_state_checked {
                "ok"
            } else {
                "not checked"
            }
            .to_owned(),
        ),
    ];
    let accounting = ("accounting", "of tenants", check.accounting_note.clone());
    for (promise, subject, result) in results.into_iter().chain([accounting]) {
        let name = format!("{promise} {subject}");
        let violations = check
            .violations
            .0
            .iter()
            .filter(|(kind, _)| kind.get_promise() == promise)
            .collect_vec();
        if violations.is_empty() && !result.is_empty() {
            add_row(&name, result);
        }
        for (kind, summary) in violations {
            add_row(
                &name,
                format!("VIOLATED: {} {}", summary.count, get_variant_name(kind)),
            );
            for example in &summary.examples {
                add_row("", example.escape_debug().to_string());
            }
        }
    }
    Table::new("Checks|", false, rows)
}

pub(super) fn create_tables(report: &Report) -> Vec<Table> {
    let figures = report
        .figures
        .iter()
        .map(|(name, &value)| vec![name.replace('_', " "), format_number(value)]);
    let notes = report.plan.notes.iter().map(|line| vec![line.clone()]);
    let tables = [
        Some(Table::new("Workload", false, notes)),
        Some(create_group_table(report)),
        Some(Table::new("Figure|value", true, figures)),
        Some(create_process_table(report)),
        report.recovery.as_ref().map(create_fault_table),
        (!report.by_deadline.is_empty()).then(|| create_deadline_table(&report.by_deadline)),
        report.attempts.as_ref().map(AttemptReport::create_table),
        report.attempts.map(|_| create_timeline_table(report)),
        Some(create_latency_table(report)),
        Some(create_summary_table(report)),
        Some(create_check_table(report)),
    ];
    tables
        .into_iter()
        .flatten()
        .filter(|table| !table.rows.is_empty())
        .collect()
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}\n\n{}",
            format_title(self),
            create_tables(self).iter().join("\n\n")
        )?;
        self.search
            .iter()
            .try_for_each(|search| write!(formatter, "\n\n{search}"))
    }
}

/// Returns a name for each report, which is equal for runs that differ only in load or seed. It has
/// the fleet, the kind of run and its source only where the reports differ in them.
pub(super) fn create_series_names(reports: &[Report]) -> Vec<String> {
    let list_parts = |report: &Report| {
        let plan = &report.plan;
        [
            plan.fleet.to_string(),
            (if plan.is_short_run {
                "short run"
            } else {
                "full-size caches"
            })
            .to_owned(),
            report.describe_source().to_owned(),
        ]
    };
    let parts = reports.iter().map(list_parts).collect_vec();
    let is_varied = |index: &usize| !parts.iter().map(|parts| &parts[*index]).all_equal();
    let varied_indices = (0..3).filter(is_varied).collect_vec();
    let create_name = |(report, parts): (&Report, &[String; 3])| {
        let varied_parts = varied_indices.iter().map(|&index| &parts[index]);
        [&report.plan.workload, &report.plan.policy]
            .into_iter()
            .chain(varied_parts)
            .join(", ")
    };
    reports.iter().zip(&parts).map(create_name).collect()
}

pub(super) fn create_sweep_table(reports: &[Report]) -> Table {
    let rows = reports
        .iter()
        .zip(create_series_names(reports))
        .map(|(report, name)| {
            let length_shares = report.by_length.iter().map(|group| group.report.good_share);
            vec![
                name,
                report
                    .plan
                    .load
                    .map_or("-".to_owned(), |load| format!("{load:.2}")),
                format!("{:.1}", report.offered_requests_per_second),
                format_share(report.total.good_share),
                format_share(length_shares.fold(1.0, f64::min)),
                format_share(report.admitted_good_share),
                format_share(report.ceiling_share),
                format_p99(&report.total.completed_ttft),
                format_share(report.total.hit_ratio),
                report.count_violations().to_string(),
            ]
        });
    let header = "Run|load|offered/s|good|worst length|of admitted|of ceiling|p99 TTFT, completed|hit ratio|violations";
    Table::new(header, true, rows)
}

pub(super) fn render_sweep_text(reports: &[Report]) -> String {
    let searches = reports.iter().filter_map(|report| {
        Some(format!(
            "{}\n{}",
            report.plan.policy,
            report.search.as_ref()?
        ))
    });
    searches
        .chain([create_sweep_table(reports).to_string()])
        .join("\n\n")
}
