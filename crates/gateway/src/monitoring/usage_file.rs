//! The hourly files of the usage log.

use std::collections::VecDeque;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags, open, openat, statx};

/// New records wait for one chunk of a hidden file.
const COPY_CHUNK_BYTES: u64 = 256 << 10;

pub(super) struct UsageFile {
    hour: String,
    path: PathBuf,
    file: File,
    is_name_synced: AtomicBool,
    has_sync_failed: AtomicBool,
}

fn format_current_hour() -> String {
    jiff::Timestamp::now().strftime("%Y-%m-%dT%H").to_string()
}

/// `gateway.usage_log`, and the volume on which its last file was.
pub(super) struct UsageDirectory {
    path: PathBuf,
    /// The directory without links, and its mount point.
    volume: Option<(PathBuf, PathBuf)>,
    /// The directory of the last file.
    written_directory: Option<WrittenDirectory>,
    /// The files of this process that no mount has hidden. Those of an unmounted volume stay, because it may return.
    file_names: Vec<String>,
    hidden_files: VecDeque<HiddenFile>,
}

struct WrittenDirectory {
    /// Without links.
    path: PathBuf,
    /// Opened with `O_PATH`. It still reaches the files after a mount has hidden them.
    /// `None` while `path` leads elsewhere.
    descriptor: Option<Arc<File>>,
    inode_id: (u64, u64),
}

impl WrittenDirectory {
    /// A rename, a removal and an unmount each change the kernel's name for a descriptor. A mount does not.
    fn is_attached(&self, descriptor: &File) -> bool {
        let link = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
        fs::read_link(link).is_ok_and(|path| path == self.path)
    }

    /// A descriptor belongs to one mount, so a volume that has been mounted again needs a new one.
    fn reopen_if_detached(&mut self) {
        if !(self.descriptor.as_ref()).is_some_and(|descriptor| self.is_attached(descriptor))
            && let Ok((descriptor, inode_id)) = open_directory(&self.path)
            && inode_id == self.inode_id
        {
            self.descriptor = Some(descriptor);
        }
    }
}

/// A file below a mount. It is never removed, because the mount may not last.
struct HiddenFile {
    directory: Arc<File>,
    name: String,
    offset: u64,
    /// The length of an operator's copy on the new volume.
    visible_bytes: u64,
}

impl HiddenFile {
    /// Returns the next complete lines that the new volume lacks, or `None` at the end.
    fn read_lines(&mut self) -> io::Result<Option<Vec<u8>>> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let mut reader = match openat(&self.directory, &self.name, flags, Mode::empty()) {
            // It was collected before the mount.
            Err(rustix::io::Errno::NOENT) => return Ok(None),
            result => BufReader::new(File::from(result?)),
        };
        if reader.get_ref().metadata()?.len() <= self.offset.max(self.visible_bytes) {
            return Ok(None);
        }
        let mut lines = Vec::new();
        reader.seek(SeekFrom::Start(self.offset))?;
        (reader.by_ref().take(COPY_CHUNK_BYTES)).read_to_end(&mut lines)?;
        reader.read_until(b'\n', &mut lines)?;
        let visible_bytes = self.visible_bytes.saturating_sub(self.offset);
        self.offset += lines.len() as u64;
        lines.truncate(find_line_start(&lines));
        lines.drain(..find_line_start(&lines[..lines.len().min(visible_bytes as usize)]));
        Ok(Some(lines))
    }
}

/// Returns the offset after the last newline of `bytes`.
pub(super) fn find_line_start(bytes: &[u8]) -> usize {
    memchr::memrchr(b'\n', bytes).map_or(0, |index| index + 1)
}

