//! The commit of a response without `background`, which no gateway repeats.
//!
//! A write that has timed out can still take effect. A tombstone that is created only if the response is
//! absent fences it: whichever of the two arrives first is the outcome. The writer tries that before its
//! timeout, and so does each reader that finds a turn without a response.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use object_store::PutPayload;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::checksum::append_checksums;
use super::records::{RESPONSE, Records, TURN, get_path};
use super::{ResponseId, ResponseStore, STORE_TIMEOUT, StoredInput, StoredOutput};
use crate::clock::get_unix_time;
use crate::error::ApiError;
use crate::requests::Failure;

/// A reader fences a commit after this many polls, so that it does not fail a save that is about to succeed.
const COMMIT_POLL_COUNT: u32 = 10;
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl ResponseStore {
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
        // Unlike a fence, a deletion also erases the turn.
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
        let fence = async {
            _ = timeout(fence_delay, write_end.cancelled()).await;
            Ok(self.fence_commit(tenant, id).await?.is_some())
        };
        Ok(select_ok([commit.boxed(), fence.boxed()]).await?.0)
    }

    /// Returns the object of the response if its commit has preceded the fence.
    async fn fence_commit(&self, tenant: &str, id: ResponseId) -> Result<Option<Bytes>> {
        (self.create_object(&get_path(tenant, id, RESPONSE), PutPayload::new())).await
    }

    /// Returns the object of the response, which may be a tombstone. `None` means that no commit has been sent,
    /// unless it is a background response, which is pending until then.
    pub async fn read_settled_response(
        &self,
        tenant: &str,
        id: ResponseId,
    ) -> Result<Option<Bytes>> {
        let [path, turn_path] = [RESPONSE, TURN].map(|kind| get_path(tenant, id, kind));
        let response = self.read_content(&path).await?;
        if response.is_some()
            || id.is_background()
            || self.objects.read_size(&turn_path).await?.is_none()
        {
            return Ok(response);
        }
        for _ in 0..COMMIT_POLL_COUNT {
            sleep(COMMIT_POLL_INTERVAL).await;
            if let Some(response) = self.read_content(&path).await? {
                return Ok(Some(response));
            }
        }
        Ok(Some(
            self.fence_commit(tenant, id).await?.unwrap_or_default(),
        ))
    }
}
