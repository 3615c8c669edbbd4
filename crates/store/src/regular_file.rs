//! Opens and reads the files of a data directory without following symbolic links.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::libc;

/// Never follows a symbolic link, whose target is not ours to overwrite.
pub(crate) fn build_open_options(extra_flags: i32) -> OpenOptions {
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
pub(crate) fn get_error_kind(error: &io::Error) -> io::ErrorKind {
    match error.raw_os_error() {
        Some(libc::EMFILE | libc::ENFILE) => io::ErrorKind::ResourceBusy,
        _ => error.kind(),
    }
}

pub(crate) fn read_regular_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_regular_file(path)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}
