//! The verdict on a fault run: the promises hold, and the healed cluster serves requests again.
//! See journal/seeded-faults.md.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use kvfleet_bench::{Report, RequestCounts};
use kvfleet_config::PolicyName;

use crate::{Scenario, run_simulation};

/// Of the arrivals after healing, and of those that complete in the control run.
const MIN_COMPLETED_SHARE: f64 = 0.8;
/// Without admission control, an overloaded fleet's queue reaches the deadline, and a change of
/// 50 us in latency moves the completed count by up to 20%. The control run then only detects a
/// collapse, and the light-load run is the strict test.
const MIN_CONTROL_SHARE_WITHOUT_ADMISSION: f64 = 0.5;
/// Under half of what a policy without cache reuse can prefill.
const LIGHT_LOAD: f64 = 0.15;
const LIGHT_LOAD_DRAM_FACTOR: u64 = 10;
/// Gives the healed phase of even one prefill worker about 30 more arrivals.
const LIGHT_LOAD_EXTRA_DURATION: Duration = Duration::from_secs(30);

/// Returns an error if a promise was broken, or if the cluster did not recover.
///
/// After healing, no request may fail and [`MIN_COMPLETED_SHARE`] must complete. A small fleet
/// can miss that through overload alone, so a miss passes only if it is shown to be overload: the
/// run keeps up with a control run without faults, and the same faults at a light load meet the
/// criterion with no exception.
pub fn check_fault_run(scenario: &Scenario, report: &Report) -> anyhow::Result<()> {
    check_promises(report)?;
    if let Some(flex) = &report.flex {
        let counts = flex.requests.counts;
        ensure!(
            counts.completed > 0 || counts.admitted == 0,
            "none of {} admitted flex requests completed",
            counts.admitted
        );
    }
    let Some(recovery) = &report.recovery else {
        return Ok(());
    };
    let healed = recovery.healed.counts;
    if is_recovered(&healed) {
        return Ok(());
    }
    let description = describe_healed_phase(&healed);
    // Admission control must turn overload into refusals.
    let has_admission_control = scenario.config.policy.name != PolicyName::LeastLoaded;
    ensure!(
        healed.completed > 0 && !(has_admission_control && healed.get_failed_count() > 0),
        "{description}"
    );
    let expected = count_completed_without_faults(scenario, healed.offered)?;
    let min_control_share = if has_admission_control {
        MIN_COMPLETED_SHARE
    } else {
        MIN_CONTROL_SHARE_WITHOUT_ADMISSION
    };
    ensure!(
        healed.completed as f64 >= min_control_share * expected,
        "{description}, against {expected:.0} completed without faults"
    );
    check_light_load_run(scenario, report)
        .with_context(|| format!("{description}; with the same faults at load {LIGHT_LOAD}"))
}

fn check_promises(report: &Report) -> anyhow::Result<()> {
    if let Err(error) = report.require_no_violations() {
        let summaries = report.check.violations.0.values();
        let examples: Vec<_> = summaries
            .flat_map(|summary| summary.examples.first())
            .cloned()
            .collect();
        bail!("{error}: {}", examples.join("; "));
    }
    Ok(())
}

fn is_recovered(healed: &RequestCounts) -> bool {
    healed.completed > 0
        && healed.get_failed_count() == 0
        && healed.completed as f64 >= MIN_COMPLETED_SHARE * healed.offered as f64
}

fn describe_healed_phase(healed: &RequestCounts) -> String {
    format!(
        "after healing, {} of {} requests completed and {} failed",
        healed.completed,
        healed.offered,
        healed.get_failed_count()
    )
}

/// Returns how many of the last `request_count` arrivals complete when `scenario` has no faults.
fn count_completed_without_faults(scenario: &Scenario, request_count: u64) -> anyhow::Result<f64> {
    let control = Scenario {
        faults: Vec::new(),
        restart_share_per_minute: 0.0,
        ..scenario.clone()
    };
    let report = run_simulation(&control, &|| {})?;
    check_promises(&report).context("without faults")?;
    let (mut remaining_count, mut completed) = (request_count, 0.0);
    for second in report.by_second.iter().rev() {
        let count = second.counts.offered.min(remaining_count);
        completed += (second.counts.completed * count) as f64 / second.counts.offered.max(1) as f64;
        remaining_count -= count;
    }
    Ok(completed)
}

/// Repeats the faults of `scenario` where neither compute nor DRAM is short.
fn check_light_load_run(scenario: &Scenario, report: &Report) -> anyhow::Result<()> {
    let mut scenario = scenario.clone();
    let (workload, scored_time) = (&mut scenario.workload, &report.plan.scored_time);
    (workload.load, workload.rate, workload.trace) = (LIGHT_LOAD, None, None);
    workload.load_steps.clear();
    workload.warm_up = Some(scored_time.start);
    workload.duration = Some(scored_time.end - scored_time.start + LIGHT_LOAD_EXTRA_DURATION);
    let dram = &mut scenario.config.hardware.dram_capacity;
    *dram = ByteSize(dram.as_u64().saturating_mul(LIGHT_LOAD_DRAM_FACTOR));
    let report = run_simulation(&scenario, &|| {})?;
    check_promises(&report)?;
    let recovery = report.recovery.context("no fault started")?;
    let healed = recovery.healed.counts;
    ensure!(is_recovered(&healed), "{}", describe_healed_phase(&healed));
    Ok(())
}
