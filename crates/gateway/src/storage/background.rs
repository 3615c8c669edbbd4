//! The objects of a response in progress, most of which only a background response has. `records` lists their paths.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use object_store::PutPayload;

use super::checksum::{VerifiedObject, append_checksums};
use super::objects::ObjectPath;
use super::records::{
    CACHED_TOKENS, COMPLETION_MARKER, EVENTS, INPUT, Outcome, PENDING, PROMPT, REPLACED, RESPONSE,
    Records, TURN, get_path, log_cleanup_error,
};
use super::turn::{Turn, encode_turn};
use super::{ResponseId, ResponseStore, STORE_TIMEOUT, StoredInput};
use crate::clock::get_unix_time;
use crate::error::ApiError;

/// What the store has of a response.
#[derive(Debug, PartialEq)]
pub(crate) enum ResponseState {
    /// It is unknown, expired or deleted, or it is in progress and not a background response.
    Absent,
    /// What its gateway has recorded of the request.
    Pending(Bytes),
    /// Its JSON.
    Final(Bytes),
}

impl Records {
    /// Returns false if the recovery of its entry has discarded the response.
    pub async fn write_pending(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        record: Bytes,
        prompt: Bytes,
    ) -> Result<bool> {
        self.open_conversation(tenant, id, input, get_unix_time())
            .await?;
        let [input_path, pending_path, prompt_path] =
            [INPUT, PENDING, PROMPT].map(|kind| get_path(tenant, id, kind));
        let turn = encode_turn(input, &[], id.expires_at, Some(self.retention_seconds))?;
        // An attempt that has failed can still take effect, and must not replace the tombstones of a deletion.
        let (other_input, other_record, _) = futures::try_join!(
            self.create_object(&input_path, turn),
            self.create_object(&pending_path, append_checksums(id, record, &[])),
            self.create_object(&prompt_path, append_checksums(id, prompt, &[]))
        )?;
        // The prompt also has a tombstone once another gateway has stored the answer.
        Ok(other_input.is_none() && other_record.is_none())
    }

    /// Returns whether the response is still pending. Otherwise `record` and `prompt` are not kept.
    pub async fn replace_pending(
        &self,
        tenant: &str,
        id: ResponseId,
        record: Bytes,
        prompt: Bytes,
        now: u64,
    ) -> Result<bool> {
        let is_pending = async || -> Result<bool> {
            Ok(matches!(
                self.read_state(tenant, id, now).await?,
                ResponseState::Pending(_)
            ))
        };
        if is_pending().await? {
            let replacing = async {
                if self.objects.directory.is_some() {
                    (self
                        .objects
                        .put(&get_path(tenant, id, REPLACED), PutPayload::new()))
                    .await?;
                }
                let fence = get_path(tenant, id, RESPONSE);
                for (kind, content) in [(PROMPT, prompt), (PENDING, record)] {
                    let (path, payload) = (
                        get_path(tenant, id, kind),
                        append_checksums(id, content, &[]),
                    );
                    self.objects.replace_object(&path, payload, &fence).await?;
                }
                Ok(true)
            };
            // An outcome makes the replacement fail.
            let result = replacing.await;
            // Whoever writes an outcome after this check deletes the record after that write.
            if is_pending().await? {
                return result;
            }
            self.delete_pending(tenant, id).await?;
        }
        Ok(false)
    }

    /// Follows the outcome, and precedes the erasure of the prompt and the record. The marker spares most responses
    /// the listing of their conversation. A replacement whose marker this misses finds the outcome.
    pub async fn cancel_replacements(&self, tenant: &str, id: ResponseId) -> Result<()> {
        if self.objects.directory.is_some()
            && (self.read_content(&get_path(tenant, id, REPLACED)).await?).is_some()
        {
            self.objects
                .cancel_writes(&get_path(tenant, id, ""))
                .await?;
        }
        Ok(())
    }

    /// Follows the outcome. The prompt includes the earlier turns, whose deletions do not look for it, so no late
    /// write may put it back. A write to a bucket cannot be cancelled, and only a tombstone rejects it.
    pub async fn delete_pending(&self, tenant: &str, id: ResponseId) -> Result<()> {
        self.cancel_replacements(tenant, id).await?;
        let paths = [INPUT, PROMPT, PENDING].map(|kind| get_path(tenant, id, kind));
        let [input_path, _, pending_path] = &paths;
        futures::try_join!(
            self.delete_object(input_path),
            self.erase_prompt(tenant, id),
            self.delete_object(pending_path)
        )?;
        self.restore_tombstones(tenant, id, &paths).await
    }

