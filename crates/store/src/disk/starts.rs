//! The starts of a data directory, by which the roster knows it.
//!
//! Each is the name of an empty file, `kvfleet-v3.id-ID.REVISION`, so damage to any file's content
//! leaves no entry on the roster behind. Revision 0 has no suffix, like the only id of earlier releases.
//!
//! Until its clean stop, a start also has the empty file `kvfleet-v3.open-ID.DIGEST`. The digest is
//! of the first file's inode and birth time, which a restart keeps and a copy of the files does not.
//! The original of such a copy may have blocks that no revision records, so the copy does not replace it.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use kvfleet_protocol::{DirectoryStart, WorkerId};
use nix::errno::Errno;
use nix::fcntl::renameat;
use nix::unistd::{UnlinkatFlags, unlinkat};
use twox_hash::XxHash3_64;

use crate::log::LogIdentity;
use crate::regular_file::open_regular_file;

const FILE_PREFIX: &str = "kvfleet-v3.id-";
const OPEN_MARKER_PREFIX: &str = "kvfleet-v3.open-";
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
    open_marker_name: String,
}

impl StartFile {
    /// Durably adds a start to `directory`, and puts it in `identity` after those that it replaces.
    pub fn create(directory: &Path, identity: &mut LogIdentity) -> io::Result<Self> {
        let mut starts = list_starts(directory)?;
        let marker_names = list_open_markers(directory)?;
        for start in identity.evict_starts(&mut starts) {
            fs::remove_file(directory.join(format_file_name(start)))?;
            if let Some(name) = marker_names.get(&start.id) {
                fs::remove_file(directory.join(name))?;
            }
        }
        let mut replaced_starts = Vec::new();
        for start in starts {
            match marker_names.get(&start.id) {
                Some(name) if *name != compute_open_marker_name(directory, start)? => {}
                _ => replaced_starts.push(start),
            }
        }
        let start = DirectoryStart {
            id: WorkerId(rand::random()),
            revision: 0,
        };
        open_regular_file(&directory.join(format_file_name(start)))?;
        let open_marker_name = compute_open_marker_name(directory, start)?;
        open_regular_file(&directory.join(&open_marker_name))?;
        fs::File::open(directory)?.sync_all()?;
        replaced_starts.push(start);
        identity.starts = replaced_starts;
        Ok(Self {
            start,
            open_marker_name,
        })
    }

    /// Lets a later copy replace this start. No write may follow. It is not synced, because the
    /// marker's return only keeps deletions pending.
    pub fn remove_open_marker(&self, directory: &fs::File) -> io::Result<()> {
        match unlinkat(
            directory,
            self.open_marker_name.as_str(),
            UnlinkatFlags::NoRemoveDir,
        ) {
            Ok(()) | Err(Errno::ENOENT) => Ok(()),
            Err(error) => Err(error.into()),
        }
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

fn list_open_markers(directory: &Path) -> io::Result<BTreeMap<WorkerId, String>> {
    let parse_marker = |name: &str| {
        let (id, _) = name.strip_prefix(OPEN_MARKER_PREFIX)?.split_once('.')?;
        Some((WorkerId(u64::from_str_radix(id, 16).ok()?), name.to_owned()))
    };
    let mut names = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        names.extend(entry?.file_name().to_str().and_then(parse_marker));
    }
    Ok(names)
}

/// The digest omits the device number, which can change at each mount.
fn compute_open_marker_name(directory: &Path, start: DirectoryStart) -> io::Result<String> {
    let file = fs::symlink_metadata(directory.join(format_file_name(start)))?;
    let birth_time = file
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let mut hasher = XxHash3_64::default();
    hasher.write(&file.ino().to_le_bytes());
    hasher.write(&birth_time.unwrap_or_default().as_nanos().to_le_bytes());
    Ok(format!(
        "{OPEN_MARKER_PREFIX}{:016x}.{:016x}",
        start.id.0,
        hasher.finish()
    ))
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
