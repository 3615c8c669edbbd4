//! The objects of stored responses.
//!
//! | Path | Content |
//! | --- | --- |
//! | `conversations/NAME/ID.turn` | A [`TurnHeader`], a line break, and a JSON array of the input and output items |
//! | `conversations/NAME/ID.response` | The body of `GET /v1/responses/ID` |
//! | `conversations/NAME/ID.events` | The events of a completed background response, without the last |
//! | `conversations/NAME/ID.pending`, `ID.input` | The options and the input of a background response, until its outcome |
//! | `conversations/NAME/ID.claim-N` | The kind of the [`crate::requests::Claim`] that took fencing token N |
//! | `conversations/NAME/ID.claim-N-result` | Whether that claim was confirmed, or a restart overtook it |
//! | `expiry/HOUR/NAME` | Nothing. See `expiry`. |
//!
//! `NAME` is a hash of the tenant and [`ResponseId::conversation`]. A turn, a response and its events are
//! created only if absent, so a response has one outcome. A deletion replaces them by empty objects, which also keep
//! a response in progress from being stored.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use object_store::limit::LimitStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;

use super::ResponseId;

const FORMAT_VERSION: u32 = 1;
/// A turn names this many ancestors, which are read at once.
pub(super) const MAX_LISTED_ANCESTORS: usize = 64;
/// Bounds the connections or files that are open for the store.
const MAX_CONCURRENT_OPERATIONS: usize = 128;
/// Waking a thread costs more than reading a cached file, but a network file system needs concurrent reads.
const FILES_PER_TASK: usize = 8;
/// A response can be written for this long after it or its parent has expired.
pub(super) const LATE_WRITE_SECONDS: u64 = 3600;
pub(super) const SECONDS_PER_HOUR: u64 = 3600;
pub(super) const MARKER_DIRECTORY: &str = "expiry";
pub(super) const TURN: &str = "turn";
pub(super) const RESPONSE: &str = "response";
pub(super) const EVENTS: &str = "events";
pub(super) const PENDING: &str = "pending";
pub(super) const INPUT: &str = "input";

/// The request's part of a turn.
#[derive(Debug, PartialEq)]
pub(crate) struct StoredInput {
    /// [`kvfleet_protocol::CacheScope::salt`].
    pub salt: u64,
    /// [`History::recent_ids`].
    pub ancestors: Vec<ResponseId>,
    /// [`History::count_bytes`].
    pub history_bytes: usize,
    /// A JSON array that is not empty.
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(crate) enum ResponseStatus {
    Completed,
    Incomplete,
    Cancelled,
    #[default]
    Failed,
}

impl ResponseStatus {
    /// A `response` without a known status counts as failed.
    pub fn parse(response: &[u8]) -> Self {
        #[derive(Default, Deserialize)]
        struct Response {
            status: ResponseStatus,
        }
        serde_json::from_slice::<Response>(response)
            .unwrap_or_default()
            .status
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
}

impl History {
    pub fn count_bytes(&self) -> usize {
        self.turns.iter().map(Bytes::len).sum()
    }
}

#[derive(Serialize, Deserialize)]
struct TurnHeader {
    version: u32,
    salt: u64,
    /// The parent first.
    ancestors: Vec<String>,
}

pub(super) struct Turn {
    pub salt: u64,
    ancestors: Vec<String>,
    pub items: Bytes,
}

impl Turn {
    pub fn decode(mut items: Bytes) -> Result<Self> {
        let header_end = memchr::memchr(b'\n', &items).context("a turn has no header")?;
        let header: TurnHeader = serde_json::from_slice(&items.split_to(header_end + 1))?;
        ensure!(
            header.version == FORMAT_VERSION,
            "a turn has format {}, but this release reads format {FORMAT_VERSION}",
            header.version
        );
        Ok(Self {
            salt: header.salt,
            ancestors: header.ancestors,
            items,
        })
    }

    pub fn parse_ancestors(&self) -> Result<Vec<ResponseId>> {
        Option::from_iter(self.ancestors.iter().map(|id| ResponseId::parse(id)))
            .context("a turn has an invalid ancestor")
    }
}

pub(super) struct Records {
    pub objects: LimitStore<Box<dyn ObjectStore>>,
    /// The root of `objects`, if they are local files.
    directory: Option<PathBuf>,
}

impl Records {
    pub fn new(objects: Box<dyn ObjectStore>, directory: Option<PathBuf>) -> Self {
        Self {
            directory,
            objects: LimitStore::new(objects, MAX_CONCURRENT_OPERATIONS),
        }
    }

