//! Which gateway process is responsible for which background responses and saves of streams, so that the others
//! find those of a lost one. See `journal/background-recovery.md`.
//!
//! | Path | Content |
//! | --- | --- |
//! | `owners/OWNER.heartbeat` | A random number, which changes every second while the process has entries, after `overdue ` while it has not saved an outcome by its deadline |
//! | `owners/OWNER.probe` | A byte, removed at once. It shows a process without a heartbeat that the store accepts writes. |
//! | `owners/OWNER.handover` | Nothing. A draining process has a successor once another one has removed it. |
//! | `owners/OWNER/ID.SERIAL` | An entry: the tenant of a response that the process runs or is about to take |
//!
//! An entry is removed only after the response's outcome, or once another entry stands for the response. No
//! wall clock takes part, and a process that is wrongly taken for lost is fenced by the claims.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, TryFutureExt};
use kvfleet_protocol::TenantId;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, PutPayload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::objects::ObjectPath;
use super::records::Records;
use super::{ResponseId, ResponseStore, STORE_TIMEOUT};
use crate::error::ApiError;

pub(super) const OWNER_DIRECTORY: &str = "owners";
const HEARTBEAT_SUFFIX: &str = ".heartbeat";
const PROBE_SUFFIX: &str = ".probe";
const HANDOVER_SUFFIX: &str = ".handover";
const OVERDUE_PREFIX: &str = "overdue ";
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The heartbeat that precedes an entry is at most this much older than the start of its save.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_millis(1250);
/// A process is lost while its heartbeat has not changed for this long, although the observer could write.
const OWNER_TIMEOUT: Duration = Duration::from_millis(2500);

type HeartbeatWrite = BoxFuture<'static, Result<bool, ApiError>>;

/// Names one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OwnerId(pub(super) u64);

impl OwnerId {
    pub(super) fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }

    fn get_entry_directory(self) -> ObjectPath {
        ObjectPath {
            tenant: None,
            path: format!("{OWNER_DIRECTORY}/{self}").into(),
        }
    }

    fn get_heartbeat_path(self) -> ObjectPath {
        self.get_object_path(HEARTBEAT_SUFFIX)
    }

    fn get_object_path(self, suffix: &str) -> ObjectPath {
        // A share of its own keeps it from waiting behind entries or expiry.
        ObjectPath {
            tenant: Some(TenantId::from_name(HEARTBEAT_SUFFIX)),
            path: format!("{OWNER_DIRECTORY}/{self}{suffix}").into(),
        }
    }
}

impl fmt::Display for OwnerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// An entry without a task: its process is lost, or is this one and has released it.
#[derive(Clone)]
pub(crate) struct OrphanEntry {
    pub owner: OwnerId,
    pub id: ResponseId,
    /// `None` if it must be read from the entry.
    tenant: Option<String>,
    path: Path,
    /// No client has the id.
    pub is_unpublished: bool,
    /// Its process may yet write the response's first objects, and then return the id.
    pub may_be_incomplete: bool,
}

impl OrphanEntry {
    fn get_object_path(&self) -> ObjectPath {
        ObjectPath {
            tenant: self.tenant.as_deref().map(TenantId::from_name),
            path: self.path.clone(),
        }
    }
}

/// The heartbeat of another process, as this one has seen it.
struct Observation {
    heartbeat: Option<ObjectMeta>,
    first_seen_at: Instant,
    /// The start of the last listing.
    last_seen_at: Instant,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Handover {
    #[default]
    None,
    Requested,
    Written,
    Acknowledged,
}

#[derive(Default)]
struct OwnerState {
    handover: Handover,
    /// The [`Ownership`]s of each response, by [`ResponseId::secret`].
    task_counts: HashMap<u128, usize>,
    released_entries: HashMap<Path, OrphanEntry>,
    observations: HashMap<OwnerId, Observation>,
    observed_at: Option<Instant>,
    /// From the first to the last of this process's uninterrupted periodic writes.
    writable_period: Option<(Instant, Instant)>,
    /// The last of those writes has failed.
    has_write_error: bool,
    /// When the last successful write of this process's heartbeat began.
    heartbeat_at: Option<Instant>,
    /// The last write of [`ResponseStore::renew_heartbeat`], and when it began.
    renewal: Option<(Instant, WeakShared<HeartbeatWrite>)>,
    /// Each task that is saving an outcome after its deadline has a clone.
    overdue_saves: Arc<()>,
}

pub(super) struct Owners {
    pub own_id: OwnerId,
    state: Mutex<OwnerState>,
}

/// This process's responsibility for a response. If it is dropped before [`ResponseStore::end_ownership`],
/// its entry becomes an orphan.
pub(crate) struct Ownership {
    owners: Arc<Owners>,
    entry: OrphanEntry,
}

impl Ownership {
    /// From now on the response must get an outcome, even if its task ends.
    pub fn publish_response(&mut self) {
        self.entry.is_unpublished = false;
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        let (state, entry) = (&mut *self.owners.state.lock(), &self.entry);
        match state.task_counts.get_mut(&entry.id.secret) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = state.task_counts.remove(&entry.id.secret),
        }
        (state.released_entries).insert(entry.path.clone(), entry.clone());
    }
}

