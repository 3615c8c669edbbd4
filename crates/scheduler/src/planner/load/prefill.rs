//! A prefill worker's queue: the last report, extrapolated, and the bookings made since.

use kvfleet_protocol::{AttemptId, AttemptUpdate, WorkerReport};

use super::UNCLAIMED_TIMEOUT_SECONDS;
use super::speed::Slowdown;

#[derive(Clone, Copy, Debug)]
pub struct PrefillJob {
    pub attempt: AttemptId,
    pub compute_seconds: f64,
    /// The worker serves the earliest due time first.
    pub due_time: f64,
    /// A later finish misses the time-to-first-token target.
    pub latest_finish_time: f64,
    pub finish_time: f64,
}

#[derive(Clone, Debug, Default)]
pub struct PrefillQueue {
    nominal_seconds_per_token: f64,
    slowdown: Slowdown,
    /// In service order. Leading jobs may have finished.
    jobs: Vec<PrefillJob>,
    /// Jobs that no report has listed yet, with the time of their booking.
    unreported_jobs: Vec<(PrefillJob, f64)>,
}

impl PrefillQueue {
    pub fn new(tokens_per_second: f64) -> Self {
        Self {
            nominal_seconds_per_token: 1.0 / tokens_per_second,
            ..Self::default()
        }
    }

    pub fn get_seconds_per_token(&self) -> f64 {
        self.nominal_seconds_per_token * self.slowdown.get_factor()
    }

    pub fn get_free_time(&self, now: f64) -> f64 {
        self.jobs.last().map_or(now, |job| job.finish_time.max(now))
    }

    pub fn get_unfinished_jobs(&self, now: f64) -> &[PrefillJob] {
        let unfinished = self
            .jobs
            .iter()
            .rev()
            .take_while(|job| job.finish_time > now);
        &self.jobs[self.jobs.len() - unfinished.count()..]
    }

    /// Adds `job` and sets its finish time, unless a report has already listed its attempt.
    pub fn book_job(&mut self, now: f64, job: PrefillJob) {
        if self.jobs.iter().all(|queued| queued.attempt != job.attempt) {
            self.unreported_jobs.push((job, now));
            insert_job(&mut self.jobs, now, job);
        }
    }

    pub fn cancel_job(&mut self, now: f64, attempt: AttemptId) {
        self.unreported_jobs
            .retain(|(job, _)| job.attempt != attempt);
        if let Some(position) = self.jobs.iter().position(|job| job.attempt == attempt) {
            let job = self.jobs.remove(position);
            let remaining_seconds = (job.finish_time - now).clamp(0.0, job.compute_seconds);
            for later in &mut self.jobs[position..] {
                later.finish_time -= remaining_seconds;
            }
        }
    }

    pub fn record_work(&mut self, busy_seconds: f64, charged_tokens: u64) {
        let nominal_seconds = charged_tokens as f64 * self.nominal_seconds_per_token;
        self.slowdown.record_work(busy_seconds, nominal_seconds);
    }

    /// Replaces the queue by the reported one, and replays the bookings that it does not include.
    pub fn reconcile_report(&mut self, report_time: f64, report: &WorkerReport) {
        let queue = &report.load.prefill_queue;
        self.unreported_jobs.retain(|(job, booking_time)| {
            let is_claimed = queue.iter().any(|queued| queued.attempt == job.attempt)
                || report.updates.iter().any(|update| {
                    matches!(update, AttemptUpdate::Reserved { attempt, .. } if *attempt == job.attempt)
                });
            !is_claimed && report_time - booking_time < UNCLAIMED_TIMEOUT_SECONDS
        });

        let seconds_per_token = self.get_seconds_per_token();
        let old_job_count = self.jobs.len();
        let mut finish_time = report_time;
        // Both lists have nearly the same order, so each search starts after the last match.
        let mut search_start = 0;
        for queued in queue {
            let mut positions = (search_start..old_job_count).chain(0..search_start);
            let old_position =
                positions.find(|&position| self.jobs[position].attempt == queued.attempt);
            search_start = old_position.unwrap_or(search_start);
            let old_job = old_position.map(|position| self.jobs[position]);
            let compute_seconds = f64::from(queued.remaining_tokens) * seconds_per_token;
            finish_time += compute_seconds;
            self.jobs.push(PrefillJob {
                attempt: queued.attempt,
                compute_seconds,
                due_time: old_job.map_or(report_time + queued.due_after.as_secs_f64(), |job| {
                    job.due_time
                }),
                latest_finish_time: old_job.map_or(f64::INFINITY, |job| job.latest_finish_time),
                finish_time,
            });
        }
        self.jobs.drain(..old_job_count);
        for &(job, booking_time) in &self.unreported_jobs {
            insert_job(&mut self.jobs, booking_time.max(report_time), job);
        }
    }
}

/// Inserts `job`, which arrives at `time` and preempts the jobs that are due later.
fn insert_job(jobs: &mut Vec<PrefillJob>, time: f64, mut job: PrefillJob) {
    let preempted = jobs
        .iter()
        .rev()
        .take_while(|queued| queued.finish_time > time && queued.due_time > job.due_time);
    let position = jobs.len() - preempted.count();
    let start_time = jobs[..position]
        .last()
        .map_or(time, |previous| previous.finish_time.max(time));
    job.finish_time = start_time + job.compute_seconds;
    for later in &mut jobs[position..] {
        later.finish_time += job.compute_seconds;
    }
    jobs.insert(position, job);
}
