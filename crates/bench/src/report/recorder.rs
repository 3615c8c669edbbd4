//! Turns a stream of request records into a report, in memory that does not grow with them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kvfleet_model::project_drive_life_years;
use kvfleet_protocol::RequestId;
use rustc_hash::FxHashSet;

use super::ceiling::Demand;
use super::deadlines::{self, DeadlineGroup};
use super::flex::FlexStatistics;
use super::periods::PeriodRecorder;
use super::prediction::PredictionErrors;
use super::{AttemptReport, FleetUsage, NamedGroup, ProcessUsage, Report, SecondReport};
use crate::check::{Checker, FaultTracker};
use crate::statistics::{GroupStatistics, LatencyHistogram, compute_share};
use crate::{Fault, FleetState, MissedTarget, RequestClass, RequestRecord, RunPlan};

/// Each bucket's name and exclusive upper bound in prompt tokens.
const LENGTH_BUCKETS: [(&str, u32); 4] = [
    ("under 20k", 20_000),
    ("20k to 60k", 60_000),
    ("60k to 150k", 150_000),
    ("over 150k", u32::MAX),
];

/// What the cluster knows and its clients do not. A report leaves out what is absent here.
#[derive(Clone, Debug, Default)]
pub struct FleetObservations {
    pub usage: Option<FleetUsage>,
    pub processes: Vec<ProcessUsage>,
    /// The requests for which any worker did prefill work; see [`Recorder::new`].
    pub prefilled_requests: FxHashSet<RequestId>,
    pub state: Option<FleetState>,
}

pub struct Recorder {
    plan: RunPlan,
    /// [`RunPlan::get_scored_arrival_time`] in seconds.
    scored_seconds: Range<f64>,
    checker: Checker,
    fault_tracker: Option<FaultTracker>,
    total: GroupStatistics,
    /// Present if `total` covers only the peak hour.
    whole_day: Option<GroupStatistics>,
    flex: Option<FlexStatistics>,
    by_class: BTreeMap<RequestClass, GroupStatistics>,
    by_length: [GroupStatistics; LENGTH_BUCKETS.len()],
    by_tenant: Vec<GroupStatistics>,
    by_deadline: Vec<DeadlineGroup>,
    ssd_follow_ups: GroupStatistics,
    by_second: Vec<SecondReport>,
    by_period: Option<PeriodRecorder>,
    missed_targets: BTreeMap<MissedTarget, u64>,
    attempts: Option<AttemptReport>,
    demand: Demand,
    prediction_errors: PredictionErrors,
    reusable_tokens: u64,
    /// Over the whole run, like the workers' total that it is compared with.
    useful_prefill_tokens: u64,
    refusal_latency: LatencyHistogram,
    admission_latency: LatencyHistogram,
    chunk_gap: LatencyHistogram,
    generator_lag: LatencyHistogram,
    upload_time: LatencyHistogram,
}

impl Recorder {
    /// With `is_audited`, the recorder keeps the id of each refused request, and the caller must
    /// fill in [`FleetObservations::prefilled_requests`].
    pub fn new(plan: RunPlan, faults: Vec<Fault>, is_audited: bool) -> Self {
        Self {
            scored_seconds: convert_to_seconds(&plan.get_scored_arrival_time()),
            checker: Checker::new(&faults, is_audited),
            fault_tracker: (!faults.is_empty()).then(|| FaultTracker::new(faults)),
            total: GroupStatistics::default(),
            whole_day: plan.peak_hour.is_some().then(GroupStatistics::default),
            flex: (plan
                .tenants
                .iter()
                .any(|tenant| tenant.service_tier.is_flex()))
            .then(FlexStatistics::default),
            by_class: BTreeMap::new(),
            by_length: Default::default(),
            by_tenant: plan
                .tenants
                .iter()
                .map(|_| GroupStatistics::default())
                .collect(),
            ssd_follow_ups: GroupStatistics::default(),
            by_deadline: Vec::new(),
            by_second: Vec::new(),
            by_period: PeriodRecorder::new(&plan),
            missed_targets: BTreeMap::new(),
            attempts: (plan.retry_policy.max_retries > 0).then(AttemptReport::default),
            demand: Demand::default(),
            prediction_errors: PredictionErrors::default(),
            reusable_tokens: 0,
            useful_prefill_tokens: 0,
            refusal_latency: LatencyHistogram::default(),
            admission_latency: LatencyHistogram::default(),
            chunk_gap: LatencyHistogram::default(),
            generator_lag: LatencyHistogram::default(),
            upload_time: LatencyHistogram::default(),
            plan,
        }
    }