impl Owners {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            own_id: OwnerId(rand::random()),
            state: Mutex::default(),
        })
    }

    pub async fn exchange_heartbeats(self: Arc<Self>, records: Arc<Records>) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            // In tasks of their own, so that one slow call does not delay the next.
            let (owners, records) = (self.clone(), records.clone());
            tokio::spawn(timeout(STORE_TIMEOUT, async move {
                let results = tokio::join!(
                    owners.write_heartbeat_or_probe(&records),
                    owners.observe_heartbeats(&records),
                    owners.advance_handover(&records)
                );
                if let Err(error) = results.0.and(results.1).and(results.2) {
                    tracing::debug!("cannot exchange heartbeats in the response store: {error:#}");
                }
            }));
        }
    }

    /// A full store keeps every heartbeat from changing, and still serves listings.
    pub async fn write_heartbeat_or_probe(&self, records: &Records) -> Result<()> {
        let has_peers = (self.state.lock().observations.keys()).any(|&owner| owner != self.own_id);
        let mut result = self.write_heartbeat(records).await;
        if matches!(result, Ok(false)) && has_peers {
            let path = self.own_id.get_object_path(PROBE_SUFFIX);
            result = records.objects.put(&path, "1".into()).await.map(|()| true);
            result = records.delete_object(&path).await.and(result);
        }
        let mut state = self.state.lock();
        state.record_write(Instant::now(), matches!(result, Ok(true)));
        state.has_write_error = result.is_err();
        result.map(drop)
    }

    /// Returns false if this process has no entries.
    async fn write_heartbeat(&self, records: &Records) -> Result<bool> {
        let (has_entries, is_overdue) = {
            let state = self.state.lock();
            (
                !(state.task_counts.is_empty() && state.released_entries.is_empty()),
                Arc::strong_count(&state.overdue_saves) > 1,
            )
        };
        if has_entries {
            let prefix = if is_overdue { OVERDUE_PREFIX } else { "" };
            let (content, started_at) =
                (format!("{prefix}{}", rand::random::<u64>()), Instant::now());
            (records.objects)
                .put(&self.own_id.get_heartbeat_path(), content.into())
                .await?;
            self.state.lock().heartbeat_at = Some(started_at);
        }
        Ok(has_entries)
    }

    async fn advance_handover(&self, records: &Records) -> Result<()> {
        let (path, handover) = (
            self.own_id.get_object_path(HANDOVER_SUFFIX),
            self.state.lock().handover,
        );
        let next = match handover {
            Handover::Requested => {
                records.objects.put(&path, PutPayload::new()).await?;
                Handover::Written
            }
            Handover::Written if records.objects.read_size(&path).await?.is_none() => {
                Handover::Acknowledged
            }
            _ => return Ok(()),
        };
        self.state.lock().handover = next;
        Ok(())
    }

    /// Also acknowledges the handovers of other processes.
    async fn observe_heartbeats(&self, records: &Records) -> Result<()> {
        let (started_at, directory) = (Instant::now(), OWNER_DIRECTORY.into());
        let listing = (records.objects.store.list_with_delimiter(Some(&directory))).await?;
        let directories = (listing.common_prefixes.iter())
            .filter_map(|path| Some((OwnerId::parse(path.filename()?)?, None)));
        let handovers = Vec::from_iter(listing.objects.iter().filter_map(|object| {
            OwnerId::parse(object.location.filename()?.strip_suffix(HANDOVER_SUFFIX)?)
                .filter(|&owner| owner != self.own_id)
        }));
        let heartbeats = listing.objects.into_iter().filter_map(|object| {
            let name = object.location.filename()?.strip_suffix(HEARTBEAT_SUFFIX)?;
            Some((OwnerId::parse(name)?, Some(object)))
        });
        let heartbeats = HashMap::from_iter(directories.chain(heartbeats));
        (self.state.lock()).record_heartbeats(started_at, Instant::now(), heartbeats);
        for owner in handovers {
            // The next listing repeats it after an error.
            _ = records
                .delete_object(&owner.get_object_path(HANDOVER_SUFFIX))
                .await;
        }
        Ok(())
    }
}

