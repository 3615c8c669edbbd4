//! Removes a conversation once all its responses have expired, so a live response keeps its ancestors.
//!
//! Each conversation has a marker under the hour of its next check, and only due markers are listed.
//! Every step can be repeated, so gateways need no coordination. An error leaves one marker for the next scan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;
use object_store::path::Path;

use super::ResponseId;
use super::objects::{MAX_CONCURRENT_OPERATIONS, ObjectPath};
use super::records::{
    EXPIRY, LATE_WRITE_SECONDS, MARKER_DIRECTORY, RESPONSE, Records, SECONDS_PER_HOUR,
    TOMBSTONE_SECONDS, TURN, get_conversation_path, get_marker_path,
};
use super::turn::Turn;
use crate::clock::get_unix_time;

/// From a conversation's expiry to its removal. Beyond the last write, it allows for an hour between the gateways' clocks.
pub(super) const REMOVAL_DELAY_SECONDS: u64 = LATE_WRITE_SECONDS + SECONDS_PER_HOUR;
/// Random, so that the gateways' scans are spread.
const SCAN_INTERVAL_SECONDS: std::ops::Range<u64> = 60..1200;
/// The markers whose objects are deleted in bulk. One page of a listing has 1,000.
pub(super) const BATCH_MARKERS: usize = 500;

pub(super) async fn remove_expired_periodically(records: Arc<Records>) {
    loop {
        let interval = Duration::from_secs(rand::random_range(SCAN_INTERVAL_SECONDS));
        tokio::time::sleep(interval).await;
        if let Err(error) = remove_expired(&records, get_unix_time()).await {
            tracing::warn!("cannot remove all expired responses: {error:#}");
        }
    }
}

/// Returns the first error, after it has checked every due marker that it can list.
pub(super) async fn remove_expired(records: &Records, now: u64) -> Result<()> {
    let mut scan = Scan {
        records,
        cutoff: now.saturating_sub(REMOVAL_DELAY_SECONDS),
        first_error: None,
    };
    let listing = (records.objects.store)
        .list_with_delimiter(Some(&MARKER_DIRECTORY.into()))
        .await?;
    for directory in listing.common_prefixes {
        let hour = directory
            .filename()
            .and_then(|name| name.parse::<u64>().ok());
        if hour.is_some_and(|hour| hour <= scan.cutoff / SECONDS_PER_HOUR) {
            let result = scan.check_hour(directory).await;
            scan.record_error(result);
        }
    }
    scan.first_error.map_or(Ok(()), Err)
}

struct Scan<'a> {
    records: &'a Records,
    /// Conversations that had expired at this time are removed.
    cutoff: u64,
    first_error: Option<anyhow::Error>,
}

