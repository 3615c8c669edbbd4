//! A scheduler's data directory.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use kvfleet_protocol::{LogBounds, LogVersion, SchedulerNames};
use kvfleet_store::{DiskError, LogFile, LogWrite, SavedLog, lock_directory};

use super::file_times::{is_read_and_renamed, is_unmodified_copy};
use super::marker::Marker;
use super::storage::{SchedulerMetadata, compute_loss_key};

const FILE_NAME: &str = "kvfleet-v3.log";

pub struct LogDirectory {
    path: PathBuf,
    file: LogFile<SchedulerMetadata>,
    /// `None` from a restore until the first write, which saves that the disk was lost.
    marker: Option<Marker>,
    changes: SavedChanges,
    _lock: File,
}

/// The deletions and joins in the file, which a restore can lose.
struct SavedChanges {
    bounds: LogBounds,
    roster_version: LogVersion,
}

impl SavedChanges {
    fn count_changes(&self) -> u64 {
        (self.bounds.end.count_records()).saturating_add(self.roster_version.count_records())
    }
}

impl LogDirectory {
    /// Creates and locks `directory`, and returns the log in it.
    pub fn open(directory: &Path) -> Result<(Self, SavedLog<SchedulerMetadata>), DiskError> {
        let _lock = lock_directory(directory)?;
        let open_files = || {
            check_file_times(directory)?;
            let (file, mut saved) = LogFile::<SchedulerMetadata>::open(directory.join(FILE_NAME))?;
            let changes = SavedChanges {
                bounds: saved.log.get_bounds().clone(),
                roster_version: saved.metadata.state.roster_version.clone(),
            };
            let marker = check_marker(directory, &mut saved, changes.count_changes())?;
            Ok((
                Self {
                    path: directory.to_owned(),
                    file,
                    marker,
                    changes,
                    _lock,
                },
                saved,
            ))
        };
        open_files().map_err(|source| DiskError::from_io(directory, source))
    }

    pub fn save_write(&mut self, write: &LogWrite<SchedulerMetadata>) -> io::Result<()> {
        let mut write = Cow::Borrowed(write);
        let restore_id = self.marker.is_none().then(rand::random);
        // A merged log may have another directory's id.
        if write.get_metadata().restore_id != restore_id {
            write.to_mut().get_metadata_mut().restore_id = restore_id;
        }
        self.file.append(&write)?;
        self.changes.bounds.advance(write.get_segments());
        (self.changes.roster_version).merge(&write.get_metadata().state.roster_version);
        let change_count = self.changes.count_changes();
        match &mut self.marker {
            Some(marker) => marker.raise_change_count(change_count)?,
            None => self.marker = Some(Marker::create(&self.path, change_count, restore_id)?),
        }
        Ok(())
    }
}

/// Invalidates the marker if the log's times reveal a restore, because opening the log resets them.
fn check_file_times(directory: &Path) -> io::Result<()> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists()? {
        return Ok(());
    }
    let log = path.symlink_metadata()?;
    // Release 0.3.0 wrote no marker.
    if Marker::list_markers(directory, None)?.is_empty() && is_unmodified_copy(&log)?
        || is_read_and_renamed(directory, &log)?
    {
        Marker::invalidate_directory(directory)?;
    }
    Ok(())
}

/// Returns a valid marker. If the directory was copied or restored, records that in `saved` instead,
/// and writes nothing, because the volume may be full.
fn check_marker(
    directory: &Path,
    saved: &mut SavedLog<SchedulerMetadata>,
    change_count: u64,
) -> io::Result<Option<Marker>> {
    let mut markers = Marker::list_markers(directory, saved.metadata.restore_id)?;
    if markers.len() == 1 && markers[0].is_valid(change_count)? {
        return Ok(markers.pop());
    }
    if !markers.is_empty() || saved.metadata.has_lost_disk.is_some() {
        tracing::warn!(
            ?directory,
            "the deletion log was copied, restored or damaged"
        );
        saved.metadata.has_lost_disk = Some(true);
        return Ok(None);
    }
    Marker::create(directory, change_count, saved.metadata.restore_id).map(Some)
}

/// Makes `names` the members of the log of a stopped cluster, if it has other members or a `removed`
/// directory has a log. Each directory has its scheduler's name. Every `kept` one gets the union of
/// all logs, and only then are the `removed` logs deleted.
///
/// Copied logs count as intact if their roster has all `worker_names`, the workers with a directory.
pub fn merge_log_directories(
    kept: &[PathBuf],
    removed: &[PathBuf],
    names: SchedulerNames,
    worker_names: &[String],
) -> Result<(), DiskError> {
    let has_file = |path: &&PathBuf| path.join(FILE_NAME).exists();
    let removed = Vec::from_iter(removed.iter().filter(has_file));
    let mut merged = SavedLog::<SchedulerMetadata>::default();
    let (mut log_paths, mut copied_paths) = (Vec::new(), Vec::new());
    for path in removed.iter().copied().chain(kept.iter().filter(has_file)) {
        let (_, saved) = LogDirectory::open(path)?;
        let paths = match saved.metadata.has_lost_disk {
            Some(true) => &mut copied_paths,
            _ => &mut log_paths,
        };
        paths.extend(saved.metadata.has_cluster().then_some(path));
        merged.apply_write(&saved.into_write());
    }
    merged.metadata.has_lost_disk = Some(false);
    let roster = &merged.metadata.state.roster;
    let is_on_roster =
        |name: &String| (roster.values()).any(|entry| entry.is_member() && *entry.name == *name);
    if worker_names.iter().all(is_on_roster) {
        save_log_copies(copied_paths.iter().copied(), &merged)?;
        log_paths.append(&mut copied_paths);
    }
    let state = &mut merged.metadata.state;
    if removed.is_empty() && (state.memberships.iter()).all(|entry| entry.names.is_subset(&names)) {
        return Ok(());
    }
    if let Some(first) = state.memberships.first() {
        let lost_names = (first.names.iter())
            .filter(|&name| !log_paths.iter().any(|path| path.ends_with(&**name)));
        if 2 * lost_names.count() > first.names.len() {
            state
                .losses
                .insert(compute_loss_key((&state.origins, first.generation)), false);
        }
        state.memberships = [state.create_membership(names)].into();
    }
    save_log_copies(kept, &merged)?;
    removed.into_iter().try_for_each(|path| {
        std::fs::remove_file(path.join(FILE_NAME))
            .map_err(|source| DiskError::from_io(path, source))
    })
}

fn save_log_copies<'a>(
    directories: impl IntoIterator<Item = &'a PathBuf>,
    log: &SavedLog<SchedulerMetadata>,
) -> Result<(), DiskError> {
    directories.into_iter().try_for_each(|path| {
        (LogDirectory::open(path)?
            .0
            .save_write(&log.clone().into_write()))
        .map_err(|source| DiskError::from_io(path, source))
    })
}
