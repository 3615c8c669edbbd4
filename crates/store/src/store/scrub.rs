//! Reads every recovered block once, if the disk was not closed.
//!
//! An interrupted write leaves a slot with the record of one block and the bytes of another, which
//! a deletion would not find. Such a slot fails its read and is freed, so the next round erases it.

use kvfleet_protocol::{Payload, Timestamp};

use super::{ReservedBytes, Store};
use crate::extent::SsdState;
use crate::jobs::SsdRead;
use crate::table::ExtentRange;

impl<P: Payload> Store<P> {
    /// Starts the next read of the scrub: of one block, or of the bytes of `max_blocks` model
    /// blocks. That is no use of them. The job must not be cancelled.
    /// Returns `None` also while DRAM has no space for a large value.
    pub fn begin_scrub_read(&mut self, now: Timestamp, max_blocks: u32) -> Option<SsdRead> {
        loop {
            let ExtentRange { id, blocks } = self.unscrubbed_ranges.pop()?;
            let next_span = self.table.extents.get(id as usize).and_then(|extent| {
                (extent.iter_spans_in(blocks.clone())).find(|(_, span)| span.needs_scrub)
            });
            let Some((span_blocks, &span)) = next_span else {
                continue;
            };
            let max_end =
                (span_blocks.start).saturating_add(self.count_read_slots(&span, max_blocks));
            let end = span_blocks.end.min(max_end);
            let [read, remainder] =
                [span_blocks.start..end, end..blocks.end].map(|blocks| ExtentRange { id, blocks });
            let slot_bytes = u64::from(self.ssd_space.get_slot_bytes(span.slot_class_index));
            let mut reserved = ReservedBytes::default();
            if !self.has_oversized_slots(&span)
                || self.reserve(now, slot_bytes, &mut reserved).is_ok()
            {
                self.unscrubbed_ranges.push(remainder);
                let job = self.create_ssd_read(None, read, span);
                return Some(SsdRead { reserved, ..job });
            }
            if slot_bytes <= self.options.dram_bytes || !self.is_verified {
                self.unscrubbed_ranges.push(ExtentRange { id, blocks });
                return None;
            }
            // No reader could get the value either.
            self.unscrubbed_ranges.push(remainder);
            self.update_spans(&read, |span| span.ssd = SsdState::Damaged);
        }
    }

    pub fn get_unscrubbed_bytes(&self) -> u64 {
        self.accounting.unscrubbed_bytes
    }

    /// Returns whether every record on the disk is known to describe the bytes in its slot.
    pub fn is_disk_consistent(&self) -> bool {
        !self.drives.is_writing() && self.purge.is_disk_consistent(&self.ssd_space)
    }
}
