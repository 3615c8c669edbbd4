//! The checksums of a response, its events, its pending record and its prompt.
//!
//! Release 0.5.0 serves a response's object unchanged, so they follow the content as JSON whitespace: a space
//! or a tab for each bit. A separate object could not be written atomically with the content.

use std::hash::Hasher;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use object_store::PutPayload;
use twox_hash::XxHash3_64;

use super::ResponseId;

const DIGITS: [u8; 2] = *b" \t";
const TRAILER_BYTES: usize = u128::BITS as usize;

/// The context of an error that repeats until the object is restored.
#[derive(Debug)]
pub(super) struct DamagedObject;

impl std::fmt::Display for DamagedObject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object is damaged")
    }
}

pub(super) struct VerifiedObject {
    pub content: Bytes,
    /// Absent in an object of release 0.5.0.
    events_checksum: Option<u64>,
}

fn compute_checksum(id: ResponseId, content: &[u8], events_checksum: u64) -> u64 {
    let mut hasher = XxHash3_64::new();
    hasher.write(&id.secret.to_le_bytes());
    hasher.write(&events_checksum.to_le_bytes());
    hasher.write(content);
    hasher.finish()
}

/// `events` is empty unless `content` is a response that has stored events.
pub(super) fn append_checksums(id: ResponseId, content: Bytes, events: &[u8]) -> PutPayload {
    let events_checksum = XxHash3_64::oneshot(events);
    let bits = u128::from(compute_checksum(id, &content, events_checksum)) << 64
        | u128::from(events_checksum);
    let trailer = (0..TRAILER_BYTES).map(|index| DIGITS[(bits >> index) as usize & 1]);
    PutPayload::from_iter([content, Bytes::from_iter(trailer)])
}

impl VerifiedObject {
    /// Fails if `object` is damaged, or belongs to another response than `id`.
    pub fn decode(id: ResponseId, object: Bytes) -> Result<Self> {
        Self::split_trailer(id, object).context(DamagedObject)
    }

    fn split_trailer(id: ResponseId, mut object: Bytes) -> Result<Self> {
        // A trailer whose last byte has changed to this one makes the JSON invalid.
        if object.ends_with(b"}") {
            return Ok(Self {
                content: object,
                events_checksum: None,
            });
        }
        let trailer = object.split_off(object.len().saturating_sub(TRAILER_BYTES));
        let append_bit = |bits: u128, byte| {
            Some(bits << 1 | DIGITS.iter().position(|digit| digit == byte)? as u128)
        };
        let bits = (trailer.iter().rev().try_fold(0, append_bit))
            .context("an object of a response has no valid checksum")?;
        ensure!(
            (bits >> 64) as u64 == compute_checksum(id, &object, bits as u64),
            "an object of a response does not match its checksum"
        );
        Ok(Self {
            content: object,
            events_checksum: Some(bits as u64),
        })
    }

    /// Returns `None` if this response was stored without events.
    pub fn verify_events(&self, events: Bytes) -> Result<Option<Bytes>> {
        if self.events_checksum == Some(XxHash3_64::oneshot(&[])) {
            return Ok(None);
        }
        ensure!(
            (self.events_checksum).is_none_or(|checksum| checksum == XxHash3_64::oneshot(&events)),
            anyhow!("the events of a response do not match their checksum").context(DamagedObject)
        );
        Ok(Some(events))
    }
}