    /// Adds each request once, in any order: when it has ended, or at the end of the run if it
    /// never did.
    pub fn add_record(&mut self, record: &RequestRecord) {
        self.checker.check_record(record);
        let missed_target = record.find_missed_target(&self.plan);
        let is_good = missed_target.is_none();
        if record.is_completed() {
            self.useful_prefill_tokens +=
                u64::from(record.prompt_tokens.saturating_sub(record.cached_tokens));
        }
        if let Some(periods) = &mut self.by_period {
            periods.add_record(record, missed_target, &self.plan);
        }
        if let Some(flex) = &mut self.flex {
            if is_good
                && record
                    .first_token_at
                    .is_some_and(|time| self.scored_seconds.contains(&time))
            {
                flex.add_served_record(record, &self.plan);
            }
            if self.plan.is_flex_tenant(record.tenant_index) {
                if self.scored_seconds.contains(&record.scheduled_at) {
                    flex.requests.add_record(record, is_good);
                    self.by_tenant[usize::from(record.tenant_index)].add_record(record, is_good);
                }
                return;
            }
        }
        if let Some(tracker) = &mut self.fault_tracker {
            tracker.add_record(record, is_good);
        }
        for retry in record.list_calls().skip(1) {
            if retry.get_start() < self.plan.scored_time.end.as_secs_f64() {
                self.get_second(retry.get_start()).sent_retries += 1;
            }
        }
        let timeline = self.get_second(record.scheduled_at);
        timeline.counts.add_record(record, is_good);
        if record.is_completed() {
            timeline.max_ttft = timeline.max_ttft.max(record.get_first_token_latency());
        }
        if let Some(statistics) = &mut self.whole_day
            && convert_to_seconds(&self.plan.scored_time).contains(&record.scheduled_at)
        {
            statistics.add_record(record, is_good);
        }
        if self.scored_seconds.contains(&record.scheduled_at) {
            self.add_scored_record(record, missed_target);
        }
    }

    fn get_second(&mut self, time: f64) -> &mut SecondReport {
        let second = time as usize;
        if self.by_second.len() <= second {
            self.by_second.resize(second + 1, SecondReport::default());
        }
        &mut self.by_second[second]
    }

    fn add_scored_record(&mut self, record: &RequestRecord, missed_target: Option<MissedTarget>) {
        let length_index =
            LENGTH_BUCKETS.partition_point(|&(_, bound)| bound <= record.prompt_tokens);
        let groups = [
            Some(&mut self.total),
            Some(self.by_class.entry(record.class).or_default()),
            self.by_length.get_mut(length_index),
            self.by_tenant.get_mut(usize::from(record.tenant_index)),
            (record.is_served_from_ssd
                && matches!(record.class, RequestClass::FollowUp | RequestClass::Return))
            .then_some(&mut self.ssd_follow_ups),
        ];
        for statistics in groups.into_iter().flatten() {
            statistics.add_record(record, missed_target.is_none());
        }
        if let Some(target) = missed_target {
            *self.missed_targets.entry(target).or_default() += 1;
        }
        deadlines::add_record(&mut self.by_deadline, record, &self.plan);
        self.demand.add_record(record, &self.plan.model);
        self.prediction_errors.add_record(record);
        self.reusable_tokens += u64::from(record.reusable_tokens);
        if record.is_completed() {
            self.chunk_gap.add_seconds(record.max_gap);
        }
        if let Some(attempts) = &mut self.attempts {
            attempts.add_record(record);
        }
        for call in record.list_calls() {
            if let Some(latency) = call.get_refusal_latency() {
                self.refusal_latency.add_seconds(latency);
            }
            if let Some(latency) = call
                .attempts
                .first()
                .and_then(|attempt| attempt.admitted_after)
            {
                self.admission_latency.add_seconds(latency);
            }
        }
        if let Some(attempt) = record.attempts.first() {
            self.generator_lag
                .add_seconds(attempt.started_at - record.scheduled_at);
            if let Some(sent_at) = attempt.sent_at {
                self.upload_time.add_seconds(sent_at - attempt.started_at);
            }
        }
    }

