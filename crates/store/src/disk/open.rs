//! Opens the files of a data directory, and reads their records at startup.

use std::collections::BTreeMap;
use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use nix::libc;

use super::format::PayloadRecord;

/// Never follows a symbolic link, whose target is not ours to overwrite.
pub(super) fn build_open_options(extra_flags: i32) -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options.custom_flags(libc::O_NOFOLLOW | extra_flags);
    options
}

/// Opens or creates a regular file, and follows no symbolic link. An error names it.
pub fn open_regular_file(path: &Path) -> io::Result<File> {
    let result = build_open_options(0).create(true).open(path);
    let result = result.and_then(|file| match file.metadata()?.is_file() {
        true => Ok(file),
        false => Err(io::Error::other("it is not a regular file")),
    });
    result.map_err(|error| {
        io::Error::new(
            get_error_kind(&error),
            format!("{}: {error}", path.display()),
        )
    })
}

/// The standard library has no kind for a lack of file descriptors.
pub(super) fn get_error_kind(error: &io::Error) -> io::ErrorKind {
    match error.raw_os_error() {
        Some(libc::EMFILE | libc::ENFILE) => io::ErrorKind::ResourceBusy,
        _ => error.kind(),
    }
}

/// Returns the entries of `directory` whose names pass `is_selected`.
pub(super) fn list_files(
    directory: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> io::Result<BTreeMap<PathBuf, Metadata>> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_selected) {
            files.insert(entry.path(), entry.metadata()?);
        }
    }
    Ok(files)
}

/// Returns the valid records of the first `slot_count` slots, up to the first read error.
pub(super) fn read_records<const BYTES: usize>(
    file: &File,
    slot_count: u32,
    decode: impl Fn(&[u8; BYTES], u32) -> Option<PayloadRecord>,
) -> Vec<(u32, PayloadRecord)> {
    let mut reader = BufReader::with_capacity(64 << 10, file);
    let mut records = Vec::new();
    let mut bytes = [0; BYTES];
    for slot in 0..slot_count {
        if reader.read_exact(&mut bytes).is_err() {
            break;
        }
        records.extend(decode(&bytes, slot).map(|record| (slot, record)));
    }
    records
}
