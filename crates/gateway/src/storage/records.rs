//! The objects of stored responses.
//!
//! | Path | Content |
//! | --- | --- |
//! | `conversations/NAME/ID.turn` | A [`Turn`] |
//! | `conversations/NAME/ID.response` | The body of `GET /v1/responses/ID`, and the checksums of it and of its events |
//! | `conversations/NAME/ID.events` | The events of a completed or failed background response, without the last. Those of a completed one follow a comment line with its `ID.response`. |
//! | `conversations/NAME/ID.pending`, `ID.input`, `ID.prompt` | The options, the input and the tokenized prompt of a background response, until its outcome. Another response can have the input too. |
//! | `conversations/NAME/ID.replaced` | Nothing. In a directory, it precedes every replacement of `ID.prompt` or `ID.pending`. |
//! | `conversations/NAME/ID.completed` | Nothing. It precedes the tombstones of a background response that was complete. |
//! | `conversations/NAME/ID.cached-tokens` | The count of the first attempt of a background response, if it differs from that in `ID.prompt` |
//! | `conversations/NAME/ID.expiry` | The expiry of a background response whose save was repeated after its turn was written |
//! | `conversations/NAME/ID.claim-N` | The kind and the owner of the [`crate::requests::Claim`] that took fencing token N |
//! | `conversations/NAME/ID.claim-N-result` | Whether that claim was confirmed, or a restart overtook it |
//! | `conversations/NAME/ID.generation-N` | A fencing token under which the answer began again from its prompt |
//! | `owners/` | See `owners`. |
//! | `expiry/HOUR/NAME` | Nothing. See `expiry`. |
//!
//! `NAME` is a hash of the tenant and [`ResponseId::conversation`]. A turn, a response and its events are
//! created only if absent, and the response last, so its creation commits the one outcome. The events come
//! first, and any gateway can complete the save from them.
//!
//! A deletion replaces the objects by tombstones, which are empty. The first one commits it: that of the response
//! if there is no outcome yet, and otherwise that of the turn, which all later turns need. So every reader checks both.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use kvfleet_protocol::TenantId;
use object_store::PutPayload;
use object_store::path::Path;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::ResponseId;
use super::checksum::{DamagedObject, VerifiedObject, append_checksums};
use super::objects::{ObjectPath, Objects};
use super::turn::{Turn, encode_turn};
use crate::json::parse_with_literals;

/// A turn names this many ancestors, which are read at once.
pub(super) const MAX_LISTED_ANCESTORS: usize = 64;
/// A response can be written for this long after it or its parent has expired.
pub(super) const LATE_WRITE_SECONDS: u64 = 3600;
/// A tombstone outlasts the longest request, whose response it keeps from being stored.
pub(super) const TOMBSTONE_SECONDS: u64 = crate::http::MAX_TIMEOUT_MS / 1000;
pub(super) const SECONDS_PER_HOUR: u64 = 3600;
pub(super) const CONVERSATION_DIRECTORY: &str = "conversations";
pub(super) const MARKER_DIRECTORY: &str = "expiry";
pub(super) const TURN: &str = "turn";
pub(super) const RESPONSE: &str = "response";
pub(super) const EVENTS: &str = "events";
pub(super) const EXPIRY: &str = "expiry";
pub(super) const CACHED_TOKENS: &str = "cached-tokens";
pub(super) const PENDING: &str = "pending";
pub(super) const INPUT: &str = "input";
pub(super) const PROMPT: &str = "prompt";
pub(super) const COMPLETION_MARKER: &str = "completed";
pub(super) const REPLACED: &str = "replaced";