fn get_inode_id(metadata: Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// Returns an `O_PATH` descriptor and its inode id.
fn open_directory(path: &Path) -> io::Result<(Arc<File>, (u64, u64))> {
    let descriptor = File::from(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    let inode_id = get_inode_id(descriptor.metadata()?);
    Ok((Arc::new(descriptor), inode_id))
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

impl UsageDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            volume: None,
            written_directory: None,
            file_names: Vec::new(),
            hidden_files: VecDeque::new(),
        }
    }

    /// The name has a random part, so that nothing is appended to an unfinished line, and no collected
    /// file is replaced.
    pub fn create_file(&mut self) -> io::Result<Arc<UsageFile>> {
        let hour = format_current_hour();
        let name = format!("{hour}-{:016x}.jsonl", rand::random::<u64>());
        let path = self.path.join(&name);
        // The descriptor would keep an unmounted device in use for as long as this function fails.
        self.release_directory_if_replaced();
        self.check_volume()?;
        fs::create_dir_all(&self.path)?;
        let directory = self.path.canonicalize()?;
        let (descriptor, inode_id) = open_directory(&directory)?;
        let flags =
            OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC;
        let file = File::from(openat(&descriptor, &name, flags, Mode::from(0o666))?);
        let mount_point = directory.ancestors().find(|path| is_mount_point(path));
        let volume = mount_point.map(|mount_point| (directory.clone(), mount_point.to_owned()));
        // The volume may have been detached since the first check.
        self.check_volume()?;
        self.volume = volume;
        self.release_directory_if_replaced();
        self.written_directory = Some(WrittenDirectory {
            path: directory,
            descriptor: Some(descriptor),
            inode_id,
        });
        self.file_names.push(name);
        Ok(Arc::new(UsageFile {
            hour,
            file,
            path,
            is_name_synced: false.into(),
            has_sync_failed: false.into(),
        }))
    }

    /// Returns whether the last file's directory has left its path. If a mount is the cause, the files wait for
    /// [`Self::read_hidden_lines`], so the caller must not append to them.
    pub fn release_directory_if_replaced(&mut self) -> bool {
        let Some(written) = &mut self.written_directory else {
            return false;
        };
        let is_replaced = match written.path.metadata() {
            Ok(metadata) => get_inode_id(metadata) != written.inode_id,
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        if !is_replaced {
            written.reopen_if_detached();
            return false;
        }
        let Some(descriptor) = written.descriptor.take() else {
            return false;
        };
        if written.is_attached(&descriptor) {
            tracing::warn!("a mount hides files of gateway.usage_log; copying their records");
            (self.hidden_files).extend(self.file_names.drain(..).map(|name| HiddenFile {
                directory: descriptor.clone(),
                visible_bytes: (written.path.join(&name).metadata()).map_or(0, |file| file.len()),
                name,
                offset: 0,
            }));
        }
        true
    }

    /// Returns `None` if no hidden file remains. After an error, the other files go first.
    pub fn read_hidden_lines(&mut self) -> io::Result<Option<Vec<u8>>> {
        while let Some(file) = self.hidden_files.front_mut() {
            match file.read_lines() {
                Ok(None) => _ = self.hidden_files.pop_front(),
                Ok(lines) => return Ok(lines),
                Err(error) => {
                    self.hidden_files.rotate_left(1);
                    return Err(error);
                }
            }
        }
        Ok(None)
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
        let inode_ids =
            [self.path.metadata(), self.file.metadata()].map(|file| file.ok().map(get_inode_id));
        inode_ids[0].is_some() && inode_ids[0] == inode_ids[1]
    }

    pub fn is_empty(&self) -> bool {
        self.file.metadata().is_ok_and(|file| file.len() == 0)
    }

    pub fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        (&self.file).write(bytes)
    }

    /// Returns whether written bytes may be lost. That is final, because the kernel reports a lost page only once.
    pub fn has_sync_failed(&self) -> bool {
        self.has_sync_failed.load(Relaxed)
    }

    pub fn set_sync_failed(&self) {
        self.has_sync_failed.store(true, Relaxed);
    }

    /// Returns false if this attempt fails. A success does not clear [`Self::has_sync_failed`].
    pub fn sync_file(&self) -> bool {
        let Err(error) = self.file.sync_data().and_then(|()| self.sync_directory()) else {
            return true;
        };
        if !self.has_sync_failed() {
            tracing::error!(%error, "cannot sync gateway.usage_log");
        }
        // Some file systems have no sync, and another attempt would fail too.
        let is_unsupported = matches!(
            error.kind(),
            ErrorKind::InvalidInput | ErrorKind::Unsupported
        );
        if !is_unsupported {
            self.set_sync_failed();
        }
        is_unsupported
    }

    fn sync_directory(&self) -> io::Result<()> {
        if let Some(path) = self
            .path
            .parent()
            .filter(|_| !self.is_name_synced.load(Relaxed))
        {
            match File::open(path) {
                Ok(directory) => {
                    directory.sync_all()?;
                    self.is_name_synced.store(true, Relaxed);
                }
                // This is no sign of a loss: the operator may have collected the directory.
                Err(error) => tracing::error!(%error, "cannot open gateway.usage_log to sync it"),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_file_yields_each_complete_line_that_its_visible_copy_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let content = String::from_iter((0..100_000).map(|index| format!("{index:08}\n")));
        fs::write(
            directory.path().join("file"),
            format!("{content}unfinished"),
        )
        .unwrap();
        for visible_bytes in [0, 8, 9, 10, 300_000, 900_000, 900_010] {
            let mut usage_directory = UsageDirectory::new(directory.path().into());
            (usage_directory.hidden_files).extend(["collected", "file"].map(|name| HiddenFile {
                directory: File::open(directory.path()).unwrap().into(),
                name: name.into(),
                offset: 0,
                visible_bytes: visible_bytes as u64,
            }));
            let chunks = std::iter::from_fn(|| usage_directory.read_hidden_lines().unwrap());
            let expected = &content.as_bytes()[content.len().min(visible_bytes / 9 * 9)..];
            assert!(
                Vec::from_iter(chunks.flatten()) == expected,
                "{visible_bytes}"
            );
        }
    }
}