impl OwnerState {
    /// `heartbeats` is the result of a listing that ran from `started_at` to `now`.
    fn record_heartbeats(
        &mut self,
        started_at: Instant,
        now: Instant,
        heartbeats: HashMap<OwnerId, Option<ObjectMeta>>,
    ) {
        let mut previous = std::mem::take(&mut self.observations);
        // While this process could not reach the store, the others may not have either.
        if (self.observed_at.replace(now)).is_some_and(|time| now - time > OWNER_TIMEOUT) {
            previous.clear();
        }
        for (owner, heartbeat) in heartbeats {
            let first_seen_at = (previous.get(&owner))
                .filter(|observation| observation.heartbeat == heartbeat)
                .map_or(now, |observation| observation.first_seen_at);
            let observation = Observation {
                heartbeat,
                first_seen_at,
                last_seen_at: started_at,
            };
            self.observations.insert(owner, observation);
        }
    }

    fn record_write(&mut self, now: Instant, is_written: bool) {
        let period = (self.writable_period).filter(|&(_, last_at)| now - last_at <= OWNER_TIMEOUT);
        self.writable_period =
            is_written.then(|| (period.map_or(now, |(first_at, _)| first_at), now));
    }

    /// Returns for how long the heartbeat has been unchanged while this process could write.
    fn measure_silence(&self, observation: &Observation) -> Duration {
        self.writable_period
            .map_or(Duration::ZERO, |(first_at, last_at)| {
                observation.last_seen_at.min(last_at) - observation.first_seen_at.max(first_at)
            })
    }

    fn is_alive(&self, owner: OwnerId) -> bool {
        (self.observations.get(&owner))
            .is_some_and(|seen| self.measure_silence(seen) < OWNER_TIMEOUT)
    }
}

impl ResponseStore {
    pub fn get_owner_id(&self) -> OwnerId {
        self.owners.own_id
    }

    /// [`Self::save_ownership`] must follow.
    pub fn create_ownership(&self, tenant: &str, id: ResponseId, is_new: bool) -> Ownership {
        let (owners, serial) = (self.owners.clone(), rand::random::<u64>());
        *(owners.state.lock().task_counts.entry(id.secret)).or_default() += 1;
        let directory = owners.own_id.get_entry_directory().path;
        let entry = OrphanEntry {
            owner: owners.own_id,
            id,
            tenant: Some(tenant.to_owned()),
            path: format!("{directory}/{id}.{serial:016x}").into(),
            is_unpublished: is_new,
            may_be_incomplete: false,
        };
        Ownership { owners, entry }
    }

    /// Must succeed before the owner returns a background response's id or makes a claim.
    pub fn save_ownership(
        &self,
        ownership: &Ownership,
        deadline: Instant,
    ) -> impl Future<Output = Result<(), ApiError>> + use<> {
        let (entry, max_wait) = (
            ownership.entry.clone(),
            STORE_TIMEOUT.min(deadline - Instant::now()),
        );
        // An idle process has no heartbeat, so the others may count it as lost.
        let renewal = self.renew_heartbeat(Instant::now());
        let saving = self.run_task(max_wait, move |records| async move {
            if let Some(renewal) = renewal
                && let Err(error) = renewal.await
            {
                return Ok(Err(error));
            }
            let (path, tenant) = (entry.get_object_path(), entry.tenant.unwrap_or_default());
            let write_entry = || records.objects.put(&path, tenant.clone().into());
            // Another gateway may have just removed the empty directory.
            write_entry().or_else(|_| write_entry()).await.map(Ok)
        });
        async { saving.await? }
    }

