//! The work on a data directory that no job of the store asks for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::{Block, Timestamp};
use kvfleet_store::{FileDisk, Store};
use kvfleet_transport::BlockMemory;

use super::engine::ProcessEngine;
use super::node::Node;

/// A scrub delays the start by at most this time, and then continues in the background.
const STARTUP_SCRUB_TIMEOUT: Duration = Duration::from_secs(1);
/// The model blocks in one read of that time.
const STARTUP_SCRUB_READ_BLOCKS: u32 = 1;
const RESERVE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A slow disk must not delay the exit for longer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Scrubs a small tier before the worker joins, so that no deletion waits for it.
pub(super) fn start_scrub(
    now: Timestamp,
    store: &mut Store<Block>,
    disk: &FileDisk,
    memory: &BlockMemory,
) {
    let start_time = Instant::now();
    while start_time.elapsed() < STARTUP_SCRUB_TIMEOUT
        && let Some(job) = store.begin_scrub_read(now, STARTUP_SCRUB_READ_BLOCKS)
    {
        let blocks = disk.read(&job, |length| memory.allocate_plaintext(length));
        store.finish_ssd_read(job, blocks.len() as u32);
    }
    if let remaining_bytes @ 1.. = store.get_unscrubbed_bytes() {
        tracing::warn!(
            remaining_bytes,
            "the SSD tier was not closed, so deletions stay pending until its blocks have been read"
        );
    }
}

/// Shrinks the tier whenever other files have taken a part of the volume's reserve, and
/// reports the disk's writes of metadata.
pub(super) async fn maintain_reserve(node: Arc<Node<impl ProcessEngine>>) {
    while node.has_disk() {
        _ = (node.spawn_ssd_job(|node, disk| {
            if let byte_count @ 1.. = disk.take_metadata_bytes() {
                node.complete_ssd_job(move |worker, _| worker.handle_metadata_writes(byte_count));
            }
            match disk.measure_volume_shortfall() {
                Ok(0) => {}
                Ok(byte_count) => node.complete_ssd_job(move |worker, now| {
                    worker.handle_volume_shortfall(now, byte_count)
                }),
                Err(error) => {
                    tracing::warn!(%error, "cannot measure the free space of the SSD tier")
                }
            }
        }))
        .await;
        tokio::time::sleep(RESERVE_CHECK_INTERVAL).await;
    }
}

/// `node` must be closed, so that it executes no further job.
pub(super) async fn close_disk(node: &Arc<Node<impl ProcessEngine>>) {
    if node.has_disk() && node.inspect_worker(|worker, _| worker.get_store().is_disk_consistent()) {
        let job = node.spawn_ssd_job(|_, disk| {
            if let Err(error) = disk.close() {
                tracing::warn!(%error, "cannot close the SSD tier, so the next start scrubs it");
            }
        });
        _ = tokio::time::timeout(CLOSE_TIMEOUT, job).await;
    }
}