    pub fn create_report(self, observations: FleetObservations) -> Report {
        let counts = self.total.counts;
        let seconds = self.scored_seconds.end - self.scored_seconds.start;
        let ceiling = self
            .demand
            .compute_ceiling(&self.plan.hardware, self.plan.fleet);
        let good_input_tokens_per_second = counts.good_input_tokens as f64 / seconds;
        // The workers' totals cover the whole scored time.
        let whole_counts = self.whole_day.as_ref().map_or(counts, |day| day.counts);
        let prompt_bytes =
            whole_counts.completed_input_tokens * u64::from(self.plan.model.bytes_per_token);
        let divide_by_prompt_bytes = |count_bytes: fn(&FleetUsage) -> Option<u64>| {
            let byte_count = observations.usage.as_ref().and_then(count_bytes)?;
            (prompt_bytes > 0).then(|| byte_count as f64 / prompt_bytes as f64)
        };
        let class_names = self.by_class.keys().map(super::get_variant_name);
        let length_names = LENGTH_BUCKETS.iter().map(|(name, _)| (*name).to_owned());
        let tenant_names = self.plan.tenants.iter().map(|tenant| {
            let tier = if tenant.service_tier.is_flex() {
                ", flex"
            } else {
                ""
            };
            match tenant.priority {
                0 => format!("{}{tier}", tenant.name),
                priority => format!("{}, priority {priority}{tier}", tenant.name),
            }
        });
        let wear = (observations.usage.as_ref()).and_then(|usage| usage.drive_writes_per_day);
        Report {
            is_simulated: Some(false),
            failed_checks: Vec::new(),
            search: None,
            total: self.total.create_report(),
            flex: (self.flex.as_ref()).map(|flex| flex.create_report(&self.plan, seconds)),
            whole_day: self.whole_day.as_ref().map(GroupStatistics::create_report),
            offered_requests_per_second: counts.offered as f64 / seconds,
            good_requests_per_second: counts.good as f64 / seconds,
            good_input_tokens_per_second,
            ceiling,
            ceiling_share: good_input_tokens_per_second / ceiling.input_tokens_per_second.max(1.0),
            admitted_good_share: compute_share(counts.good, counts.admitted),
            reference_hit_ratio: counts.get_reference_hit_ratio(),
            unlimited_hit_ratio: compute_share(self.reusable_tokens, counts.offered_input_tokens),
            // A killed worker takes its last counts with it, and then the total may be too low.
            wasted_prefill_share: observations.usage.as_ref().and_then(|usage| {
                let wasted_tokens = usage
                    .prefill_tokens
                    .checked_sub(self.useful_prefill_tokens)?;
                Some(compute_share(wasted_tokens, usage.prefill_tokens))
            }),
            network_bytes_per_prompt_byte: divide_by_prompt_bytes(|usage| Some(usage.sent_bytes)),
            cross_domain_bytes_per_prompt_byte: divide_by_prompt_bytes(|usage| {
                usage.shared_links.cross_domain_bytes
            }),
            cross_zone_bytes_per_prompt_byte: divide_by_prompt_bytes(|usage| {
                usage.shared_links.cross_zone_bytes
            }),
            drive_writes_per_day: wear.map(|wear| wear.mean),
            drive_life_years: wear.and_then(|wear| project_drive_life_years(wear.max)),
            missed_targets: self.missed_targets,
            attempts: self.attempts,
            prediction: self.prediction_errors.create_report(),
            refusal_latency: self.refusal_latency.create_summary(),
            admission_latency: self.admission_latency.create_summary(),
            chunk_gap: self.chunk_gap.create_summary(),
            generator_lag: self.generator_lag.create_summary(),
            upload_time: self.upload_time.create_summary(),
            ttft_curve: self.total.ttft.create_curve(),
            by_class: create_group_reports(class_names, self.by_class.values()),
            by_length: create_group_reports(length_names, self.by_length.iter()),
            by_tenant: create_group_reports(tenant_names, self.by_tenant.iter()),
            ssd_follow_ups: self.ssd_follow_ups.create_report(),
            hot_prefix_copies: Vec::new(),
            figures: BTreeMap::new(),
            by_deadline: self.by_deadline,
            by_second: self.by_second,
            by_period: (self.by_period).map_or_else(Vec::new, PeriodRecorder::create_reports),
            check: self.checker.finish_check(
                &observations.prefilled_requests,
                observations.state.as_ref(),
            ),
            recovery: (self.fault_tracker).map(|tracker| {
                tracker.create_report(compute_share(counts.completed, counts.offered))
            }),
            usage: observations.usage,
            processes: observations.processes,
            plan: self.plan,
        }
    }
}

fn convert_to_seconds(time: &Range<Duration>) -> Range<f64> {
    time.start.as_secs_f64()..time.end.as_secs_f64()
}

fn create_group_reports<'a>(
    names: impl Iterator<Item = String>,
    groups: impl Iterator<Item = &'a GroupStatistics>,
) -> Vec<NamedGroup> {
    (names.zip(groups))
        .filter(|(_, statistics)| statistics.counts.offered > 0)
        .map(|(name, statistics)| NamedGroup {
            name,
            report: statistics.create_report(),
        })
        .collect()
}
