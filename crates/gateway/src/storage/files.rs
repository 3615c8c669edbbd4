//! Blocking access to the files of a directory store.
//!
//! `object_store` cannot do this job: its files have the mode that the umask allows, and an interrupted write
//! can leave text that no deletion finds.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{Error, ErrorKind, Read, Result, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use object_store::{PutMode, PutPayload};

const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
/// A write is repeated after this many removals of its directory, which each gateway attempts once a second.
const MAX_DIRECTORY_REMOVALS: usize = 16;
/// Precedes the number in the name of a temporary file. The listings of `object_store` omit such files.
const TEMPORARY_SEPARATOR: char = '#';

pub(super) fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Creates the missing levels of `path` durably, for their owner only. It fails instead if `required_directory`
/// is absent, and never creates that or one of its ancestors.
pub(super) fn create_directory(path: &Path, required_directory: &Path) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    if required_directory.starts_with(path) {
        return Err(ErrorKind::NotFound.into());
    }
    create_directory(get_parent(path), required_directory)?;
    required_directory.metadata()?;
    match DirBuilder::new().mode(DIRECTORY_MODE).create(path) {
        // Another gateway has created it, and may even have removed it again.
        Err(error) if error.kind() == ErrorKind::AlreadyExists && !path.is_file() => {}
        result => result?,
    }
    sync_parent(path)
}

/// Returns the absolute `path` without `..`, which an object's path cannot have. Later links stay unresolved.
pub(super) fn resolve_parent_components(path: &Path) -> Result<PathBuf> {
    path.components()
        .try_fold(PathBuf::new(), |prefix, component| match component {
            Component::ParentDir => prefix.join(component).canonicalize(),
            _ => Ok(prefix.join(component)),
        })
}

/// Revokes other users' access to `path`, if it exists.
pub(super) fn restrict_directory(path: &Path) -> Result<()> {
    match ignore_not_found(path.metadata())? {
        Some(metadata) if metadata.permissions().mode() & 0o077 != 0 => {
            fs::set_permissions(path, Permissions::from_mode(DIRECTORY_MODE))
        }
        _ => Ok(()),
    }
}

pub(super) fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let Some(mut file) = ignore_not_found(File::open(path))? else {
        return Ok(None);
    };
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    // A concurrent deletion must not yield a part of the content.
    content.truncate(file.metadata()?.len() as usize);
    Ok(Some(content))
}

/// Returns the name and the metadata of each file. Unlike `object_store`, it omits none that it cannot examine.
pub(super) fn list_files(directory: &Path) -> Result<Vec<(String, Metadata)>> {
    let mut files = Vec::new();
    for entry in ignore_not_found(directory.read_dir())?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !name.contains(TEMPORARY_SEPARATOR) {
            files.extend(
                ignore_not_found(entry.path().metadata())?.map(|metadata| (name, metadata)),
            );
        }
    }
    Ok(files)
}

/// Writes `path` atomically. Returns false if `mode` is `Create` and `path` exists. It is durable either way.
/// See [`create_directory`] for `required_directory`, and [`write_and_rename`] for `is_fenced`.
pub(super) fn write_file(
    path: &Path,
    required_directory: &Path,
    payload: &PutPayload,
    mode: &PutMode,
    is_fenced: impl Fn() -> Result<bool>,
) -> Result<bool> {
    let is_exclusive = *mode == PutMode::Create;
    let result = write_in_directory(get_parent(path), required_directory, || {
        match payload.content_length() {
            0 => write_empty_file(path, is_exclusive),
            _ => write_and_rename(path, payload, is_exclusive, &is_fenced),
        }
    });
    let is_written = match result {
        Err(error)
            if is_exclusive
                && matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound)
                && path.exists() =>
        {
            false
        }
        result => result.map(|()| true)?,
    };
    // The call that created an existing file may have failed before this step.
    sync_parent(path)?;
    Ok(is_written)
}

/// Creates `directory` and calls `write`. Other gateways remove an empty directory, even in between.
pub(super) fn write_in_directory(
    directory: &Path,
    required_directory: &Path,
    mut write: impl FnMut() -> Result<()>,
) -> Result<()> {
    for _ in 0..MAX_DIRECTORY_REMOVALS {
        match create_directory(directory, required_directory).and_then(|()| write()) {
            Err(error) if error.kind() == ErrorKind::NotFound && !directory.exists() => {}
            result => return result,
        }
    }
    create_directory(directory, required_directory).and_then(|()| write())
}

/// Truncating needs no free space, so a deletion succeeds on a full volume.
fn write_empty_file(path: &Path, is_exclusive: bool) -> Result<()> {
    let mut options = File::options();
    options.write(true).create(true).truncate(true);
    (options
        .create_new(is_exclusive)
        .mode(FILE_MODE)
        .open(path)?)
    .sync_all()
}

/// Once `is_fenced` holds, [`remove_temporary_files`] keeps this write from taking effect later.
fn write_and_rename(
    path: &Path,
    payload: &PutPayload,
    is_exclusive: bool,
    is_fenced: impl Fn() -> Result<bool>,
) -> Result<()> {
    let mut name = path.file_name().unwrap_or_default().to_owned();
    name.push(format!("{TEMPORARY_SEPARATOR}{}", rand::random::<u64>()));
    let mut file = (tempfile::Builder::new().prefix(&name).rand_bytes(0))
        .permissions(Permissions::from_mode(FILE_MODE))
        .tempfile_in(get_parent(path))?;
    // A deletion creates `path` and then removes the temporary files. So it finds this one, or precedes this check.
    if is_exclusive && path.try_exists()? {
        return Err(ErrorKind::AlreadyExists.into());
    }
    if is_fenced()? {
        return Err(Error::other(
            "the write was cancelled, or its response has an outcome",
        ));
    }
    payload.iter().try_for_each(|part| file.write_all(part))?;
    file.as_file().sync_all()?;
    match is_exclusive {
        true => file.persist_noclobber(path)?,
        false => file.persist(path)?,
    };
    Ok(())
}

/// Removes the temporary files of every path that starts with `prefix`, in its directory.
pub(super) fn remove_temporary_files(prefix: &Path) -> Result<()> {
    let name_prefix = prefix.file_name().unwrap_or_default().to_string_lossy();
    for entry in get_parent(prefix).read_dir()? {
        let entry = entry?;
        let name = entry.file_name();
        if (name.to_string_lossy().strip_prefix(&*name_prefix))
            .is_some_and(|rest| rest.contains(TEMPORARY_SEPARATOR))
        {
            ignore_not_found(fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("the root directory exists")
}

pub(super) fn sync_parent(path: &Path) -> Result<()> {
    File::open(get_parent(path))?.sync_all()
}
