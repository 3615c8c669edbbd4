//! Stored responses, which `previous_response_id` continues. Their text cannot be recomputed, so it is
//! kept in an object store that all gateways share. See `journal/stored-responses.md`.

mod background;
mod checksum;
mod claims;
mod commit;
mod directory;
mod events;
mod expiry;
mod files;
mod id;
mod objects;
mod owners;
mod records;
#[cfg(test)]
mod tests;
mod turn;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use kvfleet_config::GatewayConfig;
use kvfleet_protocol::{BlockKey, DeploymentId};
use kvfleet_transport::retain_blocking_thread;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::background::ResponseState;
pub(crate) use self::claims::ClaimHolder;
pub(crate) use self::commit::CommitGuard;
pub(crate) use self::directory::StoreDirectory;
use self::id::compose_secret;
pub(crate) use self::id::{ResponseId, derive_stream_key};
use self::objects::Objects;
use self::owners::{OWNER_DIRECTORY, Owners};
pub(crate) use self::owners::{OrphanEntry, OwnerId, Ownership};
use self::records::{CONVERSATION_DIRECTORY, MARKER_DIRECTORY, Records};
pub(crate) use self::records::{History, ResponseStatus, StoredInput, StoredOutput};
use crate::clock::{get_unix_time, to_unix_milliseconds};
use crate::error::ApiError;
use crate::requests::Failure;

/// The longest wait for the store in one call, retries included.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the calls for a background response are repeated while the store fails.
pub(crate) const MAX_OUTAGE: Duration = Duration::from_secs(3600);

/// A smaller input stays in memory until its response is saved, unless that is a background response.
pub(crate) const MIN_OFFLOADED_BYTES: usize = 16 << 10;

/// The longest wait for a history, whose request may hold reservations meanwhile.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// A store is stalled once a probe has had no answer for this long, until it or a faster read succeeds.
const STALL_THRESHOLD: Duration = Duration::from_millis(250);

/// The store's I/O runs on a thread of its own, so that it never delays a request that does not use it.
pub(crate) struct ResponseStore {
    records: Arc<Records>,
    owners: Arc<Owners>,
    /// Present while a probe waits for its answer.
    probe_started_at: Arc<Mutex<Option<Instant>>>,
    pub runtime: Handle,
    _stop_guard: DropGuard,
}

impl ResponseStore {
    /// Returns `None` if `config` has no store. An S3 bucket need not be reachable yet. With a retention of 0,
    /// earlier responses still need their deletion and expiry.
    pub fn open(config: &GatewayConfig) -> anyhow::Result<Option<Self>> {
        let Some(location) = &config.response_store else {
            return Ok(None);
        };
        let records = open_records(location, config.response_retention)
            .with_context(|| format!("cannot open gateway.response_store {location:?}"))?;
        let records = Arc::new(records);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        retain_blocking_thread(runtime.handle());
        runtime.spawn(expiry::remove_expired_periodically(records.clone()));
        let owners = Owners::new();
        runtime.spawn(owners.clone().exchange_heartbeats(records.clone()));
        let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
        let stop_guard = stop.clone().drop_guard();
        std::thread::Builder::new()
            .name("response-store".into())
            .spawn(move || {
                runtime.block_on(stop.cancelled());
                runtime.shutdown_background();
            })?;
        Ok(Some(Self {
            records,
            owners,
            probe_started_at: Arc::default(),
            runtime: handle,
            _stop_guard: stop_guard,
        }))
    }

    /// Returns `None` for a bucket.
    pub fn get_directory(&self) -> Option<Arc<StoreDirectory>> {
        self.records.objects.directory.clone()
    }

    /// `byte_count` is [`ResponseId::byte_count`] without the ancestors' turns.
    pub fn create_id(
        &self,
        stream_secret: u64,
        input: &StoredInput,
        (deployment, prompt_tokens, first_key): (DeploymentId, u32, Option<&BlockKey>),
        byte_count: usize,
        deadline: Instant,
        is_background: bool,
    ) -> ResponseId {
        let deadline_ms = to_unix_milliseconds(deadline);
        ResponseId {
            conversation: (input.ancestors.first())
                .map_or_else(rand::random, |parent| parent.conversation),
            secret: compose_secret(stream_secret, deadline_ms, is_background),
            expires_at: deadline_ms.div_ceil(1000) + self.records.retention_seconds,
            prompt_tokens,
            first_key: first_key.map_or(0, |key| u128::from_le_bytes(key.0)),
            deployment_tag: deployment.to_tag(),
            byte_count: (input.history_bytes + byte_count)
                .try_into()
                .unwrap_or(u32::MAX),
        }
    }

    /// Starts a probe unless one is waiting, and returns whether the store is stalled.
    pub fn probe_for_stall(&self) -> bool {
        let start_probe = || {
            let (records, started_at) = (self.records.clone(), self.probe_started_at.clone());
            self.runtime.spawn(async move {
                let probing = async {
                    while !matches!(
                        timeout(HISTORY_TIMEOUT, records.objects.send_probe()).await,
                        Ok(Ok(()))
                    ) {
                        sleep(STALL_THRESHOLD).await;
                    }
                };
                // After an outage, the probe can be in its backoff or on a dead connection.
                tokio::select! {
                    () = probing => {}
                    () = records.objects.timely_read.notified() => {}
                }
                *started_at.lock() = None;
            });
            Instant::now()
        };
        let started_at = *self.probe_started_at.lock().get_or_insert_with(start_probe);
        started_at.elapsed() > STALL_THRESHOLD
    }

