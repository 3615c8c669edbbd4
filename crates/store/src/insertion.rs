//! Adds blocks to DRAM.

use kvfleet_protocol::{BlockKey, BlockRange, Payload, Retention, Timestamp};

use crate::store::{Pin, ReservedBytes, Store, StoreFull, clip_pieces, push_piece};
use crate::table::{Piece, Pieces};

/// An extent with this many spans is not extended. Values of unequal sizes take a span each, and an
/// operation on an extent takes time in proportion to its spans.
const MAX_EXTENDABLE_SPANS: usize = 64;

impl<P: Payload> Store<P> {
    /// Stores `payloads` in DRAM as the blocks from `first_index`, all of them or none. A block that
    /// is already there keeps its payload and only gains `retention`.
    ///
    /// The new bytes are taken from `reserved`, and any shortfall is evicted.
    ///
    /// # Panics
    ///
    /// If `chain` has no key for a payload.
    pub fn insert(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        first_index: u32,
        payloads: &[P],
        retention: Retention,
        reserved: &mut ReservedBytes,
    ) -> Result<(), StoreFull> {
        let blocks = first_index..first_index + payloads.len() as u32;
        let slice_payloads = |range: &BlockRange| {
            &payloads[(range.start - first_index) as usize..(range.end - first_index) as usize]
        };
        let mut new_bytes = self.sum_bytes(payloads);
        let mut resident_pieces = Pieces::new();
        for Piece { id, blocks } in self.use_pieces(now, chain, &blocks) {
            for (blocks, span) in self.table.get(id).iter_spans_in(blocks) {
                if span.is_in_dram() {
                    new_bytes -= self.sum_bytes(slice_payloads(&blocks));
                    push_piece(&mut resident_pieces, Piece { id, blocks });
                }
            }
        }
        if new_bytes > reserved.0 {
            // Evicting a block of this range would add to the shortfall.
            let mut pin = Pin::default();
            for piece in resident_pieces {
                self.pin_piece(piece, &mut pin);
            }
            let result = self.reserve(now, new_bytes - reserved.0, reserved);
            self.unpin_without_use(pin);
            result?;
        }
        reserved.0 -= new_bytes;
        self.accounting.reserved_bytes -= new_bytes;
        for start in blocks.clone().step_by(MAX_EXTENDABLE_SPANS) {
            let end = blocks.end.min(start + MAX_EXTENDABLE_SPANS as u32);
            for piece in self.cover_range(chain, start..end) {
                self.fill_piece(now, &piece, slice_payloads(&piece.blocks), retention);
            }
        }
        Ok(())
    }

    fn sum_bytes(&self, payloads: &[P]) -> u64 {
        let sizes = payloads.iter();
        sizes
            .map(|payload| payload.get_byte_count(self.options.block_bytes))
            .sum()
    }

    /// Adds the keys of `blocks` that no extent has, and returns pieces that cover `blocks`.
    fn cover_range(&mut self, chain: &[BlockKey], blocks: BlockRange) -> Pieces {
        let mut covering = Pieces::new();
        let mut previous: Option<Piece> = None;
        let pieces = self.table.find_pieces(chain, blocks.end);
        for next in pieces.into_iter().map(Some).chain([None]) {
            let previous_end = previous.as_ref().map_or(0, |piece| piece.blocks.end);
            let next_start = next.as_ref().map_or(blocks.end, |piece| piece.blocks.start);
            let gap = previous_end.max(blocks.start)..next_start;
            if !gap.is_empty() {
                let keys = &chain[gap.start as usize..gap.end as usize];
                let extendable = previous.filter(|piece| {
                    let extent = self.table.get(piece.id);
                    previous_end == gap.start
                        && extent.get_end() == gap.start
                        && extent.spans.len() < MAX_EXTENDABLE_SPANS
                });
                let id = if let Some(Piece { id, .. }) = extendable {
                    self.table.get_mut(id).append_keys(keys);
                    id
                } else {
                    let root = chain[0].to_fingerprint();
                    self.table.create_extent(root, gap.start, keys)
                };
                push_piece(&mut covering, Piece { id, blocks: gap });
            }
            covering.extend(next.clone());
            previous = next;
        }
        clip_pieces(covering, &blocks)
    }

    fn fill_piece(&mut self, now: Timestamp, piece: &Piece, payloads: &[P], retention: Retention) {
        let extent = self.table.get_mut(piece.id);
        let offsets = extent.to_offsets(&piece.blocks);
        if extent.payloads.len() < offsets.end {
            extent.payloads.resize(offsets.end, None);
        }
        for (entry, payload) in extent.payloads[offsets].iter_mut().zip(payloads) {
            entry.get_or_insert_with(|| payload.clone());
        }
        let model_bytes = self.options.block_bytes;
        let mut start = piece.blocks.start;
        for group in payloads.chunk_by(|left, right| {
            left.get_byte_count(model_bytes) == right.get_byte_count(model_bytes)
        }) {
            let block_bytes = u32::try_from(group[0].get_byte_count(model_bytes))
                .expect("frame size limits keep a value below 4 GiB");
            let blocks = start..start + group.len() as u32;
            start = blocks.end;
            self.change_spans(&Piece { blocks, ..*piece }, |span| {
                if !span.is_in_dram() {
                    span.block_bytes = block_bytes;
                }
                span.last_use = now;
                span.apply_retention(retention);
            });
        }
        self.normalize_extent(piece.id);
    }
}
