//! The file in which an elastic worker keeps its role across restarts.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kvfleet_protocol::Role;
use kvfleet_store::open_regular_file;
use tokio::sync::watch;

const FILE_NAME: &str = "role";

/// Returns the saved role. A missing or damaged file costs only a new assignment.
pub(super) fn read_role(data_directory: &Path) -> Option<Role> {
    let text = read_file(data_directory, FILE_NAME)?;
    [Role::Prefill, Role::Decode]
        .into_iter()
        .find(|role| role.as_str() == text.trim())
}

pub(super) fn read_save_time(data_directory: &Path) -> Option<SystemTime> {
    data_directory
        .join(FILE_NAME)
        .metadata()
        .ok()?
        .modified()
        .ok()
}

/// Saves each new value of `roles`, one write at a time, until their sender is dropped.
pub(super) async fn save_roles(data_directory: PathBuf, mut roles: watch::Receiver<Role>) {
    while roles.changed().await.is_ok() {
        let (directory, role) = (data_directory.clone(), *roles.borrow_and_update());
        let result =
            tokio::task::spawn_blocking(move || replace_file(&directory, FILE_NAME, role.as_str()))
                .await;
        if let Ok(Err(error)) = result {
            tracing::warn!(%error, "cannot save the role, so a restart may not resume it");
        }
    }
}

/// Returns the text of `name` if it is a regular file, and not a symbolic link.
pub(super) fn read_file(data_directory: &Path, name: &str) -> Option<String> {
    let path = Some(data_directory.join(name)).filter(|path| path.exists())?;
    open_regular_file(&path).and_then(io::read_to_string).ok()
}

/// Replaces the file `name` with one line, atomically and durably.
pub(super) fn replace_file(data_directory: &Path, name: &str, line: &str) -> io::Result<()> {
    let path = data_directory.join(name);
    let temporary_path = path.with_extension("tmp");
    let mut file = open_regular_file(&temporary_path)?;
    file.set_len(0)?;
    writeln!(file, "{line}")?;
    file.sync_data()?;
    std::fs::rename(temporary_path, path)?;
    File::open(data_directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symbolic_links_are_neither_written_nor_read() {
        let directory = tempfile::tempdir().unwrap();
        let target_path = directory.path().join("target");
        std::fs::write(&target_path, "decode").unwrap();
        for name in ["role", "role.tmp"] {
            std::os::unix::fs::symlink(&target_path, directory.path().join(name)).unwrap();
        }
        replace_file(directory.path(), FILE_NAME, "prefill").unwrap_err();
        assert_eq!(std::fs::read_to_string(target_path).unwrap(), "decode");
        assert_eq!(read_role(directory.path()), None);
    }
}
