//! Removes a conversation once all its responses have expired, so a live response keeps its ancestors.
//!
//! Each conversation has a marker under the hour of its next check, and only due markers are listed.
//! Every step can be repeated, so gateways need no coordination.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path;

use super::ResponseId;
use super::records::{
    LATE_WRITE_SECONDS, MARKER_DIRECTORY, Records, SECONDS_PER_HOUR, get_conversation_path,
};
use crate::clock::get_unix_time;

/// From a conversation's expiry to its removal. Beyond the last write, it allows for an hour between the gateways' clocks.
pub(super) const REMOVAL_DELAY_SECONDS: u64 = LATE_WRITE_SECONDS + SECONDS_PER_HOUR;
/// Random, so that one gateway has usually finished before the next starts.
const SCAN_INTERVAL_SECONDS: std::ops::Range<u64> = 60..3600;
const CONCURRENT_CONVERSATIONS: usize = 16;

pub(super) async fn remove_expired_periodically(records: Arc<Records>) {
    loop {
        let interval = Duration::from_secs(rand::random_range(SCAN_INTERVAL_SECONDS));
        tokio::time::sleep(interval).await;
        if let Err(error) = remove_expired(&records, get_unix_time()).await {
            tracing::warn!("cannot remove expired responses: {error:#}");
        }
    }
}

pub(super) async fn remove_expired(records: &Records, now: u64) -> Result<()> {
    let cutoff = now.saturating_sub(REMOVAL_DELAY_SECONDS);
    let listing = records
        .objects
        .list_with_delimiter(Some(&MARKER_DIRECTORY.into()))
        .await?;
    for directory in listing.common_prefixes {
        let hour = directory
            .filename()
            .and_then(|name| name.parse::<u64>().ok());
        if hour.is_some_and(|hour| hour <= cutoff / SECONDS_PER_HOUR) {
            let markers = records.objects.list(Some(&directory)).err_into();
            markers
                .try_for_each_concurrent(CONCURRENT_CONVERSATIONS, |marker| {
                    check_conversation(records, marker.location, cutoff)
                })
                .await?;
            records.delete_empty_directory(&directory).await;
        }
    }
    Ok(())
}

/// Removes the conversation if it had expired at `cutoff`, and else moves its `marker` to a later hour.
async fn check_conversation(records: &Records, marker: Path, cutoff: u64) -> Result<()> {
    let name = marker.filename().unwrap_or_default();
    let objects = records.objects.list(Some(&get_conversation_path(name)));
    let paths: Vec<_> = objects
        .map_ok(|object| object.location)
        .try_collect()
        .await?;
    let ids = paths
        .iter()
        .filter_map(|path| ResponseId::parse(path.filename()?.split_once('.')?.0));
    match ids.map(|id| id.expires_at).max() {
        Some(expires_at) if expires_at > cutoff => records.write_marker(name, expires_at).await?,
        _ => {
            for path in &paths {
                records.delete_object(path).await?;
            }
            records.delete_unfinished_files(name).await?;
        }
    }
    records.delete_object(&marker).await
}
