//! The file in which a scheduler keeps its workers and gateways, so that its page lists the absent ones after a restart.
//!
//! Only the display depends on it, so it is not synced, and no error stops the scheduler.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::sleep;

use super::inspector::{ErrorResponse, Inspector};
use crate::telemetry::NodeRecord;

const FILE_NAME: &str = "nodes.json";
const TEMPORARY_FILE_NAME: &str = "nodes.json.tmp";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn read_records(directory: &Path) -> Vec<NodeRecord> {
    let path = directory.join(FILE_NAME);
    std::fs::read(&path)
        .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
        .unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {}, so the status omits the nodes that are absent", path.display());
            }
            Vec::new()
        })
}

fn write_records(directory: &Path, records: &[NodeRecord]) -> io::Result<()> {
    let path = directory.join(TEMPORARY_FILE_NAME);
    // On a full volume, a partial file would take space from the deletion log.
    std::fs::write(&path, serde_json::to_vec(records)?)
        .inspect_err(|_| _ = std::fs::remove_file(&path))?;
    std::fs::rename(path, directory.join(FILE_NAME))
}

/// Runs until the decision loop ends. `saved_records` are those in the file.
pub(super) async fn save_changes(
    inspector: Inspector,
    directory: PathBuf,
    mut saved_records: Vec<NodeRecord>,
) -> Result<(), ErrorResponse> {
    loop {
        sleep(SAVE_INTERVAL).await;
        let records = inspector.access_scheduler(|scheduler, now| scheduler.list_node_records(now));
        let Some(records) = records.await?.filter(|records| *records != saved_records) else {
            continue;
        };
        let directory = directory.clone();
        let write = move || write_records(&directory, &records).map(|()| records);
        let result = tokio::task::spawn_blocking(write).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(records) => saved_records = records,
            Err(error) => tracing::debug!(%error, "cannot write {FILE_NAME}"),
        }
    }
}