    /// Returns a write that began at most [`MAX_HEARTBEAT_AGE`] before `now`, or `None` if such a write has succeeded.
    /// Callers share it, because concurrent writes of one key take seconds on some buckets. It runs until the last
    /// caller drops it.
    pub(super) fn renew_heartbeat(&self, now: Instant) -> Option<Shared<HeartbeatWrite>> {
        let is_recent = |started_at: Instant| now - started_at <= MAX_HEARTBEAT_AGE;
        let mut state = self.owners.state.lock();
        if state.heartbeat_at.is_some_and(is_recent) {
            return None;
        }
        if let Some((started_at, write)) = &state.renewal
            && is_recent(*started_at)
            && let Some(write) = write.upgrade()
            && write.peek().is_none()
        {
            return Some(write);
        }
        let owners = self.owners.clone();
        let write = self.run_task(STORE_TIMEOUT, move |records| async move {
            owners.write_heartbeat(&records).await
        });
        let write = write.boxed().shared();
        state.renewal = write.downgrade().map(|write| (now, write));
        Some(write)
    }

    /// The response must have an outcome.
    pub async fn end_ownership(&self, ownership: Ownership) {
        let entry = ownership.entry.clone();
        let result = self.delete_entry(&entry).await;
        drop(ownership);
        if result.is_ok() {
            (self.owners.state.lock().released_entries).remove(&entry.path);
        }
    }

    /// Until the result is dropped, this process's heartbeat says that it has not saved an outcome by its deadline.
    pub fn announce_overdue_save(&self) -> impl Sized + use<> {
        self.owners.state.lock().overdue_saves.clone()
    }

    /// See [`Self::announce_overdue_save`]. A store that rejects writes rejects that announcement too.
    pub async fn has_overdue_save(&self, owner: OwnerId) -> Result<bool, ApiError> {
        if self.owners.state.lock().has_write_error {
            return Ok(true);
        }
        let heartbeat = self.load_heartbeat(owner).await?;
        Ok(heartbeat.is_some_and(|content| content.starts_with(OVERDUE_PREFIX.as_bytes())))
    }

    pub async fn load_heartbeat(&self, owner: OwnerId) -> Result<Option<Bytes>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.read_content(&owner.get_heartbeat_path()).await
        })
        .await
    }

    /// Returns whether another process is known to recover orphans, which one of release 0.5.0 does not. The first
    /// call asks the others.
    pub fn find_successor(&self) -> bool {
        let handover = &mut self.owners.state.lock().handover;
        if *handover == Handover::None {
            *handover = Handover::Requested;
        }
        *handover == Handover::Acknowledged
    }

    pub fn has_task(&self, id: ResponseId) -> bool {
        (self.owners.state.lock().task_counts).contains_key(&id.secret)
    }

    /// Returns whether `owner` is a running process and, if it is this one, has a task for the response `id`.
    pub async fn is_owner_alive(&self, owner: OwnerId, id: ResponseId) -> Result<bool, ApiError> {
        let owners = self.owners.clone();
        if owner == owners.own_id {
            return Ok(self.has_task(id));
        }
        if !owners.state.lock().is_alive(owner) {
            self.run_task(STORE_TIMEOUT, move |records| async move {
                owners.observe_heartbeats(&records).await
            })
            .await?;
        }
        Ok(self.owners.state.lock().is_alive(owner))
    }

    /// Also removes the heartbeats of lost or idle processes without entries. An entry is listed until
    /// [`Self::delete_entry`].
    pub async fn list_orphans(&self) -> Vec<OrphanEntry> {
        let (mut orphans, lost_owners) = {
            let state = self.owners.state.lock();
            let lost_owners = (state.observations.iter())
                .filter(|&(&owner, _)| owner != self.owners.own_id && !state.is_alive(owner))
                .map(|(&owner, observation)| (owner, state.measure_silence(observation)));
            (
                Vec::from_iter(state.released_entries.values().cloned()),
                Vec::from_iter(lost_owners),
            )
        };
        for (owner, silence) in lost_owners {
            let owners = self.owners.clone();
            let listing = self.run_task(STORE_TIMEOUT, move |records| async move {
                let mut entries = list_entries(&records, owner, silence).await?;
                // A process that was only idle has changed its heartbeat before it wrote these.
                if !entries.is_empty() {
                    owners.observe_heartbeats(&records).await?;
                    if owners.state.lock().is_alive(owner) {
                        entries.clear();
                    }
                }
                Ok(entries)
            });
            orphans.extend(listing.await.unwrap_or_default());
        }
        orphans
    }

    /// Returns the orphans, and then the entries that become orphans when this process exits. One can be in both.
    pub async fn list_entries_at_exit(&self) -> Vec<OrphanEntry> {
        let has_tasks = !self.owners.state.lock().task_counts.is_empty();
        let (mut entries, owner) = (self.list_orphans().await, self.owners.own_id);
        if has_tasks {
            let listing = self.run_task(STORE_TIMEOUT, move |records| async move {
                list_entries(&records, owner, Duration::ZERO).await
            });
            entries.extend(listing.await.unwrap_or_default());
        }
        entries
    }

    /// Returns `None` if another gateway has removed the entry.
    pub async fn load_entry_tenant(&self, entry: &OrphanEntry) -> Result<Option<String>, ApiError> {
        if entry.tenant.is_some() {
            return Ok(entry.tenant.clone());
        }
        let path = entry.get_object_path();
        self.run_task(STORE_TIMEOUT, move |records| async move {
            let content = records.read_content(&path).await?;
            Ok(content.map(|bytes| String::from_utf8_lossy(&bytes).into()))
        })
        .await
    }

    pub async fn delete_entry(&self, entry: &OrphanEntry) -> Result<(), ApiError> {
        let path = entry.get_object_path();
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.delete_object(&path).await
        })
        .await?;
        (self.owners.state.lock().released_entries).remove(&entry.path);
        Ok(())
    }
}

