//! The commit of a response without `background`, which no gateway repeats.
//!
//! A write that has timed out can still take effect. A tombstone that is created only if the response is
//! absent fences it: whichever of the two arrives first is the outcome. The writer tries that before its
//! timeout, and when its stream ends without a commit. A reader does so only after the writer's timeout.
//!
//! A turn without a response is also what a restore has copied so far, so a reader never erases it. The save of
//! a stream has an entry in `owners` instead, from which any gateway erases the turn of an interrupted one.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use object_store::PutPayload;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::checksum::append_checksums;
use super::records::{RESPONSE, Records, TURN, get_path};
use super::{Ownership, ResponseId, ResponseStore, STORE_TIMEOUT, StoredInput, StoredOutput};
use crate::clock::get_unix_time;
use crate::error::ApiError;
use crate::requests::Failure;

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum CommitState {
    Committed,
    /// No commit can take effect, or the response was deleted.
    Precluded,
    Undecided,
}

/// Fences a response whose id a client has, unless it is committed. Otherwise its readers could not tell it
/// from one in progress before its deadline.
pub(crate) struct CommitGuard {
    store: Arc<ResponseStore>,
    tenant: String,
    id: ResponseId,
    /// Present once the save has begun.
    ownership: Option<Ownership>,
    pub is_committed: bool,
    /// Follows the fence. Its argument is true if the store has shown that the commit preceded the fence.
    pub on_fence: Option<Box<dyn FnOnce(bool) + Send + Sync>>,
}

impl CommitGuard {
    /// The result must precede the write of the turn.
    pub fn begin_save(&mut self, deadline: Instant) -> BoxFuture<'static, Result<(), ApiError>> {
        let ownership = self.store.create_ownership(&self.tenant, self.id, false);
        (self
            .store
            .save_ownership(self.ownership.insert(ownership), deadline))
        .boxed()
    }
}

impl Drop for CommitGuard {
    fn drop(&mut self) {
        let (store, tenant, id) = (
            self.store.clone(),
            std::mem::take(&mut self.tenant),
            self.id,
        );
        let (ownership, is_committed) = (self.ownership.take(), self.is_committed);
        let on_fence = self.on_fence.take();
        self.store.runtime.spawn(async move {
            let result = match is_committed {
                true => Ok(true),
                false => {
                    store
                        .abandon_response(tenant, id, ownership.is_some())
                        .await
                }
            };
            if let Some(on_fence) = on_fence {
                on_fence(matches!(result, Ok(true)));
            }
            // After an error the entry becomes an orphan, whose recovery repeats this.
            if result.is_ok()
                && let Some(ownership) = ownership
            {
                store.end_ownership(ownership).await;
            }
        });
    }
}

impl ResponseStore {
    /// See [`Records::abandon_response`].
    pub async fn abandon_response(
        &self,
        tenant: String,
        id: ResponseId,
        may_have_turn: bool,
    ) -> Result<bool, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.abandon_response(&tenant, id, may_have_turn, get_unix_time())).await
        })
        .await
    }

    pub fn create_commit_guard(self: &Arc<Self>, tenant: String, id: ResponseId) -> CommitGuard {
        CommitGuard {
            store: self.clone(),
            tenant,
            id,
            ownership: None,
            is_committed: false,
            on_fence: None,
        }
    }

    /// Follows a read that has missed the response. Returns true if that read must be repeated, and false if
    /// its miss is final. It fences the commit only if `max_wait` is at least [`STORE_TIMEOUT`].
    pub(super) async fn wait_for_commit(
        &self,
        tenant: String,
        id: ResponseId,
        max_wait: Duration,
    ) -> Result<bool, ApiError> {
        let now = get_unix_time();
        if id.is_background() || now > id.expires_at || !id.is_bound_to_tenant(&tenant) {
            return Ok(false);
        }
        let waiting = self.run_task(2 * max_wait, move |records| async move {
            (records.wait_for_commit(&tenant, id, now, max_wait, STORE_TIMEOUT)).await
        });
        match waiting.await? {
            CommitState::Undecided => Err(ApiError::report_undecided_response()),
            state => Ok(state == CommitState::Committed),
        }
    }

    /// Returns the JSON of the response once it is durable, and fails by `deadline`. After any error but
    /// [`ApiError::report_unknown_outcome`], the response is never stored.
    pub async fn commit_response(
        &self,
        tenant: String,
        id: ResponseId,
        (input, output): (Arc<StoredInput>, StoredOutput),
        deadline: Instant,
    ) -> Result<Bytes, ApiError> {
        let deadline = deadline.min(Instant::now() + STORE_TIMEOUT);
        let (turn_tenant, items, response) = (tenant.clone(), output.items, output.response);
        let writing = self.run_task(deadline - Instant::now(), move |records| async move {
            (records.write_turn(&turn_tenant, id, &input, &items, get_unix_time())).await
        });
        if !writing.await? {
            return Err(Failure::Revoked.into());
        }
        let max_wait = deadline - Instant::now();
        if max_wait.is_zero() {
            return Err(Failure::StoreFailed.into());
        }
        let (commit_tenant, content) = (tenant.clone(), response.clone());
        let committing = self.run_task(max_wait, move |records| async move {
            (records.commit_or_fence(&commit_tenant, id, content, max_wait * 3 / 4)).await
        });
        if (committing.await).map_err(|_| ApiError::report_unknown_outcome())? {
            return Ok(response);
        }
        // Unlike a fence, a deletion or an abandonment also erases the turn.
        let reading = self.run_task(deadline - Instant::now(), move |records| async move {
            (records.objects.read_size(&get_path(&tenant, id, TURN))).await
        });
        match reading.await? {
            Some(0) => Err(Failure::Revoked.into()),
            _ => Err(Failure::StoreFailed.into()),
        }
    }
}

