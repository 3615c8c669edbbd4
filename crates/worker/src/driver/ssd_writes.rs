//! Executes SSD writes, and erases the deleted blocks that a hung one keeps in memory.
//!
//! A write's thread has only its payloads. The job with the pin stays here, so that it can return to
//! the store although the thread never does.

use std::sync::Arc;

use kvfleet_protocol::Block;
use kvfleet_store::{DriveIndex, FileDisk, SsdWrite};
use parking_lot::Mutex;
use slotmap::{DefaultKey, SlotMap};

use super::engine::ProcessEngine;
use super::node::Node;

struct UnfinishedWrite {
    job: SsdWrite<Block>,
    /// What the thread passes to the disk, once it has decrypted the payloads.
    plaintext: Option<Arc<SsdWrite<Block>>>,
}

/// No holder of this lock takes that of the state machine.
#[derive(Default)]
pub(super) struct UnfinishedWrites(Mutex<SlotMap<DefaultKey, UnfinishedWrite>>);

impl<E: ProcessEngine> Node<E> {
    pub(super) fn spawn_ssd_write(self: &Arc<Self>, job: SsdWrite<Block>) {
        let (drive, plaintext) = (job.get_drive(), None);
        let key = (self.ssd_writes.0.lock()).insert(UnfinishedWrite { job, plaintext });
        self.spawn_ssd_job(drive, move |node, disk| {
            let is_written =
                disk.and_then(|disk| node.run_ssd_write(drive, disk, key)) == Some(true);
            let write = node.ssd_writes.0.lock().remove(key);
            if let Some(UnfinishedWrite { job, plaintext }) = write {
                drop(plaintext);
                node.complete_ssd_job(move |worker, now| {
                    worker.handle_ssd_write(now, job, is_written)
                });
            }
        });
    }

    /// Returns whether the write has succeeded, or `None` if it was abandoned before it began.
    fn run_ssd_write(
        self: &Arc<Self>,
        drive: DriveIndex,
        disk: &FileDisk,
        key: DefaultKey,
    ) -> Option<bool> {
        let byte_count = self.ssd_writes.0.lock().get(key)?.job.get_byte_count();
        let _guard = self.lock_large_copy(drive, byte_count)?;
        let mut job = self.ssd_writes.0.lock().get_mut(key)?.job.detach_payloads();
        // The SSD tier holds plaintext, so that no key is ever saved.
        for block in job.get_payloads_mut() {
            *block = self.memory.decrypt_block(block);
        }
        let job = Arc::new(job);
        self.ssd_writes.0.lock().get_mut(key)?.plaintext = Some(job.clone());
        Some(self.modify_drive(drive, || disk.write(&job)))
    }

    /// Ends the writes that [`kvfleet_store::Store::is_write_abandoned`] accepts, and zeroes their payloads.
    pub(super) fn erase_abandoned_writes(self: &Arc<Self>) {
        if self.drives.iter().all(|drive| drive.get_disk().is_some()) {
            return;
        }
        let mut plaintexts = Vec::new();
        self.apply_input(|worker, now| {
            let mut writes = self.ssd_writes.0.lock();
            for key in Vec::from_iter(writes.keys()) {
                if worker.get_store().is_write_abandoned(&writes[key].job)
                    && let Some(UnfinishedWrite { job, plaintext }) = writes.remove(key)
                {
                    worker.handle_ssd_write(now, job, false);
                    plaintexts.extend(plaintext);
                }
            }
        });
        for block in plaintexts.iter().flat_map(|job| job.get_payloads()) {
            // SAFETY: a block's bytes are in a writable buffer, which `plaintexts` keeps. The store has
            // dropped the block, and no reader had a pin. The write's thread passes the address to
            // the kernel and never reads it. Zeros that reach the drive fail their checksum.
            unsafe {
                block
                    .bytes
                    .as_ptr()
                    .cast_mut()
                    .write_bytes(0, block.bytes.len())
            };
        }
    }
}
