//! Client histories as JSONL: a header line, then one record for each request.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::jsonl::{parse_row, read_jsonl, read_lines};
use crate::{Fault, FleetObservations, LoadJob, Recorder, Report, RequestRecord, RunPlan, Shard};

#[derive(Clone, Serialize, Deserialize)]
struct HistoryHeader {
    /// Time 0 of the records, in seconds since the Unix epoch.
    started_at: f64,
    shard: Shard,
    request_count: u64,
    gateway_urls: Vec<String>,
    plan: RunPlan,
}

pub struct HistoryWriter {
    path: PathBuf,
    file: BufWriter<File>,
    /// Kept for `finish_history`, so that a full disk does not end the run.
    result: std::io::Result<()>,
}

impl HistoryWriter {
    pub fn create(path: &Path, job: &LoadJob) -> anyhow::Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = Self {
            path: path.to_owned(),
            file: BufWriter::new(file),
            result: Ok(()),
        };
        writer.write_line(&HistoryHeader {
            started_at: job.started_at.duration_since(UNIX_EPOCH)?.as_secs_f64(),
            shard: job.shard,
            request_count: job.request_count,
            gateway_urls: job.client.gateway_urls.clone(),
            plan: job.plan.clone(),
        });
        Ok(writer)
    }

    fn write_line(&mut self, value: &impl Serialize) {
        if self.result.is_ok() {
            let result = serde_json::to_writer(&mut self.file, value);
            self.result = result
                .map_err(Into::into)
                .and_then(|()| self.file.write_all(b"\n"));
        }
    }

    pub fn write_record(&mut self, record: &RequestRecord) {
        self.write_line(record);
    }

    /// Returns the first write error.
    pub fn finish_history(mut self) -> anyhow::Result<()> {
        (self.result.and_then(|()| self.file.flush()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Reads a JSONL file of [`Fault`]s whose times are seconds since the Unix epoch.
pub fn read_faults(path: &Path) -> anyhow::Result<Vec<Fault>> {
    let mut faults = Vec::new();
    read_jsonl(path, |fault: Fault, _| {
        let Fault { start, end, .. } = fault;
        ensure!(
            start >= 1e9,
            "start is {start}, but must be seconds since the Unix epoch"
        );
        ensure!(
            start <= end,
            "end is {end}, but must not be before start, {start}"
        );
        faults.push(fault);
        Ok(())
    })?;
    Ok(faults)
}

/// The run that the history files read so far describe.
struct MergedRun {
    first_header: HistoryHeader,
    recorder: Recorder,
    shards: Vec<Shard>,
    gateway_urls: Vec<String>,
}

/// What one file's header says about its records.
struct HistoryFile {
    /// Maps the file's gateway indices to indices in [`MergedRun::gateway_urls`].
    gateway_indices: Vec<u16>,
    expected_count: u64,
    record_count: u64,
}

impl MergedRun {
    fn new(first_header: HistoryHeader, mut faults: Vec<Fault>, is_audited: bool) -> Self {
        for fault in &mut faults {
            fault.start -= first_header.started_at;
            fault.end -= first_header.started_at;
        }
        Self {
            recorder: Recorder::new(first_header.plan.clone(), faults, is_audited),
            first_header,
            shards: Vec::new(),
            gateway_urls: Vec::new(),
        }
    }

    fn add_header(&mut self, header: &HistoryHeader) -> anyhow::Result<HistoryFile> {
        let first = &self.first_header;
        ensure!(
            (&header.plan, header.started_at, header.shard.count)
                == (&first.plan, first.started_at, first.shard.count),
            "the workload, start time or shard count differ from the first file's"
        );
        self.shards.push(header.shard);
        let mut gateway_indices = Vec::new();
        for url in &header.gateway_urls {
            let index = (self.gateway_urls.iter()).position(|known_url| known_url == url);
            gateway_indices.push(index.unwrap_or(self.gateway_urls.len()).try_into()?);
            if index.is_none() {
                self.gateway_urls.push(url.clone());
            }
        }
        Ok(HistoryFile {
            gateway_indices,
            expected_count: header.request_count,
            record_count: 0,
        })
    }

    fn add_record(
        &mut self,
        file: &mut HistoryFile,
        mut record: RequestRecord,
    ) -> anyhow::Result<()> {
        let (time, end) = (
            record.scheduled_at,
            self.first_header.plan.scored_time.end.as_secs_f64(),
        );
        ensure!(
            (0.0..=end).contains(&time),
            "scheduled_at is {time}, but the run ends at {end}"
        );
        for attempt in &mut record.attempts {
            let (index, count) = (attempt.gateway_index, file.gateway_indices.len());
            attempt.gateway_index =
                *(file.gateway_indices.get(usize::from(index))).with_context(|| {
                    format!("gateway_index is {index}, but the header has {count} URLs")
                })?;
        }
        self.recorder.add_record(&record);
        file.record_count += 1;
        Ok(())
    }

    fn check_shards(&self) -> anyhow::Result<()> {
        let count = self.first_header.shard.count;
        for index in 0..count {
            let file_count = (self.shards.iter())
                .filter(|shard| shard.index == index)
                .count();
            ensure!(
                file_count == 1,
                "{file_count} files hold shard {index}/{count}, but exactly one must"
            );
        }
        Ok(())
    }
}

/// Returns the report of one run from the histories of its shards. `faults` are in Unix time,
/// and number the gateways in the order in which `paths` first name them.
pub fn check_histories(
    paths: &[PathBuf],
    mut faults: Vec<Fault>,
    observations: FleetObservations,
    is_audited: bool,
) -> anyhow::Result<Report> {
    let mut run: Option<MergedRun> = None;
    let (mut completed_count, mut has_audited_request) = (0, false);
    for path in paths {
        let mut file = None;
        read_lines(path, |line, _| {
            if let (Some(run), Some(file)) = (&mut run, &mut file) {
                let record: RequestRecord = parse_row(line)?;
                completed_count += u64::from(record.is_completed());
                has_audited_request |= (record.attempts.iter())
                    .filter_map(|attempt| attempt.request_id)
                    .any(|id| observations.prefilled_requests.contains(&id));
                return run.add_record(file, record);
            }
            let header: HistoryHeader = parse_row(line)?;
            let start_run =
                || MergedRun::new(header.clone(), std::mem::take(&mut faults), is_audited);
            file = Some(run.get_or_insert_with(start_run).add_header(&header)?);
            Ok(())
        })?;
        let file = file.with_context(|| format!("{} is empty", path.display()))?;
        ensure!(
            file.record_count == file.expected_count,
            "{} has {} of {} requests",
            path.display(),
            file.record_count,
            file.expected_count
        );
    }
    let run = run.context("no history file")?;
    run.check_shards()?;
    // Request ids are unique across runs, so another run's logs would pass the audit.
    ensure!(
        !is_audited || has_audited_request || completed_count == 0,
        "the files of --audit-logs list none of this run's {completed_count} completed requests"
    );
    Ok(run.recorder.create_report(observations))
}