    /// Returns the JSON that is stored, or `None` if the response was deleted or has another outcome.
    pub async fn write_response(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        output: StoredOutput,
        now: u64,
    ) -> Result<Option<Bytes>> {
        let parent = input.ancestors.first();
        ensure!(
            now <= parent.unwrap_or(&id).expires_at + LATE_WRITE_SECONDS,
            "the conversation expired while its answer was generated"
        );
        let [turn_path, events_path, response_path] =
            [TURN, EVENTS, RESPONSE].map(|kind| get_path(tenant, id, kind));
        let create_turn = self.create_object(&turn_path, encode_turn(input, &output.items)?);
        let create_response = self.create_object(&response_path, output.response.clone().into());
        if !id.is_background() {
            self.open_conversation(tenant, id, input).await?;
            let is_stored = futures::try_join!(create_turn, create_response)? == (None, None);
            return Ok(is_stored.then_some(output.response));
        }
        // The response decides the outcome, so it comes last.
        let create_events = self.create_object(&events_path, output.events.into());
        if futures::try_join!(create_turn, create_events)? != (None, None) {
            return Ok(None);
        }
        // A gateway that stored the same answer earlier may have given it another `completed_at`.
        let response = create_response.await?.unwrap_or(output.response);
        if !ResponseStatus::parse(&response).is_complete() {
            return Ok(None);
        }
        self.delete_pending(tenant, id).await?;
        Ok(Some(response))
    }

    /// Precedes the first text of a conversation, so that a crash leaves none that would never expire.
    pub async fn open_conversation(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
    ) -> Result<()> {
        match input.ancestors.is_empty() {
            true => {
                self.write_marker(&derive_conversation_name(tenant, id), id.expires_at)
                    .await
            }
            false => Ok(()),
        }
    }

    /// Writes `payload` unless `path` exists. Returns the content of `path` if that differs from `payload`.
    pub async fn create_object(&self, path: &Path, payload: PutPayload) -> Result<Option<Bytes>> {
        match self
            .objects
            .put_opts(path, payload.clone(), PutMode::Create.into())
            .await
        {
            Err(object_store::Error::AlreadyExists { .. }) => {
                let content = self.objects.get(path).await?.bytes().await?;
                Ok(Some(content).filter(|content| *content != Bytes::from(payload)))
            }
            result => Ok(result.map(|_| None)?),
        }
    }

    /// Has the conversation checked for expiry once `time` has passed.
    pub async fn write_marker(&self, conversation_name: &str, time: u64) -> Result<()> {
        let hour = time.div_ceil(SECONDS_PER_HOUR).to_string();
        let path = Path::from_iter([MARKER_DIRECTORY, &hour, conversation_name]);
        self.objects.put(&path, PutPayload::new()).await?;
        Ok(())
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
        // A background response's turn precedes its outcome, which can still be a cancellation.
        let check_outcome = async {
            if !id.is_background() {
                return Ok(true);
            }
            let response = self.read_object(&get_path(tenant, id, RESPONSE)).await?;
            Ok(response.is_some_and(|response| ResponseStatus::parse(&response).is_complete()))
        };
        let (is_complete, history) =
            futures::try_join!(check_outcome, self.read_turns(tenant, id))?;
        Ok(history.filter(|_| is_complete))
    }

