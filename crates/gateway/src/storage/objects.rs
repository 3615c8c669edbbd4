//! The operations on a bucket or a directory, which tenants share in turns.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kvfleet_protocol::TenantId;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::directory::StoreDirectory;
use super::{STALL_THRESHOLD, files};

/// Bounds the connections or files that are open for the store.
pub(super) const MAX_CONCURRENT_OPERATIONS: usize = 128;
/// Waking a thread costs more than reading a cached file, but a network file system needs concurrent reads.
const FILES_PER_TASK: usize = 8;
/// The delays before the repetitions of a conditional write, which the S3 client does not repeat after a reset.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
/// The slots of [`Objects::synced_hashes`].
const SYNCED_HASH_COUNT: usize = 1 << 14;

#[derive(Clone)]
pub(super) struct ObjectPath {
    /// Whose share the operations take. Expiry has `None`.
    pub tenant: Option<TenantId>,
    pub path: Path,
}

pub(super) struct Objects {
    pub store: Box<dyn ObjectStore>,
    /// The root of `store`, if its objects are local files.
    pub directory: Option<Arc<StoreDirectory>>,
    permits: Arc<Semaphore>,
    /// Only the holder of a tenant's lock waits for `permits`, so tenants get them in round-robin order.
    queue_locks: parking_lot::Mutex<HashMap<Option<TenantId>, Arc<Mutex<()>>>>,
    /// Notified by each read that succeeds within [`STALL_THRESHOLD`].
    pub timely_read: Notify,
    /// A direct-mapped cache of the arguments of [`Self::sync_object`]. On a volume with a slow `fsync`, repeated
    /// reads of one object would otherwise take all `permits`.
    synced_hashes: Box<[AtomicU64]>,
    hasher: RandomState,
}

impl Objects {
    /// `location` is the value of `gateway.response_store`. In a directory, `private_prefixes` become
    /// accessible to their owner only.
    pub fn open(location: &str, private_prefixes: &[&str]) -> Result<Self> {
        if let Some(path) = location.strip_prefix("s3://") {
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            let bucket = (AmazonS3Builder::from_env().with_bucket_name(bucket)).build()?;
            return Ok(Self::new(Box::new(PrefixStore::new(bucket, prefix))));
        }
        let directory = std::path::absolute(location)?;
        files::create_directory(&directory, "/".as_ref())?;
        let directory = files::resolve_parent_components(&directory)?;
        for prefix in private_prefixes {
            files::restrict_directory(&directory.join(prefix))
                .with_context(|| format!("cannot give its directory {prefix} the mode 0700"))?;
        }
        // `LocalFileSystem::new_with_prefix` would resolve links once, and miss a later switch to a copy.
        let store = Box::new(PrefixStore::new(
            LocalFileSystem::new(),
            Path::from_absolute_path(&directory)?,
        ));
        Ok(Self {
            directory: Some(Arc::new(StoreDirectory::new(directory))),
            ..Self::new(store)
        })
    }

