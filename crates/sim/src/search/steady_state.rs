//! The default warm-up and duration of a search's runs.

use std::time::Duration;

use kvfleet_bench::WorkloadName;

use crate::{FaultTrigger, Scenario};

/// Fills the decode workers and DRAM, and lets follow-ups reach the SSDs.
const WARM_UP: Duration = Duration::from_secs(20 * 60);
/// Enough requests to tell 99% good from 98.5%, although misses come in clusters.
const SCORED_REQUEST_COUNT: f64 = 30_000.0;
const MIN_DURATION: Duration = Duration::from_secs(60);
const MAX_DURATION: Duration = Duration::from_secs(30 * 60);

/// Returns `scenario` with a warm-up that reaches steady state, unless it has its own. Its other
/// times then count from the end of the warm-up. `rate` is about its requests/s.
pub(super) fn add_warm_up(scenario: &Scenario, rate: f64) -> anyhow::Result<Scenario> {
    let mut scenario = scenario.clone();
    let options = &scenario.workload;
    if options.warm_up.is_some() || options.short_run || options.workload.has_own_warm_up() {
        return Ok(scenario);
    }
    let steps = options.load_steps.iter().map(|step| step.at);
    let has_own_times = steps
        .chain(options.burst_at)
        .chain(options.hot_start)
        .next()
        .is_some()
        || !options.output_steps.is_empty()
        || !scenario.faults.is_empty();
    let is_trace = options.trace.is_some();
    let mut pass = scenario.clone();
    if is_trace {
        (pass.workload.duration, pass.workload.repeat) = (None, 1);
    }
    let pass_duration = pass.create_workload()?.1.get_plan().scored_time.end;
    let options = &mut scenario.workload;
    options.warm_up = Some(WARM_UP);
    if is_trace {
        // Any whole number of passes has the trace's own mix, wherever it starts.
        let count_passes = |time: Duration| time.div_duration_f64(pass_duration).ceil() as u32;
        let pass_count = options.repeat.max(count_passes(MIN_DURATION));
        let duration = *options.duration.get_or_insert(pass_duration * pass_count);
        options.repeat = count_passes(WARM_UP.saturating_add(duration));
    } else if !has_own_times && options.workload != WorkloadName::ShiftingMix {
        let seconds = (SCORED_REQUEST_COUNT / rate).ceil() as u64;
        (options.duration)
            .get_or_insert(Duration::from_secs(seconds).clamp(MIN_DURATION, MAX_DURATION));
    }
    let fault_times = (scenario.faults.iter_mut()).filter_map(|fault| match &mut fault.trigger {
        FaultTrigger::Time(at) => Some(at),
        FaultTrigger::Frame(_) => None,
    });
    let times = (options.load_steps.iter_mut().map(|step| &mut step.at))
        .chain(options.output_steps.iter_mut().map(|step| &mut step.at))
        .chain(
            [
                &mut options.burst_at,
                &mut options.hot_start,
                &mut options.hot_end,
            ]
            .into_iter()
            .flatten(),
        );
    times
        .chain(fault_times)
        .for_each(|at| *at = at.saturating_add(WARM_UP));
    Ok(scenario)
}
