//! The format of a turn: a [`TurnHeader`], a line break, and a JSON array of the input and output items.

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use object_store::PutPayload;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::checksum::DamagedObject;
use super::{ResponseId, StoredInput};

const FORMAT_VERSION: u32 = 1;

/// Turns of release 0.5.0 lack the optional fields.
#[derive(Serialize, Deserialize)]
struct TurnHeader {
    version: u32,
    salt: u64,
    /// The parent first.
    ancestors: Vec<String>,
    /// See [`Turn::get_expiry`].
    expires_at: Option<u64>,
    /// Of the input of a background response. See [`StoredInput::retention_seconds`].
    #[serde(skip_serializing_if = "Option::is_none")]
    retention_seconds: Option<u64>,
    checksum: Option<u64>,
}

impl TurnHeader {
    fn compute_checksum<'a>(&self, items: impl IntoIterator<Item = &'a Bytes>) -> u64 {
        use std::hash::Hasher;
        let mut hasher = XxHash3_64::new();
        hasher.write(&self.salt.to_le_bytes());
        hasher.write(&self.expires_at.unwrap_or_default().to_le_bytes());
        if let Some(seconds) = self.retention_seconds {
            hasher.write(&seconds.to_le_bytes());
        }
        hasher.write(self.ancestors.concat().as_bytes());
        items.into_iter().for_each(|part| hasher.write(part));
        hasher.finish()
    }
}

pub(super) struct Turn {
    pub salt: u64,
    ancestors: Vec<String>,
    expires_at: Option<u64>,
    pub retention_seconds: Option<u64>,
    pub items: Bytes,
}

impl Turn {
    pub fn decode(mut items: Bytes) -> Result<Self> {
        let header_end = (memchr::memchr(b'\n', &items).context("a turn has no header"))
            .context(DamagedObject)?;
        let header: TurnHeader = serde_json::from_slice(&items.split_to(header_end + 1))
            .context("a turn has an invalid header")
            .context(DamagedObject)?;
        ensure!(
            header.version == FORMAT_VERSION,
            "a turn has format {}, but this release reads format {FORMAT_VERSION}",
            header.version
        );
        ensure!(
            (header.checksum).is_none_or(|checksum| checksum == header.compute_checksum([&items])),
            anyhow!("a turn does not match its checksum").context(DamagedObject)
        );
        // Release 0.5.0 writes a comma before each output item, even after an empty input.
        if header.checksum.is_none() && items.starts_with(b"[,") {
            items = [b"[", &items["[,".len()..]].concat().into();
        }
        Ok(Self {
            salt: header.salt,
            ancestors: header.ancestors,
            expires_at: header.expires_at,
            retention_seconds: header.retention_seconds,
            items,
        })
    }

    pub fn parse_ancestors(&self) -> Result<Vec<ResponseId>> {
        Option::from_iter(self.ancestors.iter().map(|id| ResponseId::parse(id)))
            .context("a turn has an invalid ancestor")
    }

    /// The retention counts from the outcome. `id` precedes that, so it has only an upper bound.
    pub fn get_expiry(&self, id: ResponseId) -> u64 {
        (self.expires_at).map_or(id.expires_at, |time| time.min(id.expires_at))
    }
}

pub(super) fn encode_turn(
    input: &StoredInput,
    output_items: &[serde_json::Value],
    expires_at: u64,
    retention_seconds: Option<u64>,
) -> Result<PutPayload> {
    let mut output_items = String::from_iter(output_items.iter().map(|item| format!(",{item}")));
    if input.items == "[]" && !output_items.is_empty() {
        output_items.remove(0);
    }
    let items = [
        input.items.slice(..input.items.len() - "]".len()),
        Bytes::from(output_items + "]"),
    ];
    let mut header = TurnHeader {
        version: FORMAT_VERSION,
        salt: input.salt,
        ancestors: input.ancestors.iter().map(ResponseId::to_string).collect(),
        expires_at: Some(expires_at),
        retention_seconds,
        checksum: None,
    };
    header.checksum = Some(header.compute_checksum(&items));
    let header = Bytes::from(serde_json::to_string(&header)? + "\n");
    Ok(std::iter::once(header).chain(items).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_without_input_from_the_previous_release_is_valid_json() {
        for (stored, expected) in [
            (r#"[,{"a":1},{"b":2}]"#, r#"[{"a":1},{"b":2}]"#),
            (r#"[{"a":"[,"}]"#, r#"[{"a":"[,"}]"#),
            ("[]", "[]"),
        ] {
            let header = r#"{"version":1,"salt":7,"ancestors":[]}"#;
            let turn = Turn::decode(format!("{header}\n{stored}").into()).unwrap();
            assert_eq!(turn.items, expected);
        }
    }
}