    async fn erase_prompt(&self, tenant: &str, id: ResponseId) -> Result<()> {
        let path = get_path(tenant, id, PROMPT);
        match self.objects.directory {
            Some(_) => self.delete_object(&path).await,
            None => self.objects.put(&path, PutPayload::new()).await,
        }
    }

    /// Like [`Self::delete_pending`], for a response whose first save or cleanup may have been interrupted.
    /// Without `has_outcome`, no client has its id.
    pub async fn discard_pending(
        &self,
        tenant: &str,
        id: ResponseId,
        has_outcome: bool,
        now: u64,
    ) -> Result<()> {
        self.objects
            .cancel_writes(&get_path(tenant, id, ""))
            .await?;
        if has_outcome || self.objects.directory.is_some() {
            return self.delete_pending(tenant, id).await;
        }
        self.mark_tombstone(tenant, id, now).await?;
        let paths = [INPUT, PROMPT, PENDING].map(|kind| get_path(tenant, id, kind));
        let write_tombstone = |path| self.objects.put(path, PutPayload::new());
        (try_join_all(paths.iter().map(write_tombstone)).await).map(drop)
    }

    /// Follows the removal of `paths`. If the response is deleted, their tombstones must stay to reject
    /// late writes. A deletion that this check misses writes them afterwards.
    async fn restore_tombstones(
        &self,
        tenant: &str,
        id: ResponseId,
        paths: &[ObjectPath],
    ) -> Result<()> {
        for kind in [RESPONSE, TURN] {
            if self.objects.read_size(&get_path(tenant, id, kind)).await? != Some(0) {
                return Ok(());
            }
        }
        let write_tombstone = |path| self.objects.put(path, PutPayload::new());
        (try_join_all(paths.iter().map(write_tombstone)).await).map(drop)
    }

    pub async fn read_state(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
    ) -> Result<ResponseState> {
        // In this order, because the pending record is deleted after the outcome is written.
        let record = match id.is_background() {
            true => self.read_object(&get_path(tenant, id, PENDING)).await?,
            false => None,
        };
        Ok(match self.read_outcome(tenant, id, now).await? {
            Outcome::Removed => ResponseState::Absent,
            Outcome::Stored(response) => ResponseState::Final(response),
            Outcome::Missing => match record {
                Some(record) => ResponseState::Pending(VerifiedObject::decode(id, record)?.content),
                None => ResponseState::Absent,
            },
        })
    }

    pub async fn read_input(&self, tenant: &str, id: ResponseId) -> Result<Option<StoredInput>> {
        let Some(content) = self.read_object(&get_path(tenant, id, INPUT)).await? else {
            return Ok(None);
        };
        let turn = Turn::decode(content)?;
        Ok(Some(StoredInput {
            salt: turn.salt,
            ancestors: turn.parse_ancestors()?,
            history_bytes: 0,
            parent_expires_at: 0,
            retention_seconds: turn.retention_seconds,
            items: turn.items,
        }))
    }

    /// Stores the failed or cancelled `response` unless there is an outcome. Returns the one outcome, or
    /// `None` after a deletion. `events` is empty unless the caller has those of a failed response.
    /// If `response` becomes the outcome, the call of `on_commit` precedes the removal of the other objects.
    pub async fn abort_response(
        &self,
        tenant: &str,
        id: ResponseId,
        (response, events): (Bytes, Bytes),
        on_commit: impl FnOnce(),
    ) -> Result<Option<Bytes>> {
        let events_path = get_path(tenant, id, EVENTS);
        let has_events = !events.is_empty()
            && (self
                .create_object(&events_path, events.clone().into())
                .await?)
                .is_none();
        let object = append_checksums(id, response.clone(), if has_events { &events } else { &[] });
        match self
            .create_object(&get_path(tenant, id, RESPONSE), object)
            .await?
        {
            Some(other) if other.is_empty() => return Ok(None),
            Some(other) => return Ok(Some(VerifiedObject::decode(id, other)?.content)),
            None => on_commit(),
        }
        // A gateway that has completed the answer writes these first.
        let clean_up = async {
            for kind in [TURN].into_iter().chain((!has_events).then_some(EVENTS)) {
                (self
                    .objects
                    .put(&get_path(tenant, id, kind), PutPayload::new()))
                .await?;
            }
            self.delete_pending(tenant, id).await
        };
        log_cleanup_error(clean_up.await);
        Ok(Some(response))
    }
}