    /// Returns the JSON of the background response once it is durable. After a failure of the store, it must
    /// be repeated. See [`Records::write_response_with_callback`] for `on_events`.
    pub async fn save_response(
        &self,
        tenant: String,
        id: ResponseId,
        (input, output): (StoredInput, StoredOutput),
        on_events: impl FnOnce() + Send + 'static,
    ) -> Result<Bytes, ApiError> {
        let saving = self.run_task(STORE_TIMEOUT, move |records| async move {
            records
                .write_response_with_callback(
                    &tenant,
                    id,
                    &input,
                    output,
                    get_unix_time(),
                    on_events,
                )
                .await
        });
        saving.await?.ok_or(Failure::Revoked.into())
    }

    /// See [`Records::finish_interrupted_save`].
    pub async fn finish_interrupted_save(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<Bytes>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.finish_interrupted_save(&tenant, id, get_unix_time())).await
        })
        .await
    }

    /// Returns `None` unless the response and all its ancestors exist.
    pub async fn load_history(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<History>, ApiError> {
        let read_history = |tenant: String| {
            self.run_task(HISTORY_TIMEOUT, move |records| async move {
                records.read_history(&tenant, id, get_unix_time()).await
            })
        };
        match read_history(tenant.clone()).await? {
            None if (self.wait_for_commit(tenant.clone(), id, HISTORY_TIMEOUT / 2)).await? => {
                read_history(tenant).await
            }
            history => Ok(history),
        }
    }

    pub async fn load_state(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<ResponseState, ApiError> {
        let read_state = |tenant: String| {
            self.run_task(STORE_TIMEOUT, move |records| async move {
                records.read_state(&tenant, id, get_unix_time()).await
            })
        };
        match read_state(tenant.clone()).await? {
            ResponseState::Absent
                if (self.wait_for_commit(tenant.clone(), id, STORE_TIMEOUT)).await? =>
            {
                read_state(tenant).await
            }
            state => Ok(state),
        }
    }

    /// Returns whether the response existed. One that is in progress can no longer be stored.
    pub async fn delete_response(&self, tenant: String, id: ResponseId) -> Result<bool, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.delete_response(&tenant, id, get_unix_time()).await
        })
        .await
    }

    /// Succeeds once any gateway can continue the background response, and fails by `deadline`.
    pub async fn save_pending(
        &self,
        tenant: String,
        id: ResponseId,
        (input, record, prompt): (Arc<StoredInput>, Bytes, Bytes),
        deadline: Instant,
    ) -> Result<(), ApiError> {
        let writing = self.run_task(
            STORE_TIMEOUT.min(deadline - Instant::now()),
            move |records| async move {
                records
                    .write_pending(&tenant, id, &input, record, prompt)
                    .await
            },
        );
        // A timeout accepts writes that end during a pause of this thread, although a recovery may
        // have erased the earlier ones by then.
        (writing.await? && Instant::now() < deadline)
            .then_some(())
            .ok_or(Failure::StoreFailed.into())
    }

    /// Fails with [`Failure::Revoked`] if the background response has an outcome or was deleted.
    pub async fn replace_pending(
        &self,
        tenant: String,
        id: ResponseId,
        record: Bytes,
        prompt: Bytes,
    ) -> Result<(), ApiError> {
        let replacing = self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.replace_pending(&tenant, id, record, prompt, get_unix_time())).await
        });
        replacing
            .await?
            .then_some(())
            .ok_or(Failure::Revoked.into())
    }

    /// Returns `None` once the background response has an outcome.
    pub async fn load_input(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<StoredInput>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.read_input(&tenant, id).await
        })
        .await
    }

    pub async fn load_events(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<Bytes>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.read_events(&tenant, id).await
        })
        .await
    }

    /// See [`Records::abort_response`].
    pub async fn abort_response(
        &self,
        tenant: String,
        id: ResponseId,
        content: (Bytes, Bytes),
        on_commit: impl FnOnce() + Send + 'static,
    ) -> Result<Option<Bytes>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records
                .abort_response(&tenant, id, content, on_commit)
                .await
        })
        .await
    }

    fn run_task<T, F, S>(
        &self,
        max_wait: Duration,
        start_task: S,
    ) -> impl Future<Output = Result<T, ApiError>> + use<T, F, S>
    where
        T: Send + 'static,
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
        S: FnOnce(Arc<Records>) -> F,
    {
        let task = AbortOnDropHandle::new(self.runtime.spawn(start_task(self.records.clone())));
        async move {
            let result: anyhow::Result<T> = async { timeout(max_wait, task).await?? }.await;
            result.map_err(|error| {
                tracing::warn!("the response store failed: {error:#}");
                if error.is::<checksum::DamagedObject>() {
                    ApiError::report_damaged_response()
                } else if error.is::<directory::AbsentVolume>() {
                    ApiError::report_absent_volume()
                } else {
                    Failure::StoreFailed.into()
                }
            })
        }
    }
}

fn open_records(location: &str, retention: Duration) -> anyhow::Result<Records> {
    Ok(Records {
        objects: Objects::open(
            location,
            &[CONVERSATION_DIRECTORY, MARKER_DIRECTORY, OWNER_DIRECTORY],
        )?,
        retention_seconds: retention.as_millis().div_ceil(1000) as u64,
    })
}
