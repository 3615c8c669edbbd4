//! The objects of stored responses.
//!
//! | Path | Content |
//! | --- | --- |
//! | `conversations/NAME/ID.turn` | A [`TurnHeader`], a line break, and a JSON array of the input and output items |
//! | `conversations/NAME/ID.response` | The body of `GET /v1/responses/ID` |
//! | `expiry/HOUR/NAME` | Nothing. See `expiry`. |
//!
//! `NAME` is a hash of the tenant and [`ResponseId::conversation`]. An empty object of a response counts as deleted.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use object_store::limit::LimitStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::ResponseId;

const FORMAT_VERSION: u32 = 1;
/// A turn names this many ancestors, which are read at once.
pub(super) const MAX_LISTED_ANCESTORS: usize = 64;
/// Bounds the connections or files that are open for the store.
const MAX_CONCURRENT_OPERATIONS: usize = 128;
/// A response can be written for this long after it or its parent has expired.
pub(super) const LATE_WRITE_SECONDS: u64 = 3600;
pub(super) const SECONDS_PER_HOUR: u64 = 3600;
pub(super) const MARKER_DIRECTORY: &str = "expiry";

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

struct Turn {
    header: TurnHeader,
    items: Bytes,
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

    pub async fn write_response(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        output: StoredOutput,
        now: u64,
    ) -> Result<()> {
        let parent = input.ancestors.first();
        ensure!(
            now <= parent.unwrap_or(&id).expires_at + LATE_WRITE_SECONDS,
            "the conversation expired while its answer was generated"
        );
        if parent.is_none() {
            // First, so that a crash leaves no text that would never expire.
            self.write_marker(&derive_conversation_name(tenant, id), id.expires_at)
                .await?;
        }
        let header = TurnHeader {
            version: FORMAT_VERSION,
            salt: input.salt,
            ancestors: input.ancestors.iter().map(ResponseId::to_string).collect(),
        };
        let output_items = String::from_iter(output.items.iter().map(|item| format!(",{item}")));
        let turn = PutPayload::from_iter([
            Bytes::from(serde_json::to_string(&header)? + "\n"),
            input.items.slice(..input.items.len() - "]".len()),
            Bytes::from(output_items + "]"),
        ]);
        let [turn_path, response_path] = get_paths(tenant, id);
        futures::try_join!(
            self.objects.put(&turn_path, turn),
            self.objects.put(&response_path, output.response.into())
        )?;
        Ok(())
    }

    /// Has the conversation checked for expiry once `time` has passed.
    pub async fn write_marker(&self, conversation_name: &str, time: u64) -> Result<()> {
        let hour = time.div_ceil(SECONDS_PER_HOUR).to_string();
        let path = Path::from_iter([MARKER_DIRECTORY, &hour, conversation_name]);
        self.objects.put(&path, PutPayload::new()).await?;
        Ok(())
    }

    pub async fn read_response(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
    ) -> Result<Option<Bytes>> {
        let [_, path] = get_paths(tenant, id);
        match now <= id.expires_at {
            true => self.read_object(&path).await,
            false => Ok(None),
        }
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
        let (mut history, mut next_ids) = (History::default(), vec![id]);
        while !next_ids.is_empty() {
            let turns = try_join_all(next_ids.iter().map(|&id| self.read_turn(tenant, id))).await?;
            history.recent_ids.append(&mut next_ids);
            let mut earlier_ids = Vec::new();
            for turn in turns {
                let Some(Turn { header, items }) = turn else {
                    return Ok(None);
                };
                history.turns.push(items);
                (history.salt, earlier_ids) = (header.salt, header.ancestors);
            }
            for id in earlier_ids {
                next_ids.push(ResponseId::parse(&id).context("a turn has an invalid ancestor")?);
            }
        }
        history.recent_ids.truncate(MAX_LISTED_ANCESTORS);
        history.turns.reverse();
        Ok(Some(history))
    }

    /// Returns whether any of its objects existed. An expired response may still be an ancestor.
    pub async fn delete_response(&self, tenant: &str, id: ResponseId) -> Result<bool> {
        let mut has_existed = false;
        for path in get_paths(tenant, id) {
            if ignore_not_found(self.objects.head(&path).await)?.is_some() {
                // A directory's store syncs a write, but not a deletion.
                self.objects.put(&path, PutPayload::new()).await?;
                self.delete_object(&path).await?;
                has_existed = true;
            }
        }
        Ok(has_existed)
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

    async fn read_turn(&self, tenant: &str, id: ResponseId) -> Result<Option<Turn>> {
        let [path, _] = get_paths(tenant, id);
        let Some(mut items) = self.read_object(&path).await? else {
            return Ok(None);
        };
        let header_end = memchr::memchr(b'\n', &items).context("a turn has no header")?;
        let header: TurnHeader = serde_json::from_slice(&items.split_to(header_end + 1))?;
        ensure!(
            header.version == FORMAT_VERSION,
            "a turn has format {}, but this release reads format {FORMAT_VERSION}",
            header.version
        );
        Ok(Some(Turn { header, items }))
    }

    async fn read_object(&self, path: &Path) -> Result<Option<Bytes>> {
        let Some(object) = ignore_not_found(self.objects.get(path).await)? else {
            return Ok(None);
        };
        Ok(Some(object.bytes().await?).filter(|bytes| !bytes.is_empty()))
    }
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

/// Returns the paths of the turn and of the response.
fn get_paths(tenant: &str, id: ResponseId) -> [Path; 2] {
    let directory = get_conversation_path(&derive_conversation_name(tenant, id));
    ["turn", "response"].map(|extension| format!("{directory}/{id}.{extension}").into())
}

fn ignore_not_found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}