/// The request's part of a turn.
#[derive(Debug, PartialEq)]
pub(crate) struct StoredInput {
    /// [`kvfleet_protocol::CacheScope::salt`].
    pub salt: u64,
    /// [`History::recent_ids`].
    pub ancestors: Vec<ResponseId>,
    /// [`History::count_bytes`].
    pub history_bytes: usize,
    /// [`History::expires_at`], or 0 without a history.
    pub parent_expires_at: u64,
    /// That of the gateway that accepted a background response. Present if the input was read from the store,
    /// unless release 0.5.0 wrote it.
    pub retention_seconds: Option<u64>,
    /// A JSON array, without whitespace between its tokens.
    pub items: Bytes,
}

pub(crate) struct StoredOutput {
    pub items: Vec<serde_json::Value>,
    /// The JSON of the whole response.
    pub response: Bytes,
    /// Empty unless it is a background response.
    pub events: Bytes,
}

/// The `status` of a stored response.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(crate) enum ResponseStatus {
    Completed,
    Incomplete,
    Cancelled,
    Failed,
}

impl ResponseStatus {
    pub fn parse(response: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Response {
            status: ResponseStatus,
        }
        let response: Response = parse_with_literals(response)
            .context("a response has no valid status")
            .context(DamagedObject)?;
        Ok(response.status)
    }

    /// Returns whether the answer reached its end or its token limit.
    pub fn is_complete(self) -> bool {
        matches!(self, Self::Completed | Self::Incomplete)
    }
}

/// A conversation up to and including one response.
#[derive(Clone, Default)]
pub(crate) struct History {
    pub salt: u64,
    /// That response and its nearest ancestors, the newest first.
    pub recent_ids: Vec<ResponseId>,
    /// A JSON array of items for each turn, the oldest first.
    pub turns: Vec<Bytes>,
    /// Of that response, in seconds since the Unix epoch.
    pub expires_at: u64,
}

