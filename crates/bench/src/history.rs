//! Client histories as JSONL: a header line, then one record for each request.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::jsonl::read_jsonl;
use crate::{Fault, FleetObservations, LoadJob, Recorder, Report, RequestRecord, RunPlan, Shard};

#[derive(Serialize, Deserialize)]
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
    read_jsonl(path, |fault: Fault| {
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

/// Returns the report of one run from the histories of its shards. `faults` are in Unix time,
/// and number the gateways in the order in which `paths` first name them.
pub fn check_histories(
    paths: &[PathBuf],
    mut faults: Vec<Fault>,
    observations: FleetObservations,
    is_audited: bool,
) -> anyhow::Result<Report> {
    let mut run: Option<(HistoryHeader, Recorder)> = None;
    let mut shards = Vec::new();
    let mut gateway_urls = Vec::new();
    for path in paths {
        // Maps this file's gateway indices to positions in `gateway_urls`.
        let mut gateway_indices: Vec<u16> = Vec::new();
        let mut expected_count = None;
        let mut record_count = 0;
        read_jsonl(path, |line: Box<serde_json::value::RawValue>| {
            if let (Some(_), Some((first, recorder))) = (expected_count, &mut run) {
                let mut record: RequestRecord = serde_json::from_str(line.get())?;
                let (time, end) = (
                    record.scheduled_at,
                    first.plan.scored_time.end.as_secs_f64(),
                );
                ensure!(
                    (0.0..=end).contains(&time),
                    "scheduled_at is {time}, but the run ends at {end}"
                );
                for attempt in &mut record.attempts {
                    let (index, count) = (attempt.gateway_index, gateway_indices.len());
                    attempt.gateway_index =
                        *gateway_indices.get(usize::from(index)).with_context(|| {
                            format!("gateway_index is {index}, but the header has {count} URLs")
                        })?;
                }
                recorder.add_record(&record);
                record_count += 1;
                return Ok(());
            }
            let header: HistoryHeader = serde_json::from_str(line.get())?;
            expected_count = Some(header.request_count);
            shards.push(header.shard);
            for url in &header.gateway_urls {
                let position = gateway_urls.iter().position(|known_url| known_url == url);
                gateway_indices.push(position.unwrap_or(gateway_urls.len()).try_into()?);
                if position.is_none() {
                    gateway_urls.push(url.clone());
                }
            }
            if let Some((first, _)) = &run {
                ensure!(
                    (&header.plan, header.started_at, header.shard.count)
                        == (&first.plan, first.started_at, first.shard.count),
                    "the workload, start time or shard count differ from the first file's"
                );
                return Ok(());
            }
            for fault in &mut faults {
                fault.start -= header.started_at;
                fault.end -= header.started_at;
            }
            let recorder =
                Recorder::new(header.plan.clone(), std::mem::take(&mut faults), is_audited);
            run = Some((header, recorder));
            Ok(())
        })?;
        let expected_count =
            expected_count.with_context(|| format!("{} is empty", path.display()))?;
        ensure!(
            record_count == expected_count,
            "{} has {record_count} of {expected_count} requests",
            path.display()
        );
    }
    let Some((first, recorder)) = run else {
        bail!("no history file")
    };
    for index in 0..first.shard.count {
        let file_count = shards.iter().filter(|shard| shard.index == index).count();
        ensure!(
            file_count == 1,
            "{file_count} files hold shard {index}/{}, but exactly one must",
            first.shard.count
        );
    }
    Ok(recorder.create_report(observations))
}
