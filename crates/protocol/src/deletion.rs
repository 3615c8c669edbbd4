//! How the deletion log travels. Schedulers relay it between gateways and workers, and only
//! workers save it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DeletionLog, LogRecord, LogSegment, LogVersion};

/// The most records in one message, which then has about 1 MB.
const MAX_BATCH_RECORDS: usize = 1 << 15;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeletionMessage {
    /// To a scheduler, on connecting and after a change.
    State(LogState),
    /// In either direction.
    Records(LogBatch),
    /// From a scheduler that lacks records, with the version that it has.
    RecordRequest(LogVersion),
    /// From a gateway that waits for confirmations, with its issuer.
    ConfirmationRequest(u64),
    Confirmations(Vec<Confirmation>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogState {
    pub version: LogVersion,
    /// The records whose covered blocks have left this worker and its disk.
    pub confirmed_version: LogVersion,
    /// The worker has erased all of its blocks and takes no others.
    pub is_decommissioned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogBatch {
    pub segments: Vec<LogSegment>,
    /// The receiver now has every record of the sender.
    pub is_complete: bool,
}

impl LogBatch {
    /// Returns the next records of `log` for a peer that has `version`.
    pub fn new(log: &DeletionLog, version: &LogVersion) -> Self {
        let mut batch = Self {
            segments: log.list_segments_after(version, MAX_BATCH_RECORDS),
            is_complete: false,
        };
        batch.is_complete = batch.count_records() < MAX_BATCH_RECORDS;
        batch
    }

    pub fn count_records(&self) -> usize {
        (self.segments.iter().map(|segment| segment.records.len())).sum()
    }
}

/// A connected worker, and how many of the asking gateway's records it has confirmed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Confirmation {
    pub worker_name: Arc<str>,
    pub record_count: u32,
}

/// The workers that have ever joined, from the roster records of a log.
#[derive(Clone, Debug, Default)]
pub struct Roster(BTreeMap<Arc<str>, u32>);

impl Roster {
    pub fn apply_records(&mut self, records: &[LogRecord]) {
        for record in records {
            if let LogRecord::Roster(change) = record {
                let generation = self.0.entry(change.worker_name.clone()).or_default();
                *generation = change.generation.max(*generation);
            }
        }
    }

    /// Returns the workers that are not decommissioned.
    pub fn list_members(&self) -> impl Iterator<Item = &Arc<str>> {
        (self.0.keys()).filter(|name| self.is_member(name) == Some(true))
    }

    /// Returns `None` for a worker that has never joined.
    pub fn is_member(&self, worker_name: &str) -> Option<bool> {
        (self.0.get(worker_name)).map(|generation| generation.is_multiple_of(2))
    }

    /// Returns the generation of the record that makes `is_member` true of the worker, unless it is.
    pub fn get_next_generation(&self, worker_name: &str, is_member: bool) -> Option<u32> {
        (self.is_member(worker_name) != Some(is_member)).then(|| match self.0.get(worker_name) {
            Some(generation) => generation.saturating_add(1),
            None => u32::from(!is_member),
        })
    }
}