impl ResponseStore {
    /// For a response without `background`, whose `input` has at least [`super::MIN_OFFLOADED_BYTES`].
    pub async fn save_input(
        &self,
        tenant: String,
        id: ResponseId,
        input: Arc<StoredInput>,
    ) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.open_conversation(&tenant, id, &input, get_unix_time())).await?;
            // It must not replace the tombstone of a deletion.
            let (path, content) = (
                get_path(&tenant, id, INPUT),
                encode_turn(&input, &[], id.expires_at, None)?,
            );
            records
                .objects
                .put_if_absent(&path, content)
                .await
                .map(drop)
        })
        .await
    }

    /// `is_saved` says that [`Self::save_input`] has succeeded.
    pub async fn delete_input(
        &self,
        tenant: String,
        id: ResponseId,
        is_saved: bool,
    ) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            let path = get_path(&tenant, id, INPUT);
            records.delete_object(&path).await?;
            // A successful write to a bucket can have had an earlier attempt, which may still take effect.
            if !is_saved || records.objects.directory.is_none() {
                records.restore_tombstones(&tenant, id, &[path]).await?;
            }
            Ok(())
        })
        .await
    }

    /// The first `count` stays.
    pub async fn save_cached_tokens(
        &self,
        tenant: String,
        id: ResponseId,
        count: u32,
    ) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            let path = get_path(&tenant, id, CACHED_TOKENS);
            (records
                .objects
                .put_if_absent(&path, count.to_string().into())
                .await)
                .map(drop)
        })
        .await
    }

    pub async fn load_cached_tokens(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<u32>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            let content = records
                .read_object(&get_path(&tenant, id, CACHED_TOKENS))
                .await?;
            Ok(content.and_then(|content| str::from_utf8(&content).ok()?.parse().ok()))
        })
        .await
    }

    /// Returns whether the response has an outcome or a tombstone. No clock takes part.
    pub async fn has_outcome(&self, tenant: String, id: ResponseId) -> Result<bool, ApiError> {
        Ok(self.load_size(tenant, id, RESPONSE).await?.is_some())
    }

    /// Unlike [`Self::has_outcome`], it returns false for a tombstone.
    pub async fn has_final_response(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<bool, ApiError> {
        Ok(self.load_size(tenant, id, RESPONSE).await? > Some(0))
    }

    /// Returns whether the deleted background response was complete.
    pub async fn was_completed(&self, tenant: String, id: ResponseId) -> Result<bool, ApiError> {
        Ok((self.load_size(tenant, id, COMPLETION_MARKER).await?).is_some())
    }

    pub async fn load_events_size(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<usize, ApiError> {
        Ok(self.load_size(tenant, id, EVENTS).await?.unwrap_or(0) as usize)
    }

    async fn load_size(
        &self,
        tenant: String,
        id: ResponseId,
        kind: &'static str,
    ) -> Result<Option<u64>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.objects.read_size(&get_path(&tenant, id, kind))).await
        })
        .await
    }

    /// Returns `None` once the response has an outcome, and for a response of release 0.5.0.
    pub async fn load_prompt(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<Bytes>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            let object = records.read_object(&get_path(&tenant, id, PROMPT)).await?;
            (object.map(|object| Ok(VerifiedObject::decode(id, object)?.content))).transpose()
        })
        .await
    }

    pub async fn has_prompt(&self, tenant: String, id: ResponseId) -> Result<bool, ApiError> {
        Ok(self.load_size(tenant, id, PROMPT).await? > Some(0))
    }

    /// The response can then no longer be restarted.
    pub async fn erase_prompt(&self, tenant: String, id: ResponseId) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.erase_prompt(&tenant, id).await
        })
        .await
    }

    /// See [`Records::discard_pending`].
    pub async fn discard_pending(
        &self,
        tenant: String,
        id: ResponseId,
        has_outcome: bool,
    ) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            (records.discard_pending(&tenant, id, has_outcome, get_unix_time())).await
        })
        .await
    }
}
