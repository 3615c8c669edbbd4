//! The files that hold a data directory's identity and the deletions that were applied to it.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use kvfleet_protocol::{ClusterId, DirectoryStart, LogBounds, LogVersion};
use serde::{Deserialize, Serialize};

use super::file::{LogFile, LogMetadata, LogWrite, SavedLog, decode_log};
use super::released::{RELEASED_LOG_FILE_NAME, ReleasedLog};
use crate::regular_file::read_regular_file;

const FILE_NAME: &str = "kvfleet-v3.deletions";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogIdentity {
    pub cluster: Option<ClusterId>,
    /// The names and generations that release 0.2.0 saved, until a cluster has adopted them.
    pub released_roster: Vec<(Arc<str>, u32)>,
    /// The directory is from that release, and no cluster has adopted it.
    #[serde(default)]
    pub is_converted: bool,
    /// [`kvfleet_protocol::FollowerState::roster_version`].
    #[serde(default)]
    pub roster_version: LogVersion,
    /// The slot records with lower sequence numbers are from release 0.3.0 or earlier. `None` if
    /// such a release saved this log last.
    #[serde(default)]
    pub first_sequence_number: Option<u64>,
    /// The oldest first, and the running process last. See `disk::starts`.
    #[serde(default)]
    pub starts: Vec<DirectoryStart>,
    /// The directory was erased in order to leave the roster, and has not been verified since.
    #[serde(default)]
    pub is_decommissioned: bool,
}

impl LogMetadata for LogIdentity {
    fn apply_change(&mut self, change: &Self) -> bool {
        let previous = std::mem::replace(self, change.clone());
        previous.cluster.is_none() || previous.cluster == change.cluster
    }
}

/// Reads a worker's identity without locking or changing `directory`.
pub fn read_log_identity(directory: &Path) -> io::Result<LogIdentity> {
    Ok(decode_log(&fs::read(directory.join(FILE_NAME))?)?
        .0
        .metadata)
}

/// Opens the log, and converts that of release 0.2.0.
pub(crate) fn open_worker_log(
    directory: &Path,
) -> io::Result<(LogFile<LogIdentity>, SavedLog<LogIdentity>)> {
    let (mut file, mut saved) = LogFile::<LogIdentity>::open(directory.join(FILE_NAME))?;
    let released_path = directory.join(RELEASED_LOG_FILE_NAME);
    if released_path.try_exists()? {
        let released = ReleasedLog::decode(&read_regular_file(&released_path)?);
        let identity = LogIdentity {
            released_roster: released.generations_by_name.into_iter().collect(),
            is_converted: true,
            ..LogIdentity::default()
        };
        let write = LogWrite::new(&released.log, &LogBounds::default(), identity);
        file.append(&write)?;
        saved.apply_write(&write);
        fs::remove_file(released_path)?;
    }
    Ok((file, saved))
}