/// `silence` is the time for which the heartbeat of `owner` has not changed.
async fn list_entries(
    records: &Records,
    owner: OwnerId,
    silence: Duration,
) -> Result<Vec<OrphanEntry>> {
    let directory = owner.get_entry_directory();
    let objects = records.objects.list_objects(&directory).await?;
    if objects.is_empty() {
        records.delete_object(&owner.get_heartbeat_path()).await?;
        records.objects.delete_empty_directory(&directory).await;
    }
    let parse_entry = |object: ObjectMeta| {
        Some(OrphanEntry {
            owner,
            id: ResponseId::parse(object.location.filename()?.split_once('.')?.0)?,
            tenant: None,
            path: object.location,
            is_unpublished: false,
            may_be_incomplete: silence < STORE_TIMEOUT + MAX_HEARTBEAT_AGE,
        })
    };
    Ok(objects.into_iter().filter_map(parse_entry).collect())
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::storage::objects::Objects;

    #[tokio::test]
    async fn an_entry_may_be_incomplete_until_the_timeout_of_a_save_after_the_last_heartbeat() {
        let records = Records {
            objects: Objects::new(Box::new(InMemory::new())),
            retention_seconds: 1,
        };
        let (owner, id) = (OwnerId(1), crate::storage::tests::create_id(1, 1));
        let mut path = owner.get_entry_directory();
        path.path = format!("{}/{id}.0", path.path).into();
        records.objects.put(&path, "tenant".into()).await.unwrap();
        for (silence_ms, expected) in [(11_249, true), (11_250, false)] {
            let silence = Duration::from_millis(silence_ms);
            let entries = list_entries(&records, owner, silence).await.unwrap();
            assert_eq!(entries[0].may_be_incomplete, expected);
        }
    }

    #[test]
    fn only_an_unchanged_heartbeat_in_uninterrupted_listings_is_a_loss() {
        let (mut state, owner, start) = (OwnerState::default(), OwnerId(1), Instant::now());
        let mut is_alive_at = |seconds, size| {
            let heartbeat = ObjectMeta {
                location: owner.get_heartbeat_path().path,
                last_modified: Default::default(),
                size,
                e_tag: None,
                version: None,
            };
            let now = start + Duration::from_secs(seconds);
            state.record_write(now, true);
            state.record_heartbeats(now, now, [(owner, Some(heartbeat))].into());
            state.is_alive(owner)
        };
        assert!(is_alive_at(0, 1) && is_alive_at(2, 1) && !is_alive_at(3, 1));
        assert!(is_alive_at(4, 2));
        assert!(is_alive_at(60, 2) && is_alive_at(62, 2) && !is_alive_at(63, 2));
    }

    #[test]
    fn a_heartbeat_is_not_missed_while_the_store_accepts_no_write() {
        for is_failure_reported in [false, true] {
            let (mut state, owner, start) = (OwnerState::default(), OwnerId(1), Instant::now());
            for seconds in 0..15 {
                let (now, is_writable) = (
                    start + Duration::from_secs(seconds),
                    !(1..10).contains(&seconds),
                );
                if is_writable || is_failure_reported {
                    state.record_write(now, is_writable);
                }
                state.record_heartbeats(now, now, [(owner, None)].into());
                assert_eq!(state.is_alive(owner), seconds < 13, "{seconds} s");
            }
        }
    }
}