    async fn read_turns(&self, tenant: &str, id: ResponseId) -> Result<Option<History>> {
        let (mut history, mut next_ids) = (History::default(), vec![id]);
        while !next_ids.is_empty() {
            let paths = Vec::from_iter(next_ids.iter().map(|&id| get_path(tenant, id, TURN)));
            history.recent_ids.append(&mut next_ids);
            let mut contents = self.read_objects(&paths).await?.into_iter();
            while let Some(content) = contents.next() {
                let Some(turn) = content.map(Turn::decode).transpose()? else {
                    return Ok(None);
                };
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

    /// Returns false if the response was deleted before, or is neither stored nor `may_be_in_progress`.
    /// An expired response may still be an ancestor.
    pub async fn delete_response(
        &self,
        tenant: &str,
        id: ResponseId,
        may_be_in_progress: bool,
    ) -> Result<bool> {
        let [turn_path, response_path] = [TURN, RESPONSE].map(|kind| get_path(tenant, id, kind));
        match ignore_not_found(self.objects.head(&response_path).await)? {
            Some(response) if response.size == 0 => return Ok(false),
            Some(_) => {}
            None if may_be_in_progress => {
                self.write_marker(&derive_conversation_name(tenant, id), id.expires_at)
                    .await?
            }
            None if ignore_not_found(self.objects.head(&turn_path).await)?.is_some() => {}
            None => return Ok(false),
        }
        if id.is_background() {
            // A directory's store syncs a write, but not a deletion.
            for kind in [PENDING, INPUT, EVENTS] {
                self.objects
                    .put(&get_path(tenant, id, kind), PutPayload::new())
                    .await?;
            }
        }
        // The response comes last, so that a repetition completes an interrupted deletion.
        for path in [turn_path, response_path] {
            self.objects.put(&path, PutPayload::new()).await?;
        }
        Ok(true)
    }

    /// A gateway that is killed during a write to a directory leaves a file, which `objects` does not list.
    pub async fn delete_unfinished_files(&self, conversation_name: &str) -> Result<()> {
        let Some(directory) = &self.directory else {
            return Ok(());
        };
        let path = directory.join(get_conversation_path(conversation_name).as_ref());
        match tokio::fs::remove_dir_all(path).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }

    /// Keeps a local directory that has an entry, such as a marker that another gateway has just written.
    pub async fn delete_empty_directory(&self, prefix: &Path) {
        if let Some(directory) = &self.directory {
            let _ = tokio::fs::remove_dir(directory.join(prefix.as_ref())).await;
        }
    }

    pub async fn send_probe(&self) -> Result<()> {
        ignore_not_found(self.objects.head(&"probe".into()).await).map(drop)
    }

    pub async fn delete_object(&self, path: &Path) -> Result<()> {
        ignore_not_found(self.objects.delete(path).await).map(drop)
    }

    /// The result of [`Self::read_object`] for each of `paths`.
    async fn read_objects(&self, paths: &[Path]) -> Result<Vec<Option<Bytes>>> {
        let Some(directory) = &self.directory else {
            return try_join_all(paths.iter().map(|path| self.read_object(path))).await;
        };
        let read_file = |path| match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(|bytes| (!bytes.is_empty()).then(|| bytes.into())),
        };
        let tasks = paths.chunks(FILES_PER_TASK).map(|paths| {
            let paths = Vec::from_iter(paths.iter().map(|path| directory.join(path.as_ref())));
            spawn_blocking(move || std::io::Result::from_iter(paths.into_iter().map(read_file)))
        });
        let chunks = std::io::Result::<Vec<Vec<_>>>::from_iter(try_join_all(tasks).await?)?;
        Ok(chunks.concat())
    }

    /// Returns `None` for a deleted object too.
    pub async fn read_object(&self, path: &Path) -> Result<Option<Bytes>> {
        Ok(self
            .read_content(path)
            .await?
            .filter(|bytes| !bytes.is_empty()))
    }

    pub async fn read_content(&self, path: &Path) -> Result<Option<Bytes>> {
        match ignore_not_found(self.objects.get(path).await)? {
            Some(object) => Ok(Some(object.bytes().await?)),
            None => Ok(None),
        }
    }
}

pub(super) fn encode_turn(
    input: &StoredInput,
    output_items: &[serde_json::Value],
) -> Result<PutPayload> {
    let header = TurnHeader {
        version: FORMAT_VERSION,
        salt: input.salt,
        ancestors: input.ancestors.iter().map(ResponseId::to_string).collect(),
    };
    let output_items = String::from_iter(output_items.iter().map(|item| format!(",{item}")));
    Ok(PutPayload::from_iter([
        Bytes::from(serde_json::to_string(&header)? + "\n"),
        input.items.slice(..input.items.len() - "]".len()),
        Bytes::from(output_items + "]"),
    ]))
}

pub(super) fn get_conversation_path(name: &str) -> Path {
    Path::from_iter(["conversations", name])
}

fn derive_conversation_name(tenant: &str, id: ResponseId) -> String {
    let digest = Sha256::digest([&id.conversation.to_be_bytes(), tenant.as_bytes()].concat());
    digest[..16]
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect()
}

pub(super) fn get_path(tenant: &str, id: ResponseId, extension: &str) -> Path {
    let directory = get_conversation_path(&derive_conversation_name(tenant, id));
    format!("{directory}/{id}.{extension}").into()
}

fn ignore_not_found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}