impl History {
    pub fn count_bytes(&self) -> usize {
        self.turns.iter().map(Bytes::len).sum()
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Outcome {
    /// The response may still get one.
    Missing,
    /// The response was deleted or has expired.
    Removed,
    /// Its JSON, which has a valid status.
    Stored(Bytes),
}

pub(super) struct Records {
    pub objects: Objects,
    /// `gateway.response_retention`, for the responses that this gateway accepts.
    pub retention_seconds: u64,
}

impl Records {
    /// Returns the JSON that is stored, or `None` if the response was deleted, or has another outcome or the
    /// events of another answer. It can be repeated.
    pub async fn write_response(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        output: StoredOutput,
        now: u64,
    ) -> Result<Option<Bytes>> {
        (self.write_response_with_callback(tenant, id, input, output, now, || {})).await
    }

    /// Calls `on_events` once the store has the events of `output`. No other answer can then complete the response.
    pub async fn write_response_with_callback(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        output: StoredOutput,
        now: u64,
        on_events: impl FnOnce(),
    ) -> Result<Option<Bytes>> {
        check_write_time(id, now)?;
        let object = append_checksums(id, output.response.clone(), &output.events);
        if id.is_background() {
            if !(self.create_events(tenant, id, &object, output.events)).await? {
                return Ok(None);
            }
            on_events();
        }
        if !(self.write_turn(tenant, id, input, &output.items, now)).await? {
            return Ok(None);
        }
        let response = match (self.create_object(&get_path(tenant, id, RESPONSE), object)).await? {
            None => output.response,
            Some(other) if other.is_empty() => return Ok(None),
            // A gateway that wrote the same answer earlier may have given it another `completed_at`.
            Some(other) => VerifiedObject::decode(id, other)?.content,
        };
        if !ResponseStatus::parse(&response)?.is_complete() {
            return Ok(None);
        }
        if id.is_background() {
            log_cleanup_error(self.delete_pending(tenant, id).await);
        }
        Ok(Some(response))
    }

    /// Returns false if the response was deleted, or has the turn of another answer.
    pub async fn write_turn(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        output_items: &[serde_json::Value],
        now: u64,
    ) -> Result<bool> {
        check_write_time(id, now)?;
        // A background response's input has kept its conversation from expiring.
        if !id.is_background() {
            self.open_conversation(tenant, id, input, now).await?;
        }
        let retention_seconds = match id.is_background() {
            true => input.retention_seconds,
            false => Some(self.retention_seconds),
        };
        let (path, expires_at) = (
            get_path(tenant, id, TURN),
            get_expiry(id, retention_seconds, now),
        );
        let turn = encode_turn(input, output_items, expires_at, None)?;
        match self.create_object(&path, turn.clone()).await? {
            Some(other) if other.is_empty() => Ok(false),
            // A gateway that wrote the same answer earlier has given it another expiry.
            Some(other)
                if Turn::decode(other.clone())?.items == Turn::decode(turn.into())?.items =>
            {
                let path = get_path(tenant, id, EXPIRY);
                (self.objects.put(&path, expires_at.to_string().into()).await).map(|()| true)
            }
            other => Ok(other.is_none()),
        }
    }

    /// Precedes the first text of a response, so that a crash leaves none that would never expire.
    pub async fn open_conversation(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        now: u64,
    ) -> Result<()> {
        if input.ancestors.is_empty() {
            return self
                .mark_conversation(
                    tenant,
                    id,
                    get_expiry(id, Some(self.retention_seconds), now),
                )
                .await;
        }
        ensure!(
            now <= input.parent_expires_at + LATE_WRITE_SECONDS,
            "the conversation expired while its answer was generated"
        );
        Ok(())
    }

    /// Writes `payload` unless `path` exists. Returns the content of `path` if that differs from `payload`.
    pub async fn create_object(
        &self,
        path: &ObjectPath,
        payload: PutPayload,
    ) -> Result<Option<Bytes>> {
        if self.objects.put_if_absent(path, payload.clone()).await? {
            // Reads sync only outcomes, which other objects would evict.
            if path.path.extension() == Some(RESPONSE) {
                self.objects.record_sync(path, payload.content_length());
            }
            return Ok(None);
        }
        let content = (self.read_content(path).await?)
            .with_context(|| format!("{} was removed during a write", path.path))?;
        Ok(Some(content).filter(|content| *content != Bytes::from(payload)))
    }

    async fn mark_conversation(&self, tenant: &str, id: ResponseId, time: u64) -> Result<()> {
        let path = ObjectPath {
            tenant: Some(TenantId::from_name(tenant)),
            path: get_marker_path(&derive_conversation_name(tenant, id), time),
        };
        self.objects.put(&path, PutPayload::new()).await
    }

    pub async fn read_outcome(&self, tenant: &str, id: ResponseId, now: u64) -> Result<Outcome> {
        if now > id.expires_at {
            return Ok(Outcome::Removed);
        }
        let path = get_path(tenant, id, RESPONSE);
        let content = self.read_content(&path).await?;
        // A follow-up needs no sync, since its own save syncs the same directory.
        if let Some(content) = &content {
            self.objects.sync_object(&path, content.len()).await?;
        }
        let response = match content {
            None => return Ok(Outcome::Missing),
            Some(response) if response.is_empty() => return Ok(Outcome::Removed),
            Some(response) => VerifiedObject::decode(id, response)?.content,
        };
        if !ResponseStatus::parse(&response)?.is_complete() {
            return Ok(Outcome::Stored(response));
        }
        Ok(match self.read_object(&get_path(tenant, id, TURN)).await? {
            // A deletion was interrupted, or a write of release 0.5.0, which created both objects at once.
            None => Outcome::Removed,
            // A damaged turn fails only the follow-ups.
            Some(turn) => match Turn::decode(turn) {
                Ok(turn)
                    if now
                        > self
                            .read_expiry(
                                &get_path(tenant, id, EXPIRY),
                                id,
                                turn.get_expiry(id),
                                now,
                            )
                            .await? =>
                {
                    Outcome::Removed
                }
                _ => Outcome::Stored(response),
            },
        })
    }

    /// The ancestors may have expired.
    pub async fn read_history(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
    ) -> Result<Option<History>> {
        if now > id.expires_at {
            return Ok(None);
        }
        let check_outcome = async {
            match self.read_content(&get_path(tenant, id, RESPONSE)).await? {
                Some(object) if !object.is_empty() => {
                    let response = VerifiedObject::decode(id, object)?.content;
                    Ok(ResponseStatus::parse(&response)?.is_complete())
                }
                _ => Ok(false),
            }
        };
        let (is_complete, history) =
            futures::try_join!(check_outcome, self.read_turns(tenant, id))?;
        let Some(mut history) = history.filter(|_| is_complete) else {
            return Ok(None);
        };
        let path = get_path(tenant, id, EXPIRY);
        history.expires_at = self.read_expiry(&path, id, history.expires_at, now).await?;
        Ok(Some(history).filter(|history| now <= history.expires_at))
    }

    /// Returns `turn_expiry`, unless that precedes `now` and the [`EXPIRY`] object at `path` extends it.
    pub async fn read_expiry(
        &self,
        path: &ObjectPath,
        id: ResponseId,
        turn_expiry: u64,
        now: u64,
    ) -> Result<u64> {
        if now <= turn_expiry || !id.is_background() {
            return Ok(turn_expiry);
        }
        Ok(match self.read_object(path).await? {
            Some(content) => str::from_utf8(&content)?.parse()?,
            None => turn_expiry,
        })
    }

    async fn read_turns(&self, tenant: &str, id: ResponseId) -> Result<Option<History>> {
        let (mut history, mut next_ids) = (History::default(), vec![id]);
        while !next_ids.is_empty() {
            let paths = Vec::from_iter(next_ids.iter().map(|&id| get_path(tenant, id, TURN)));
            history.recent_ids.append(&mut next_ids);
            let mut contents = self.objects.read_contents(&paths).await?.into_iter();
            while let Some(content) = contents.next() {
                let content = content.filter(|bytes| !bytes.is_empty());
                let Some(turn) = content.map(Turn::decode).transpose()? else {
                    return Ok(None);
                };
                if history.turns.is_empty() {
                    history.expires_at = turn.get_expiry(id);
                }
                if contents.len() == 0 {
                    (history.salt, next_ids) = (turn.salt, turn.parse_ancestors()?);
                }
                history.turns.push(turn.items);
            }
        }
        history.recent_ids.truncate(MAX_LISTED_ANCESTORS);
        history.turns.reverse();
        Ok(Some(history))
    }

    /// Returns false if the response was deleted before, or has expired and left no object. An expired
    /// response may still be an ancestor.
    pub async fn delete_response(&self, tenant: &str, id: ResponseId, now: u64) -> Result<bool> {
        let [turn_path, response_path] = [TURN, RESPONSE].map(|kind| get_path(tenant, id, kind));
        let response_size = self.objects.read_size(&response_path).await?;
        if response_size.is_none() {
            if now > id.expires_at + LATE_WRITE_SECONDS
                && self.objects.read_size(&turn_path).await?.is_none()
                && (self.objects.read_size(&get_path(tenant, id, INPUT)).await?).is_none()
            {
                return Ok(false);
            }
            self.mark_tombstone(tenant, id, now).await?;
            (self
                .objects
                .put_if_absent(&response_path, PutPayload::new()))
            .await?;
        }
        // The fence of a closed stream has no turn beside it, and is no deletion.
        let is_first_deletion =
            response_size != Some(0) || self.objects.read_size(&turn_path).await?.is_none();
        if id.is_background() && response_size != Some(0) {
            // It only affects a bill, and must not prevent the deletion.
            if let Err(error) = self.mark_completion(tenant, id).await {
                tracing::warn!("cannot mark a deleted response as completed: {error:#}");
            }
        }
        // A repetition completes an interrupted deletion.
        self.erase_objects(tenant, id).await?;
        Ok(is_first_deletion)
    }

    /// A tombstone does not show what it has replaced, and the gateway that sent the commit may not know its result.
    async fn mark_completion(&self, tenant: &str, id: ResponseId) -> Result<()> {
        if let Some(object) = self.read_object(&get_path(tenant, id, RESPONSE)).await?
            && ResponseStatus::parse(&object)?.is_complete()
        {
            (self
                .objects
                .put(&get_path(tenant, id, COMPLETION_MARKER), PutPayload::new()))
            .await?;
        }
        Ok(())
    }

    /// Precedes the tombstone of a response that may have no other object, so that it expires.
    pub async fn mark_tombstone(&self, tenant: &str, id: ResponseId, now: u64) -> Result<()> {
        let expires_at = id.expires_at.clamp(now, now + TOMBSTONE_SECONDS);
        self.mark_conversation(tenant, id, expires_at).await
    }

    /// A directory's store syncs a write, but not a removal, so this writes tombstones.
    async fn erase_objects(&self, tenant: &str, id: ResponseId) -> Result<()> {
        let erase = async |kind| {
            (self
                .objects
                .put(&get_path(tenant, id, kind), PutPayload::new()))
            .await
        };
        erase(TURN).await?;
        erase(RESPONSE).await?;
        self.objects.record_sync(&get_path(tenant, id, RESPONSE), 0);
        if id.is_background() {
            self.cancel_replacements(tenant, id).await?;
            try_join_all([PENDING, INPUT, PROMPT, EVENTS, CACHED_TOKENS].map(erase)).await?;
        } else if id.byte_count as usize >= super::MIN_OFFLOADED_BYTES {
            erase(INPUT).await?;
        }
        (self
            .objects
            .delete_temporary_files(&get_path(tenant, id, "")))
        .await
    }

    pub async fn delete_object(&self, path: &ObjectPath) -> Result<()> {
        self.objects.delete_object(path).await
    }

    /// Returns `None` for a deleted object too.
    pub async fn read_object(&self, path: &ObjectPath) -> Result<Option<Bytes>> {
        Ok(self
            .read_content(path)
            .await?
            .filter(|bytes| !bytes.is_empty()))
    }

    pub async fn read_content(&self, path: &ObjectPath) -> Result<Option<Bytes>> {
        self.objects.read_content(path).await
    }
}

/// Returns the expiry of a response whose outcome comes at `now`.
fn get_expiry(id: ResponseId, retention_seconds: Option<u64>, now: u64) -> u64 {
    retention_seconds.map_or(id.expires_at, |seconds| id.expires_at.min(now + seconds))
}

fn check_write_time(id: ResponseId, now: u64) -> Result<()> {
    ensure!(
        now <= id.expires_at + LATE_WRITE_SECONDS,
        "the response expired while its answer was generated"
    );
    Ok(())
}

/// The outcome is committed before its cleanup, and a deletion or expiry removes what that leaves.
pub(super) fn log_cleanup_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!("cannot remove the unused objects of a response: {error:#}");
    }
}

pub(super) fn get_conversation_path(name: &str) -> Path {
    Path::from_iter([CONVERSATION_DIRECTORY, name])
}

/// The marker that has the conversation checked for expiry once `time` has passed.
pub(super) fn get_marker_path(conversation_name: &str, time: u64) -> Path {
    let hour = time.div_ceil(SECONDS_PER_HOUR).to_string();
    Path::from_iter([MARKER_DIRECTORY, &hour, conversation_name])
}

fn derive_conversation_name(tenant: &str, id: ResponseId) -> String {
    let digest = Sha256::digest([&id.conversation.to_be_bytes(), tenant.as_bytes()].concat());
    digest[..16]
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect()
}

pub(super) fn get_path(tenant: &str, id: ResponseId, extension: &str) -> ObjectPath {
    let directory = get_conversation_path(&derive_conversation_name(tenant, id));
    ObjectPath {
        tenant: Some(TenantId::from_name(tenant)),
        path: format!("{directory}/{id}.{extension}").into(),
    }
}
