//! The starts of a data directory, by which the roster knows it.
//!
//! Each is the name of an empty file, `kvfleet-v3.id-ID.REVISION`, so damage to any file's content
//! leaves no entry on the roster behind. Revision 0 has no suffix, like the only id of earlier releases.

use std::path::Path;
use std::{fs, io};

use kvfleet_protocol::{DirectoryStart, WorkerId};
use nix::errno::Errno;
use nix::fcntl::renameat;

use crate::log::LogIdentity;
use crate::regular_file::open_regular_file;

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

/// The file of the running process's start.
pub(super) struct StartFile {
    pub start: DirectoryStart,
}

impl StartFile {
    /// Durably adds a start to `directory`, and puts all of its starts in `identity`.
    pub fn create(directory: &Path, identity: &mut LogIdentity) -> io::Result<Self> {
        let mut starts = list_starts(directory)?;
        for start in identity.evict_starts(&mut starts) {
            fs::remove_file(directory.join(format_file_name(start)))?;
        }
        let start = DirectoryStart {
            id: WorkerId(rand::random()),
            revision: 0,
        };
        open_regular_file(&directory.join(format_file_name(start)))?;
        fs::File::open(directory)?.sync_all()?;
        starts.push(start);
        identity.starts = starts;
        Ok(Self { start })
    }

    /// Takes the open directory, because its path may now name one without this process's blocks.
    pub fn save_revision(&mut self, directory: &fs::File, start: DirectoryStart) -> io::Result<()> {
        let [old_name, name] = [self.start, start].map(format_file_name);
        match renameat(directory, old_name.as_str(), directory, name.as_str()) {
            // Without the file, no later start replaces this one.
            Ok(()) | Err(Errno::ENOENT) => self.start = start,
            Err(error) => return Err(error.into()),
        }
        directory.sync_all()
    }
}

/// Reads the starts without locking or changing `directory`.
pub fn list_starts(directory: &Path) -> io::Result<Vec<DirectoryStart>> {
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

fn format_file_name(DirectoryStart { id, revision }: DirectoryStart) -> String {
    match revision {
        0 => format!("{FILE_PREFIX}{:016x}", id.0),
        _ => format!("{FILE_PREFIX}{:016x}.{revision}", id.0),
    }
}
