//! The hourly files of the usage log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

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

/// `gateway.usage_log`, and the volume on which its last file was.
pub(super) struct UsageDirectory {
    path: PathBuf,
    /// The directory without links, and its mount point.
    volume: Option<(PathBuf, PathBuf)>,
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

impl UsageDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self { path, volume: None }
    }

    /// The name has a random part, so that nothing is appended to an unfinished line, and no collected
    /// file is replaced.
    pub fn create_file(&mut self) -> io::Result<Arc<UsageFile>> {
        let hour = format_current_hour();
        let path = (self.path).join(format!("{hour}-{:016x}.jsonl", rand::random::<u64>()));
        self.check_volume()?;
        fs::create_dir_all(&self.path)?;
        let file = File::options().create_new(true).append(true).open(&path)?;
        let directory = self.path.canonicalize()?;
        let mount_point = directory.ancestors().find(|path| is_mount_point(path));
        let volume = mount_point.map(|mount_point| (directory.clone(), mount_point.to_owned()));
        // The volume may have been detached since the first check.
        self.check_volume()?;
        self.volume = volume;
        Ok(Arc::new(UsageFile {
            hour,
            file,
            path,
            is_sync_pending: false.into(),
        }))
    }

    /// The return of a detached volume would hide a file in its mount point. A changed link may lead elsewhere.
    fn check_volume(&self) -> io::Result<()> {
        match &self.volume {
            Some((directory, mount_point))
                if !is_mount_point(mount_point)
                    && !(self.path.canonicalize()).is_ok_and(|path| path != *directory) =>
            {
                let message = format!("its volume is absent from {}", mount_point.display());
                Err(io::Error::other(message))
            }
            _ => Ok(()),
        }
    }
}

impl UsageFile {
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
