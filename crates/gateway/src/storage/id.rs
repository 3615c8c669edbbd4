//! The id of a stored response.

use std::fmt;
use std::time::Duration;

use kvfleet_protocol::{BlockKey, LeaseKind, LeaseTerms, StreamKey};
use sha2::{Digest, Sha256};
use twox_hash::XxHash3_128;

use crate::requests::CachedPrefix;

/// The bits of [`ResponseId::secret`] that are a checksum of the tenant and the other fields.
const CHECKSUM_MASK: u128 = u32::MAX as u128;
const BACKGROUND_FLAG: u128 = CHECKSUM_MASK + 1;
/// The bits between [`BACKGROUND_FLAG`] and the stream's secret are the deadline in milliseconds since the Unix
/// epoch, modulo [`DEADLINE_MODULUS`]. Release 0.5.0 has random ones.
const DEADLINE_SHIFT: u32 = 33;
const DEADLINE_MODULUS: u64 = 1 << (64 - DEADLINE_SHIFT);

/// Returns a [`ResponseId::secret`] that is not yet bound to a tenant.
pub(super) fn compose_secret(stream_secret: u64, deadline_ms: u64) -> u128 {
    u128::from(stream_secret) << 64 | u128::from((deadline_ms % DEADLINE_MODULUS) << DEADLINE_SHIFT)
}

/// Returns the key of the lease of one choice. `secret` is random for each request.
pub(crate) fn derive_stream_key(tenant: &str, secret: u64, choice_index: u32) -> StreamKey {
    let digest = Sha256::new()
        .chain_update(secret.to_be_bytes())
        .chain_update(choice_index.to_be_bytes())
        .chain_update(tenant)
        .finalize();
    StreamKey(std::array::from_fn(|index| digest[index]))
}

/// Carries what admission needs to know of a conversation, so that it never waits for the store. The
/// whole id names the response's objects, so an id with a changed field finds none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ResponseId {
    /// Random, and inherited by every follow-up.
    pub(super) conversation: u64,
    /// The stream's random secret in its high half, then [`DEADLINE_SHIFT`], [`BACKGROUND_FLAG`] and [`CHECKSUM_MASK`].
    pub(super) secret: u128,
    /// Its deadline plus the retention, in seconds since the Unix epoch. A turn has the exact time.
    pub(super) expires_at: u64,
    /// The length of its prompt.
    pub prompt_tokens: u32,
    /// About the size of its objects and of its ancestors' turns.
    pub byte_count: u32,
    /// The key of the first block of its prompt, or 0 if that has none.
    pub(super) first_key: u128,
    /// See [`CachedPrefix::deployment_tag`].
    pub deployment_tag: u16,
}

impl ResponseId {
    pub fn bind_to_tenant(mut self, tenant: &str, is_background: bool) -> Self {
        self.secret &= !(BACKGROUND_FLAG | CHECKSUM_MASK);
        self.secret |= BACKGROUND_FLAG * u128::from(is_background);
        self.secret |= XxHash3_128::oneshot(format!("{self}{tenant}").as_bytes()) & CHECKSUM_MASK;
        self
    }

    /// Tells an id of `tenant` from a foreign or mistyped one before its response is stored. It is no
    /// access check: the paths of the objects depend on the tenant.
    pub fn is_bound_to_tenant(self, tenant: &str) -> bool {
        self == self.bind_to_tenant(tenant, self.is_background())
    }

    pub fn get_cached_prefix(self) -> Option<CachedPrefix> {
        (self.first_key != 0).then(|| CachedPrefix {
            first_key: BlockKey(self.first_key.to_le_bytes()),
            deployment_tag: self.deployment_tag,
            token_count: self.prompt_tokens,
        })
    }

    pub fn is_background(self) -> bool {
        self.secret & BACKGROUND_FLAG != 0
    }

    /// Returns `None` after the deadline. The result is wrong for an id of release 0.5.0, and can be from 17 days
    /// after the deadline, so it may only shorten a wait.
    pub fn get_time_to_deadline(self, now_ms: u64) -> Option<Duration> {
        let deadline_ms = self.secret as u64 >> DEADLINE_SHIFT;
        let remaining_ms = deadline_ms.wrapping_sub(now_ms) % DEADLINE_MODULUS;
        (remaining_ms <= crate::http::MAX_TIMEOUT_MS).then(|| Duration::from_millis(remaining_ms))
    }

    /// Returns the deadline in seconds since the Unix epoch, rounded up. It is `None` for an id of release 0.5.0,
    /// and for one that was created with another retention than `retention_seconds`.
    pub(super) fn get_deadline(self, retention_seconds: u64) -> Option<u64> {
        let deadline = self.expires_at.checked_sub(retention_seconds)?;
        let remainder = self.get_time_to_deadline(deadline.checked_sub(1)? * 1000)?;
        (remainder <= Duration::from_secs(1)).then_some(deadline)
    }

    pub fn derive_stream_key(self, tenant: &str) -> StreamKey {
        derive_stream_key(tenant, (self.secret >> 64) as u64, 0)
    }

    /// The response must be a background response.
    pub fn create_lease_terms(self, tenant: &str) -> LeaseTerms {
        LeaseTerms {
            stream: self.derive_stream_key(tenant),
            kind: LeaseKind::Background {
                tenant: tenant.into(),
                response_id: self.to_string().into(),
            },
            request_digest: None,
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut digits = text.strip_prefix("resp_")?;
        let mut take_number = |digit_count| {
            let number;
            (number, digits) = digits.split_at_checked(digit_count)?;
            u128::from_str_radix(number, 16).ok()
        };
        let id = Self {
            conversation: take_number(16)? as u64,
            secret: take_number(32)?,
            expires_at: take_number(10)? as u64,
            prompt_tokens: take_number(8)? as u32,
            byte_count: take_number(8)? as u32,
            first_key: take_number(32)?,
            deployment_tag: take_number(4)? as u16,
        };
        (id.to_string() == text).then_some(id)
    }
}

impl fmt::Display for ResponseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "resp_{:016x}{:032x}{:010x}{:08x}{:08x}{:032x}{:04x}",
            self.conversation,
            self.secret,
            self.expires_at,
            self.prompt_tokens,
            self.byte_count,
            self.first_key,
            self.deployment_tag
        )
    }
}