impl Records {
    /// Returns whether `response` is stored. Otherwise it never will be. A write that fails, or takes
    /// `fence_delay`, is fenced.
    pub async fn commit_or_fence(
        &self,
        tenant: &str,
        id: ResponseId,
        response: Bytes,
        fence_delay: Duration,
    ) -> Result<bool> {
        let (path, write_end) = (get_path(tenant, id, RESPONSE), CancellationToken::new());
        let commit = async {
            let _guard = write_end.clone().drop_guard();
            let creating = self.create_object(&path, append_checksums(id, response, &[]));
            let result = (creating.await)
                .inspect_err(|error| tracing::warn!("the response store failed: {error:#}"));
            anyhow::Ok(result?.is_none())
        };
        let is_fence_sent = AtomicBool::new(false);
        let fence = async {
            _ = timeout(fence_delay, write_end.cancelled()).await;
            is_fence_sent.store(true, Ordering::Relaxed);
            anyhow::Ok(self.fence_commit(tenant, id).await?.is_some())
        };
        match select(pin!(commit), pin!(fence)).await {
            // A server whose lock has expired can accept both writes, and then keeps the later one.
            Either::Left((Ok(true), fence)) if is_fence_sent.load(Ordering::Relaxed) => {
                match fence.await {
                    Ok(false) => Ok(self.read_object(&path).await?.is_some()),
                    _ => Ok(true),
                }
            }
            Either::Left((Err(_), fence)) => fence.await,
            Either::Right((Err(_), commit)) => commit.await,
            Either::Left((result, _)) | Either::Right((result, _)) => result,
        }
    }

    /// Returns the object of the response if its commit has preceded the fence.
    async fn fence_commit(&self, tenant: &str, id: ResponseId) -> Result<Option<Bytes>> {
        (self.create_object(&get_path(tenant, id, RESPONSE), PutPayload::new())).await
    }

    /// Fences the commit, and erases the turn unless the commit has preceded the fence. Returns whether it has.
    pub async fn abandon_response(
        &self,
        tenant: &str,
        id: ResponseId,
        may_have_turn: bool,
        now: u64,
    ) -> Result<bool> {
        self.mark_tombstone(tenant, id, now).await?;
        let is_committed = self.fence_commit(tenant, id).await?.is_some();
        if !is_committed && may_have_turn {
            let path = get_path(tenant, id, TURN);
            self.objects.put(&path, PutPayload::new()).await?;
            (self
                .objects
                .delete_temporary_files(&get_path(tenant, id, "")))
            .await?;
        }
        Ok(is_committed)
    }

    /// Polls the outcome of a response without `background` for `max_wait`. It then fences the commit if
    /// the turn has existed for `writer_timeout`.
    pub async fn wait_for_commit(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
        max_wait: Duration,
        writer_timeout: Duration,
    ) -> Result<CommitState> {
        let [path, turn_path] = [RESPONSE, TURN].map(|kind| get_path(tenant, id, kind));
        let has_turn = self.objects.read_size(&turn_path).await?.is_some();
        // A writer sends its commit after its turn, and before its deadline.
        let may_commit = has_turn || id.is_within_deadline(now);
        let started_at = Instant::now();
        loop {
            match self.objects.read_size(&path).await? {
                Some(1..) => return Ok(CommitState::Committed),
                None if may_commit && started_at.elapsed() >= max_wait => break,
                None if may_commit => sleep(COMMIT_POLL_INTERVAL).await,
                _ => return Ok(CommitState::Precluded),
            }
        }
        // The writer's timeout has started before its turn existed, so no wall clock takes part.
        if !has_turn || started_at.elapsed() < writer_timeout {
            return Ok(CommitState::Undecided);
        }
        Ok(match self.fence_commit(tenant, id).await? {
            Some(_) => CommitState::Committed,
            None => CommitState::Precluded,
        })
    }
}
