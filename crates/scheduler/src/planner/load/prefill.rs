//! A prefill worker's queue: the last report, extrapolated, and the bookings made since.

use kvfleet_protocol::{AttemptId, AttemptUpdate, TenantId, WorkerReport};

use super::UNCLAIMED_TIMEOUT_SECONDS;
use super::speed::PrefillSpeed;
use crate::prefetch::{prefetch_value, prefetch_vector};

#[derive(Clone, Copy, Debug)]
pub struct PrefillJob {
    pub attempt: AttemptId,
    /// The request's tenant and priority, unless only a report has shown it.
    pub rank: Option<(TenantId, i64)>,
    pub compute_seconds: f64,
    /// The context at the job's last token.
    pub end_tokens: f64,
    /// The worker serves the earliest due time first.
    pub due_time: f64,
    /// When the plan expects the worker to hold its blocks. An earlier finish gains nothing.
    pub ready_time: f64,
    /// New requests may delay the finish up to this time.
    pub promised_time: f64,
    /// A new request that would otherwise be refused may delay it by this much more.
    pub preemptible_slack_seconds: f64,
    /// A later finish misses the time-to-first-token target.
    pub latest_finish_time: f64,
    /// The request's predicted time to first token.
    pub latency_seconds: f64,
    pub finish_time: f64,
}

#[derive(Clone, Debug)]
pub struct PrefillQueue {
    pub speed: PrefillSpeed,
    /// In service order. Leading jobs may have finished.
    jobs: Vec<PrefillJob>,
    /// Jobs that no report has listed yet, with the time of their booking.
    unreported_jobs: Vec<(PrefillJob, f64)>,
}

impl PrefillQueue {
    pub fn new(speed: PrefillSpeed) -> Self {
        Self {
            speed,
            jobs: Vec::new(),
            unreported_jobs: Vec::new(),
        }
    }

    /// Starts loading what a prediction reads.
    pub fn prefetch_jobs(&self) {
        prefetch_value(&self.jobs[..]);
    }

    /// Starts loading what a report or a booking changes.
    pub fn prefetch_arrays(&self) {
        prefetch_vector(&self.jobs);
        prefetch_vector(&self.unreported_jobs);
    }

    pub fn get_free_time(&self, now: f64) -> f64 {
        self.jobs.last().map_or(now, |job| job.finish_time.max(now))
    }

    pub fn get_unfinished_jobs(&self, now: f64) -> &[PrefillJob] {
        &self.jobs[self.jobs.partition_point(|job| job.finish_time <= now)..]
    }

    /// Adds `job`, which starts at `now` at the earliest, and sets its finish time, unless a report has already listed its attempt.
    pub fn book_job(&mut self, now: f64, job: PrefillJob) {
        if self.jobs.iter().all(|queued| queued.attempt != job.attempt) {
            self.unreported_jobs.push((job, now));
            insert_job(&mut self.jobs, now, job);
        }
    }

    pub fn has_job(&self, attempt: AttemptId) -> bool {
        self.jobs.iter().any(|job| job.attempt == attempt)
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
            let due_time = report_time + queued.due_after.as_secs_f64();
            let job = old_job.unwrap_or(PrefillJob {
                attempt: queued.attempt,
                rank: None,
                compute_seconds: 0.0,
                end_tokens: 0.0,
                due_time,
                ready_time: report_time,
                promised_time: due_time,
                preemptible_slack_seconds: 0.0,
                latest_finish_time: f64::INFINITY,
                latency_seconds: 0.0,
                finish_time,
            });
            let tokens = f64::from(queued.remaining_tokens);
            let compute_seconds = self.speed.predict_seconds(tokens, job.end_tokens);
            finish_time += compute_seconds;
            self.jobs.push(PrefillJob {
                compute_seconds,
                finish_time,
                ..job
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