impl Scan<'_> {
    fn record_error<T>(&mut self, result: Result<T>) -> Option<T> {
        (result.map_err(|error| _ = self.first_error.get_or_insert(error))).ok()
    }

    async fn check_hour(&mut self, directory: Path) -> Result<()> {
        let objects = &self.records.objects;
        let list_markers =
            || (objects.store.list(Some(&directory))).map_ok(|marker| marker.location);
        // Batches from random offsets divide a backlog among the gateways that scan at once.
        loop {
            let offset = format!("{directory}/{:08x}", rand::random::<u32>()).into();
            let markers = (objects.store.list_with_offset(Some(&directory), &offset))
                .map_ok(|marker| marker.location)
                .chain(list_markers());
            let batch: BTreeSet<_> = markers.take(BATCH_MARKERS).try_collect().await?;
            if batch.len() < BATCH_MARKERS || self.check_batch(batch).await < BATCH_MARKERS / 2 {
                break;
            }
        }
        let mut batches = list_markers().chunks(BATCH_MARKERS);
        while let Some(batch) = batches.next().await {
            self.check_batch(object_store::Result::from_iter(batch)?)
                .await;
        }
        objects
            .delete_empty_directory(&to_object_path(directory))
            .await;
        Ok(())
    }

    /// Returns the number of markers that it has removed.
    async fn check_batch(&mut self, markers: BTreeSet<Path>) -> usize {
        let (objects, scan) = (&self.records.objects, &*self);
        let checks = stream::iter(markers).map(|marker| async move {
            let name = marker.filename().unwrap_or_default();
            Ok((scan.check_conversation(name).await?, marker))
        });
        let results: Vec<_> = (checks.buffer_unordered(MAX_CONCURRENT_OPERATIONS).collect()).await;
        let checked = Vec::from_iter(
            results
                .into_iter()
                .filter_map(|result| self.record_error(result)),
        );
        let expired_paths = checked.iter().flat_map(|(paths, _)| paths).cloned();
        let (remaining, result) = objects.delete_objects(expired_paths.collect()).await;
        self.record_error(result);
        let markers = Vec::from_iter(checked.into_iter().filter_map(|(paths, marker)| {
            (!paths.iter().any(|path| remaining.contains(path))).then_some(marker)
        }));
        let marker_count = markers.len();
        let (remaining, result) = objects.delete_objects(markers).await;
        self.record_error(result);
        marker_count - remaining.len()
    }

    /// Returns the objects that must be deleted before the marker. A live conversation gets a later marker instead.
    async fn check_conversation(&self, name: &str) -> Result<Vec<Path>> {
        let (objects, directory) = (
            &self.records.objects,
            to_object_path(get_conversation_path(name)),
        );
        let listing = objects.list_objects(&directory).await?;
        let mut responses = BTreeMap::<&str, ListedResponse>::new();
        for object in &listing {
            if let Some((text, kind)) = object
                .location
                .filename()
                .and_then(|name| name.split_once('.'))
                && let Some(id) = ResponseId::parse(text)
            {
                let response = responses.entry(text).or_insert(ListedResponse {
                    id,
                    max_expiry: id.expires_at,
                    has_outcome: false,
                });
                if kind == RESPONSE && object.size == 0 {
                    // Otherwise the deletion of a made-up id could keep its conversation for ever.
                    let deleted_at = object.last_modified.timestamp().max(0) as u64;
                    response.max_expiry = id.expires_at.min(deleted_at + TOMBSTONE_SECONDS);
                }
                response.has_outcome |= kind == RESPONSE && object.size > 0;
            }
        }
        let mut responses = Vec::from_iter(responses.into_values());
        responses.retain(|response| response.max_expiry > self.cutoff);
        responses.sort_by_key(|response| response.max_expiry);
        for response in responses.iter().rev() {
            let expires_at = self.read_expiry(&directory.path, response).await?;
            if expires_at > self.cutoff {
                let marker = to_object_path(get_marker_path(name, expires_at));
                objects.put(&marker, PutPayload::new()).await?;
                return Ok(Vec::new());
            }
        }
        Ok(match objects.delete_directory(&directory).await? {
            true => Vec::new(),
            false => listing.into_iter().map(|object| object.location).collect(),
        })
    }

    async fn read_expiry(&self, directory: &Path, response: &ListedResponse) -> Result<u64> {
        let id = response.id;
        let get_path = |kind| to_object_path(format!("{directory}/{id}.{kind}").into());
        let turn = match response.has_outcome {
            true => self.records.read_object(&get_path(TURN)).await?,
            false => None,
        };
        let Some(turn) = turn.and_then(|turn| Turn::decode(turn).ok()) else {
            return Ok(response.max_expiry);
        };
        (self
            .records
            .read_expiry(&get_path(EXPIRY), id, turn.get_expiry(id), self.cutoff + 1))
        .await
    }
}

struct ListedResponse {
    id: ResponseId,
    max_expiry: u64,
    has_outcome: bool,
}

fn to_object_path(path: Path) -> ObjectPath {
    ObjectPath { tenant: None, path }
}
