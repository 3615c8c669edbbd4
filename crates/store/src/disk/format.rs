//! Version 2 of the SSD format. Integers are little-endian.
//!
//! Each slot size has a record file with one record for each slot, at `slot * RECORD_BYTES`, and a
//! data file with the slot's payload and zero padding at `slot * slot_bytes`. Neither has a header
//! or depends on the capacity. A record's checksum is seeded with the version, the slot size and
//! the slot, so the records of another layout are invalid, like erased or damaged ones.
//!
//! | Offset | Bytes | Field |
//! | --- | --- | --- |
//! | 0 | 16 | key |
//! | 16 | 8 | checksum of the payload, bound to the key |
//! | 24 | 8 | parent |
//! | 32 | 8 | sequence number |
//! | 40 | 4 | root |
//! | 44 | 4 | block index |
//! | 48 | 4 | length of the payload |
//! | 52 | 4 | 1 if the owner is known, 2 for that of a salted pool value, else 0 |
//! | 56 | 24 | the owner's tenant, salt and epoch |
//! | 80 | 8 | XXH3-64 of the bytes above |
//! | 88 | 8 | last use, in nanoseconds of Unix time |
//!
//! The last use is outside the checksum, so that renewing it cannot fail a concurrent read.
//! Releases up to 0.3.0 store no salted values. They read a 2 as an unknown owner, which any deletion covers.
//! A record of version 1 has the first 48 bytes and their checksum.

use bytes::{Buf, BufMut};
use kvfleet_protocol::{BlockKey, BlockOwner, CacheScope, TenantId, Timestamp};
use twox_hash::XxHash3_64;

use crate::options::RECORD_BYTES;

pub(super) const VERSION_1_RECORD_BYTES: usize = 56;
const FORMAT_VERSION: u64 = 2;
const FILE_NAME_PREFIX: &str = "kvfleet-v2-";

/// The chain position of the block in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotRecord {
    pub key: BlockKey,
    /// The head fingerprint of the previous key, or 0 for the first block of an extent.
    pub parent: u64,
    /// Grows with each write to the disk.
    pub sequence_number: u64,
    pub root: u32,
    pub block_index: u32,
    pub owner: Option<BlockOwner>,
    pub last_use: Timestamp,
}

/// A record with what it says of its slot's bytes.
#[derive(Clone, Copy)]
pub(super) struct PayloadRecord {
    pub record: SlotRecord,
    pub checksum: u64,
    pub length: u32,
}

pub(super) fn format_record_file_name(slot_bytes: u32) -> String {
    format!("{FILE_NAME_PREFIX}{slot_bytes}.records")
}

pub(super) fn format_data_file_name(slot_bytes: u32) -> String {
    format!("{FILE_NAME_PREFIX}{slot_bytes}.blocks")
}

/// Returns the slot size of the record file or data file `name`.
pub(super) fn parse_file_name(name: &str) -> Option<u32> {
    let (digits, _) = name.strip_prefix(FILE_NAME_PREFIX)?.split_once('.')?;
    let slot_bytes = digits.parse().ok().filter(|&slot_bytes| slot_bytes > 0)?;
    (name == format_record_file_name(slot_bytes) || name == format_data_file_name(slot_bytes))
        .then_some(slot_bytes)
}

fn compute_record_checksum(fields: &[u8], version: u64, slot_bytes: u32, slot: u32) -> u64 {
    let layout = [version, slot_bytes.into(), slot.into()].map(u64::to_le_bytes);
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(layout.as_flattened()), fields)
}

pub(super) fn encode_record(
    payload: &PayloadRecord,
    slot_bytes: u32,
    slot: u32,
    output: &mut Vec<u8>,
) {
    let (start, record) = (output.len(), &payload.record);
    let owner = record.owner.unwrap_or_default();
    output.put_slice(&record.key.0);
    output.put_u64_le(payload.checksum);
    output.put_u64_le(record.parent);
    output.put_u64_le(record.sequence_number);
    output.put_u32_le(record.root);
    output.put_u32_le(record.block_index);
    output.put_u32_le(payload.length);
    output.put_u32_le(u32::from(record.owner.is_some()) + u32::from(owner.is_salted_value));
    output.put_u64_le(owner.scope.tenant.0);
    output.put_u64_le(owner.scope.salt);
    output.put_u64_le(owner.epoch);
    let fields = &output[start..];
    output.put_u64_le(compute_record_checksum(
        fields,
        FORMAT_VERSION,
        slot_bytes,
        slot,
    ));
    output.put_u64_le(record.last_use.0);
}

/// Returns `None` if `bytes` is not a valid record.
pub(super) fn decode_record(
    bytes: &[u8; RECORD_BYTES],
    slot_bytes: u32,
    slot: u32,
) -> Option<PayloadRecord> {
    let (sealed, last_use) = bytes.split_last_chunk()?;
    let (mut payload, mut fields) = decode_shared_fields(sealed, FORMAT_VERSION, slot_bytes, slot)?;
    payload.length = fields.get_u32_le();
    let owner_kind = fields.get_u32_le();
    payload.record.owner = matches!(owner_kind, 1 | 2).then(|| BlockOwner {
        scope: CacheScope {
            tenant: TenantId(fields.get_u64_le()),
            salt: fields.get_u64_le(),
        },
        epoch: fields.get_u64_le(),
        is_salted_value: owner_kind == 2,
    });
    payload.record.last_use = Timestamp(u64::from_le_bytes(*last_use));
    Some(payload)
}

/// Returns a record without an owner or a last use, or `None` if `bytes` is not valid.
pub(super) fn decode_version_1_record(
    bytes: &[u8; VERSION_1_RECORD_BYTES],
    slot_bytes: u32,
    slot: u32,
) -> Option<PayloadRecord> {
    decode_shared_fields(bytes, 1, slot_bytes, slot).map(|(payload, _)| payload)
}

/// Verifies the checksum that ends `sealed`. Returns the fields of both versions, and the rest.
fn decode_shared_fields(
    sealed: &[u8],
    version: u64,
    slot_bytes: u32,
    slot: u32,
) -> Option<(PayloadRecord, &[u8])> {
    let (mut fields, checksum) = sealed.split_last_chunk()?;
    if u64::from_le_bytes(*checksum) != compute_record_checksum(fields, version, slot_bytes, slot) {
        return None;
    }
    let key = BlockKey::from_bits(fields.get_u128_le());
    let payload = PayloadRecord {
        checksum: fields.get_u64_le(),
        record: SlotRecord {
            key,
            parent: fields.get_u64_le(),
            sequence_number: fields.get_u64_le(),
            root: fields.get_u32_le(),
            block_index: fields.get_u32_le(),
            owner: None,
            last_use: Timestamp::ZERO,
        },
        length: slot_bytes,
    };
    Some((payload, fields))
}
