//! Version 1 of the SSD format. Integers are little-endian.
//!
//! The record file has one record for each slot, at `slot * RECORD_BYTES`. The data file has the
//! slot's payload at `slot * block_bytes`. Neither has a header or depends on the capacity. A
//! record's checksum is seeded with the version, the block size and the slot, so the records of
//! another layout are invalid, like zeroed or damaged ones.
//!
//! | Offset | Bytes | Field |
//! | --- | --- | --- |
//! | 0 | 16 | key |
//! | 16 | 8 | checksum of the payload, bound to the key |
//! | 24 | 8 | parent |
//! | 32 | 8 | sequence number |
//! | 40 | 4 | root |
//! | 44 | 4 | block index |
//! | 48 | 8 | XXH3-64 of the bytes above |

use bytes::{Buf, BufMut};
use kvfleet_protocol::BlockKey;
use twox_hash::XxHash3_64;

use super::recovery::SlotRecord;

pub(super) const RECORD_FILE_NAME: &str = "kvfleet-v1.records";
pub(super) const DATA_FILE_NAME: &str = "kvfleet-v1.blocks";
pub(super) const RECORD_BYTES: usize = 56;
const FORMAT_VERSION: u64 = 1;

fn compute_record_checksum(fields: &[u8], block_bytes: u64, slot: u32) -> u64 {
    let layout = [FORMAT_VERSION, block_bytes, slot.into()].map(u64::to_le_bytes);
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(layout.as_flattened()), fields)
}

pub(super) fn encode_record(
    record: &SlotRecord,
    payload_checksum: u64,
    block_bytes: u64,
    slot: u32,
    output: &mut Vec<u8>,
) {
    let start = output.len();
    output.put_slice(&record.key.0);
    output.put_u64_le(payload_checksum);
    output.put_u64_le(record.parent);
    output.put_u64_le(record.sequence_number);
    output.put_u32_le(record.root);
    output.put_u32_le(record.block_index);
    output.put_u64_le(compute_record_checksum(&output[start..], block_bytes, slot));
}

/// Returns the record and its payload's checksum, or `None` if `bytes` is not a valid record.
pub(super) fn decode_record(
    bytes: &[u8; RECORD_BYTES],
    block_bytes: u64,
    slot: u32,
) -> Option<(SlotRecord, u64)> {
    let (mut fields, checksum) = bytes.split_last_chunk()?;
    if u64::from_le_bytes(*checksum) != compute_record_checksum(fields, block_bytes, slot) {
        return None;
    }
    let key = BlockKey::from_bits(fields.get_u128_le());
    let payload_checksum = fields.get_u64_le();
    let record = SlotRecord {
        key,
        parent: fields.get_u64_le(),
        sequence_number: fields.get_u64_le(),
        root: fields.get_u32_le(),
        block_index: fields.get_u32_le(),
    };
    Some((record, payload_checksum))
}
