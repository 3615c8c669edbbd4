//! The starts of a data directory, by which the roster knows it.
//!
//! Each is the name of an empty file, `kvfleet-v3.id-ID.REVISION`, so damage to any file's content
//! leaves no entry on the roster behind. Revision 0 has no suffix, like the only id of earlier releases.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kvfleet_protocol::{DirectoryStart, WorkerId};

use super::LogIdentity;
use super::open::open_regular_file;

const FILE_PREFIX: &str = "kvfleet-v3.id-";
/// Schedulers that are restored to a time within this many verified starts still drop their entries.
const MAX_VERIFIED_STARTS: usize = 32;

impl LogIdentity {
    /// Sorts `starts`, the oldest first, and removes and returns those that are no longer needed.
    ///
    /// Only a verified worker saves its log. So the starts of a saved identity have replaced their
    /// predecessors on a majority, and any number of unverified starts evicts none.
    pub(super) fn evict_starts(&self, starts: &mut Vec<DirectoryStart>) -> Vec<DirectoryStart> {
        let find_index =
            |start: &DirectoryStart| self.starts.iter().position(|saved| saved.id == start.id);
        starts.sort_by_cached_key(|start| find_index(start).unwrap_or(usize::MAX));
        let verified_count = starts.partition_point(|start| find_index(start).is_some());
        starts
            .drain(..verified_count.saturating_sub(MAX_VERIFIED_STARTS))
            .collect()
    }
}

/// Durably adds a start to `directory`, puts all of its starts in `identity`, and returns the new id.
pub(super) fn record_start(directory: &Path, identity: &mut LogIdentity) -> io::Result<WorkerId> {
    let mut starts = list_starts(directory)?;
    for start in identity.evict_starts(&mut starts) {
        fs::remove_file(format_path(directory, start))?;
    }
    let start = DirectoryStart {
        id: WorkerId(rand::random()),
        revision: 0,
    };
    save_start(directory, start)?;
    starts.push(start);
    identity.starts = starts;
    Ok(start.id)
}

/// Durably replaces any earlier revision of `start`.
pub(super) fn save_start(directory: &Path, start: DirectoryStart) -> io::Result<()> {
    let path = format_path(directory, start);
    match list_starts(directory)?
        .into_iter()
        .find(|saved| saved.id == start.id)
    {
        Some(saved) => fs::rename(format_path(directory, saved), path)?,
        None => drop(open_regular_file(&path)?),
    }
    fs::File::open(directory)?.sync_all()
}

fn list_starts(directory: &Path) -> io::Result<Vec<DirectoryStart>> {
    let mut starts = Vec::new();
    for entry in fs::read_dir(directory)? {
        starts.extend(entry?.file_name().to_str().and_then(parse_file_name));
    }
    Ok(starts)
}

fn parse_file_name(name: &str) -> Option<DirectoryStart> {
    let fields = name.strip_prefix(FILE_PREFIX)?;
    let (id, revision) = fields.split_once('.').unwrap_or((fields, "0"));
    Some(DirectoryStart {
        id: WorkerId(u64::from_str_radix(id, 16).ok()?),
        revision: revision.parse().ok()?,
    })
}

fn format_path(directory: &Path, DirectoryStart { id, revision }: DirectoryStart) -> PathBuf {
    directory.join(match revision {
        0 => format!("{FILE_PREFIX}{:016x}", id.0),
        _ => format!("{FILE_PREFIX}{:016x}.{revision}", id.0),
    })
}
