//! The hourly files of the usage log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

/// The longest time from a write to the start of its sync, unless an earlier sync still runs.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct UsageFile {
    hour: String,
    path: PathBuf,
    file: File,
    /// Whether the thread of [`sync_files`] has been told of the last write.
    is_sync_pending: AtomicBool,
}

fn format_current_hour() -> String {
    jiff::Timestamp::now().strftime("%Y-%m-%dT%H").to_string()
}

impl UsageFile {
    /// The name has a random part, so that nothing is appended to an unfinished line, and no collected
    /// file is replaced.
    pub fn create(directory: &Path) -> io::Result<Arc<Self>> {
        let hour = format_current_hour();
        let path = directory.join(format!("{hour}-{:016x}.jsonl", rand::random::<u64>()));
        fs::create_dir_all(directory)?;
        Ok(Arc::new(Self {
            hour,
            file: File::options().create_new(true).append(true).open(&path)?,
            path,
            is_sync_pending: false.into(),
        }))
    }

    /// Returns false once the operator may collect the file, or has done so.
    pub fn is_current(&self) -> bool {
        self.hour == format_current_hour() && self.is_in_place()
    }

    pub fn is_in_place(&self) -> bool {
        let inodes =
            [self.path.metadata(), self.file.metadata()].map(|file| Some(file.ok()?.ino()));
        inodes[0].is_some() && inodes[0] == inodes[1]
    }

    pub fn write_bytes(
        self: &Arc<Self>,
        bytes: &[u8],
        syncs: &Sender<Arc<Self>>,
    ) -> io::Result<usize> {
        let byte_count = (&self.file).write(bytes)?;
        if !self.is_sync_pending.swap(true, Ordering::AcqRel) {
            _ = syncs.send(self.clone());
        }
        Ok(byte_count)
    }
}

/// Syncs the written `files` on the caller's thread, so that a slow sync delays no write. It ends with the channel.
pub(super) fn sync_files(files: &Receiver<Arc<UsageFile>>) {
    let (mut next_file, mut listed_path) = (None, PathBuf::new());
    while let Some(file) = next_file.or_else(|| files.recv().ok()) {
        next_file = files.recv_timeout(SYNC_INTERVAL).ok();
        file.is_sync_pending.swap(false, Ordering::AcqRel);
        let result = file.file.sync_data().and_then(|()| {
            if let Some(directory) = file.path.parent().filter(|_| file.path != listed_path) {
                File::open(directory)?.sync_all()?;
                listed_path.clone_from(&file.path);
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::error!(%error, "cannot sync gateway.usage_log");
        }
    }
}