    pub fn new(store: Box<dyn ObjectStore>) -> Self {
        Self {
            store,
            directory: None,
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_OPERATIONS)),
            queue_locks: Default::default(),
            timely_read: Notify::new(),
            synced_hashes: (0..SYNCED_HASH_COUNT).map(|_| AtomicU64::new(0)).collect(),
            hasher: RandomState::new(),
        }
    }

    async fn acquire_permit(&self, path: &ObjectPath) -> Result<OwnedSemaphorePermit> {
        let queue_lock = (self.queue_locks.lock().entry(path.tenant).or_default()).clone();
        let _guard = queue_lock.lock().await;
        Ok(self.permits.clone().acquire_owned().await?)
    }

    /// Runs `operation` on the file of `path`, or returns `None` for a bucket.
    async fn run_on_file<T: Send + 'static>(
        &self,
        path: &ObjectPath,
        operation: impl FnOnce(&std::path::Path) -> std::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        self.run_on_volume(path, |path, _| operation(path)).await
    }

    /// Like [`Self::run_on_file`], but `operation` also gets the result of [`StoreDirectory::check_volume`].
    async fn run_on_volume<T: Send + 'static>(
        &self,
        path: &ObjectPath,
        operation: impl FnOnce(&std::path::Path, &std::path::Path) -> std::io::Result<T>
        + Send
        + 'static,
    ) -> Result<Option<T>> {
        let Some(directory) = &self.directory else {
            return Ok(None);
        };
        let (directory, file_path, permit) = (
            directory.clone(),
            directory.root.join(path.path.as_ref()),
            self.acquire_permit(path).await?,
        );
        // The thread outlives a call that times out, and keeps its permit.
        let task = spawn_blocking(move || {
            let _permit = permit;
            // While the volume is absent, a miss is false, and a write would be hidden by its return.
            let result = operation(&file_path, directory.check_volume()?);
            directory.check_volume()?;
            result.with_context(|| file_path.display().to_string())
        });
        task.await?.map(Some)
    }

    /// Returns `None` only if `path` does not exist.
    pub async fn read_content(&self, path: &ObjectPath) -> Result<Option<Bytes>> {
        self.observe_read(async {
            if let Some(content) = self.run_on_file(path, files::read_file).await? {
                return Ok(content.map(Bytes::from));
            }
            let _permit = self.acquire_permit(path).await?;
            match ignore_missing_key(self.store.get(&path.path).await)? {
                Some(object) => Ok(Some(object.bytes().await?)),
                None => Ok(None),
            }
        })
        .await
    }

    /// Makes the object at `path` durable. A file can be read before its writer has synced its directory.
    /// The object must have been read with `byte_count` bytes, and only a tombstone may ever replace it.
    pub async fn sync_object(&self, path: &ObjectPath, byte_count: usize) -> Result<()> {
        let (slot, hash) = self.find_sync_slot(path, byte_count);
        if self.directory.is_none() || slot.load(Ordering::Relaxed) == hash {
            return Ok(());
        }
        let sync = |path: &std::path::Path| files::ignore_not_found(files::sync_parent(path));
        self.run_on_file(path, sync).await?;
        slot.store(hash, Ordering::Relaxed);
        Ok(())
    }

    /// Follows a write of `byte_count` bytes to `path`, which is as good as [`Self::sync_object`].
    pub fn record_sync(&self, path: &ObjectPath, byte_count: usize) {
        let (slot, hash) = self.find_sync_slot(path, byte_count);
        slot.store(hash, Ordering::Relaxed);
    }

    fn find_sync_slot(&self, path: &ObjectPath, byte_count: usize) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one((&path.path, byte_count));
        (&self.synced_hashes[hash as usize % SYNCED_HASH_COUNT], hash)
    }

    async fn observe_read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let started_at = Instant::now();
        let value = read.await?;
        if started_at.elapsed() <= STALL_THRESHOLD {
            self.timely_read.notify_waiters();
        }
        Ok(value)
    }

    /// The result of [`Self::read_content`] for each of `paths`, which have one tenant.
    pub async fn read_contents(&self, paths: &[ObjectPath]) -> Result<Vec<Option<Bytes>>> {
        let Some(directory) = &self.directory else {
            return try_join_all(paths.iter().map(|path| self.read_content(path))).await;
        };
        let tasks = paths.chunks(FILES_PER_TASK).map(|paths| {
            let files = Vec::from_iter(
                paths
                    .iter()
                    .map(|path| directory.root.join(path.path.as_ref())),
            );
            self.run_on_file(&paths[0], move |_| {
                std::io::Result::<Vec<_>>::from_iter(
                    files.iter().map(|path| files::read_file(path)),
                )
            })
        });
        let contents = try_join_all(tasks).await?.into_iter().flatten().flatten();
        Ok(contents.map(|content| content.map(Bytes::from)).collect())
    }

    pub async fn read_size(&self, path: &ObjectPath) -> Result<Option<u64>> {
        let permit = self.acquire_permit(path).await?;
        let read = async { ignore_not_found(self.store.head(&path.path).await) };
        if let Some(object) = self.observe_read(read).await? {
            return Ok(Some(object.size));
        }
        drop(permit);
        // The answer to `HEAD` does not say whether the object or the whole store is absent.
        Ok((self.read_content(path).await?).map(|content| content.len() as u64))
    }

    /// `prefix` must have no subdirectories.
    pub async fn list_objects(&self, prefix: &ObjectPath) -> Result<Vec<ObjectMeta>> {
        if let Some(files) = self.run_on_file(prefix, files::list_files).await? {
            let describe_file = |(name, metadata): (String, std::fs::Metadata)| {
                Ok(ObjectMeta {
                    location: format!("{}/{name}", prefix.path).into(),
                    last_modified: metadata.modified()?.into(),
                    size: metadata.len(),
                    e_tag: None,
                    version: None,
                })
            };
            return files.into_iter().map(describe_file).collect();
        }
        let _permit = self.acquire_permit(prefix).await?;
        Ok(self.store.list(Some(&prefix.path)).try_collect().await?)
    }

    pub async fn put(&self, path: &ObjectPath, payload: PutPayload) -> Result<()> {
        (self.write_object(path, payload, PutMode::Overwrite).await).map(drop)
    }

    /// Returns false if `path` exists. An earlier attempt of this call may have written it.
    pub async fn put_if_absent(&self, path: &ObjectPath, payload: PutPayload) -> Result<bool> {
        for delay in RETRY_DELAYS
            .into_iter()
            .filter(|_| self.directory.is_none())
        {
            match (self.write_object(path, payload.clone(), PutMode::Create)).await {
                Err(_) => tokio::time::sleep(delay).await,
                result => return result,
            }
        }
        self.write_object(path, payload, PutMode::Create).await
    }

    /// Overwrites `path`, unless it is absent or a tombstone. However late the store applies this write, it does
    /// not undo the creation of `fence` followed by [`Self::cancel_writes`] and the erasure of `path`.
    pub async fn replace_object(
        &self,
        path: &ObjectPath,
        payload: PutPayload,
        fence: &ObjectPath,
    ) -> Result<()> {
        if let Some(directory) = &self.directory {
            let fence = directory.root.join(fence.path.as_ref());
            let writing = self.run_on_volume(path, move |path, required_directory| {
                files::write_file(
                    path,
                    required_directory,
                    &payload,
                    &PutMode::Overwrite,
                    || fence.try_exists(),
                )
            });
            return writing.await.map(drop);
        }
        for delay in RETRY_DELAYS {
            match self.replace_in_bucket(path, payload.clone()).await {
                Err(_) => tokio::time::sleep(delay).await,
                result => return result,
            }
        }
        self.replace_in_bucket(path, payload).await
    }

    async fn replace_in_bucket(&self, path: &ObjectPath, payload: PutPayload) -> Result<()> {
        let _permit = self.acquire_permit(path).await?;
        let ObjectMeta {
            size,
            e_tag,
            version,
            ..
        } = self.store.head(&path.path).await?;
        ensure!(size > 0, "{} was erased before its replacement", path.path);
        let mode = PutMode::Update(UpdateVersion {
            e_tag: e_tag.clone(),
            version,
        });
        match self
            .store
            .put_opts(&path.path, payload.clone(), mode.into())
            .await
        {
            // A server that rejects the current ETag does not support `If-Match`.
            Err(object_store::Error::Precondition { .. })
                if self.store.head(&path.path).await?.e_tag == e_tag =>
            {
                self.store.put(&path.path, payload).await?
            }
            result => result?,
        };
        Ok(())
    }

    async fn write_object(
        &self,
        path: &ObjectPath,
        payload: PutPayload,
        mode: PutMode,
    ) -> Result<bool> {
        let (content, file_mode) = (payload.clone(), mode.clone());
        // The thread outlives a call that times out, and must not undo the cleanup that follows.
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let writing = self.run_on_volume(path, move |path, required_directory| {
            files::write_file(path, required_directory, &content, &file_mode, || {
                Ok(cancellation.is_cancelled())
            })
        });
        if let Some(is_written) = writing.await? {
            return Ok(is_written);
        }
        let _permit = self.acquire_permit(path).await?;
        match self.store.put_opts(&path.path, payload, mode.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    pub async fn delete_object(&self, path: &ObjectPath) -> Result<()> {
        let _permit = self.acquire_permit(path).await?;
        ignore_not_found(self.store.delete(&path.path).await).map(drop)
    }

    /// Deletes `paths` in bulk. Returns those that may remain, and the first error.
    pub async fn delete_objects(&self, paths: Vec<Path>) -> (HashSet<Path>, Result<()>) {
        let (mut remaining, mut result) = (HashSet::from_iter(paths.clone()), Ok(()));
        let mut deletions = self
            .store
            .delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            match ignore_not_found(deletion) {
                Ok(path) => _ = path.map(|path| remaining.remove(&path)),
                Err(error) => result = result.and(Err(error)),
            }
        }
        (remaining, result)
    }

    /// Durably removes what interrupted writes have left of the objects whose names start with `prefix`.
    pub async fn delete_temporary_files(&self, prefix: &ObjectPath) -> Result<()> {
        let remove = |prefix: &std::path::Path| {
            files::remove_temporary_files(prefix)?;
            files::sync_parent(prefix)
        };
        self.run_on_file(prefix, remove).await.map(drop)
    }

    /// Like [`Self::delete_temporary_files`], without a sync. The writes that have those files then fail.
    pub async fn cancel_writes(&self, prefix: &ObjectPath) -> Result<()> {
        let remove = |prefix: &std::path::Path| {
            files::ignore_not_found(files::remove_temporary_files(prefix))
        };
        self.run_on_file(prefix, remove).await.map(drop)
    }

    /// Removes a local directory with its temporary files. Returns false for a bucket, which has neither.
    pub async fn delete_directory(&self, prefix: &ObjectPath) -> Result<bool> {
        let remove =
            |path: &std::path::Path| files::ignore_not_found(std::fs::remove_dir_all(path));
        Ok(self.run_on_file(prefix, remove).await?.is_some())
    }

    /// Keeps a local directory that has an entry, such as a marker that another gateway has just written.
    pub async fn delete_empty_directory(&self, prefix: &ObjectPath) {
        _ = (self.run_on_file(prefix, |path| std::fs::remove_dir(path))).await;
    }

    /// Takes no permit, so that a busy store does not count as a stalled one.
    pub async fn send_probe(&self) -> Result<()> {
        ignore_not_found(self.store.head(&"probe".into()).await).map(drop)
    }
}

fn ignore_not_found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// A missing bucket, and a proxy without a back end, answer 404 too, but only a missing object has this code.
fn ignore_missing_key<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    if let Err(error @ object_store::Error::NotFound { .. }) = &result {
        // `object_store` exposes the status and the body only in its message.
        let message = error.to_string();
        let is_store_absent = message.contains("404 Not Found") && !message.contains("NoSuchKey");
        ensure!(!is_store_absent, "the bucket is absent: {message}");
    }
    ignore_not_found(result)
}
