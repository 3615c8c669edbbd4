//! Faults of a worker's data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;

const DAMAGED_RANGES_PER_FILE: usize = 200;
/// Above the size of a worker's logs, and far below that of its block file.
const FULL_DISK_FILE_BYTES: u64 = 256 << 10;

pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}

fn transfer_files(
    source_directory: &Path,
    target_directory: &Path,
    transfer: impl Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let paths = list_files(source_directory)?;
    let get_target = |path: &Path| target_directory.join(path.file_name().unwrap_or_default());
    paths
        .iter()
        .try_for_each(|path| transfer(path, &get_target(path)))
}

pub fn copy_files(source_directory: &Path, target_directory: &Path) -> io::Result<()> {
    transfer_files(source_directory, target_directory, |from, to| {
        fs::copy(from, to).map(drop)
    })
}

pub fn move_files(source_directory: &Path, target_directory: &Path) -> io::Result<()> {
    transfer_files(source_directory, target_directory, |from, to| {
        fs::rename(from, to)
    })
}

pub fn remove_files(directory: &Path) -> io::Result<()> {
    list_files(directory)?.iter().try_for_each(fs::remove_file)
}

/// Leaves an empty directory in the place of `directory`, as unmounting its drive does.
pub fn detach_directory(directory: &Path) -> io::Result<()> {
    fs::rename(directory, directory.with_extension("detached"))?;
    fs::create_dir(directory)
}

/// Undoes [`detach_directory`].
pub fn attach_directory(directory: &Path) -> io::Result<()> {
    remove_files(directory)?;
    fs::rename(directory.with_extension("detached"), directory)
}

/// Overwrites random ranges of every file, and truncates some files.
pub fn damage_files(directory: &Path, random: &mut impl Rng) -> io::Result<()> {
    for path in list_files(directory)? {
        let file = File::options().write(true).open(path)?;
        let byte_count = file.metadata()?.len();
        if byte_count == 0 {
            continue;
        }
        for _ in 0..DAMAGED_RANGES_PER_FILE {
            file.write_all_at(
                &random.random::<[u8; 8]>(),
                random.random_range(0..byte_count),
            )?;
        }
        if random.random_bool(0.3) {
            file.set_len(random.random_range(byte_count / 2..=byte_count))?;
        }
    }
    Ok(())
}

/// Makes the writes of process `pid` fail beyond a small file offset, or succeed again.
pub fn set_disk_full(pid: u32, is_full: bool) -> io::Result<()> {
    use rustix::process::{Pid, Resource, getrlimit, prlimit};
    let mut limit = getrlimit(Resource::Fsize);
    if is_full {
        limit.current = Some(FULL_DISK_FILE_BYTES);
    }
    let pid = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(prlimit(Some(pid), Resource::Fsize, limit).map(drop)?)
}
