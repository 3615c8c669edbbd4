//! The figures of each quarter of an hour of `daily`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::statistics::{GroupReport, GroupStatistics};
use crate::{MissedTarget, RequestRecord, RunPlan};

const PERIODS_PER_DAY: f64 = 96.0;

/// The requests that were scheduled in one period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeriodReport {
    pub start: f64,
    pub end: f64,
    /// This and `missed_targets` exclude flex requests.
    pub requests: GroupReport,
    pub missed_targets: BTreeMap<MissedTarget, u64>,
    pub flex: GroupReport,
}

#[derive(Default)]
struct PeriodStatistics {
    requests: GroupStatistics,
    missed_targets: BTreeMap<MissedTarget, u64>,
    flex: GroupStatistics,
}

pub(super) struct PeriodRecorder {
    period_seconds: f64,
    periods: Vec<PeriodStatistics>,
}

impl PeriodRecorder {
    /// Returns `None` unless the workload is `daily`.
    pub fn new(plan: &RunPlan) -> Option<Self> {
        plan.day.map(|day| Self {
            period_seconds: day.as_secs_f64() / PERIODS_PER_DAY,
            periods: Vec::new(),
        })
    }

    pub fn add_record(
        &mut self,
        record: &RequestRecord,
        missed_target: Option<MissedTarget>,
        plan: &RunPlan,
    ) {
        let index = (record.scheduled_at / self.period_seconds) as usize;
        let period_count = self.periods.len().max(index + 1);
        self.periods.resize_with(period_count, Default::default);
        let period = &mut self.periods[index];
        if plan.is_flex_tenant(record.tenant_index) {
            return period.flex.add_record(record, missed_target.is_none());
        }
        period.requests.add_record(record, missed_target.is_none());
        if let Some(target) = missed_target {
            *period.missed_targets.entry(target).or_default() += 1;
        }
    }

    pub fn create_reports(self) -> Vec<PeriodReport> {
        let create_report = |(period, index): (PeriodStatistics, u32)| PeriodReport {
            start: f64::from(index) * self.period_seconds,
            end: f64::from(index + 1) * self.period_seconds,
            requests: period.requests.create_report(),
            missed_targets: period.missed_targets,
            flex: period.flex.create_report(),
        };
        self.periods
            .into_iter()
            .zip(0..)
            .map(create_report)
            .collect()
    }
}
