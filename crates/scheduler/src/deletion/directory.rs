//! A scheduler's data directory.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use kvfleet_protocol::SchedulerNames;
use kvfleet_store::{DiskError, LogFile, LogWrite, SavedLog, lock_directory};

use super::marker::Marker;
use super::storage::{SchedulerMetadata, compute_loss_key};

const FILE_NAME: &str = "kvfleet-v3.log";

pub struct LogDirectory {
    file: LogFile<SchedulerMetadata>,
    marker: Marker,
    _lock: File,
}

impl LogDirectory {
    /// Creates and locks `directory`, and returns the log in it.
    pub fn open(directory: &Path) -> Result<(Self, SavedLog<SchedulerMetadata>), DiskError> {
        let _lock = lock_directory(directory)?;
        let open_files = || {
            let (mut file, mut saved) = LogFile::open(directory.join(FILE_NAME))?;
            let marker = check_marker(directory, &mut file, &mut saved)?;
            Ok((
                Self {
                    file,
                    marker,
                    _lock,
                },
                saved,
            ))
        };
        open_files().map_err(|source| DiskError::from_io(directory, source))
    }

    pub fn save_write(&mut self, write: &LogWrite<SchedulerMetadata>) -> io::Result<()> {
        self.file.append(write)?;
        self.marker
            .raise_join_count(count_joins(write.get_metadata()))
    }
}

fn count_joins(metadata: &SchedulerMetadata) -> u64 {
    metadata.state.roster_version.count_records()
}

/// Returns a valid marker. If the directory was copied or restored, saves that in the log first.
fn check_marker(
    directory: &Path,
    file: &mut LogFile<SchedulerMetadata>,
    saved: &mut SavedLog<SchedulerMetadata>,
) -> io::Result<Marker> {
    let (mut markers, join_count) = (
        Marker::list_markers(directory)?,
        count_joins(&saved.metadata),
    );
    if markers.len() == 1 && markers[0].is_valid(join_count)? {
        return Ok(markers.remove(0));
    }
    if !markers.is_empty() || saved.metadata.has_lost_disk.is_some() {
        tracing::warn!(
            ?directory,
            "the deletion log was copied, restored or damaged"
        );
        saved.metadata.has_lost_disk = Some(true);
        file.append(&LogWrite::new(
            &saved.log,
            saved.log.get_bounds(),
            saved.metadata.clone(),
        ))?;
    }
    Marker::create(directory, join_count)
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
