//! The id of a stored response.

use std::fmt;
use std::time::Duration;

use kvfleet_protocol::{BlockKey, LeaseKind, LeaseTerms, StreamKey};
use sha2::{Digest, Sha256};
use twox_hash::XxHash3_128;

use crate::http::MAX_TIMEOUT_MS;
use crate::requests::CachedPrefix;

/// The bits of [`ResponseId::secret`] that are a checksum of the tenant and the other fields.
const CHECKSUM_MASK: u128 = u32::MAX as u128;
const BACKGROUND_FLAG: u128 = CHECKSUM_MASK + 1;
/// The bits between [`BACKGROUND_FLAG`] and the stream's secret are the deadline since the Unix epoch, modulo
/// [`DEADLINE_MODULUS`]: in milliseconds for a background response, and else in seconds. Release 0.5.0 has random ones.
const DEADLINE_SHIFT: u32 = 33;
const DEADLINE_MODULUS: u64 = 1 << (64 - DEADLINE_SHIFT);

/// Returns a [`ResponseId::secret`] that is not yet bound to a tenant.
pub(super) fn compose_secret(stream_secret: u64, deadline_ms: u64, is_background: bool) -> u128 {
    let deadline = deadline_ms.div_ceil(if is_background { 1 } else { 1000 });
    u128::from(stream_secret) << 64 | u128::from((deadline % DEADLINE_MODULUS) << DEADLINE_SHIFT)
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

    /// Returns `None` after the deadline, and without `background`. The result is wrong for an id of release 0.5.0,
    /// and can be from 17 days after the deadline, so it may only shorten a wait.
    pub fn get_time_to_deadline(self, now_ms: u64) -> Option<Duration> {
        let remaining_ms = self.subtract_from_deadline(now_ms);
        (self.is_background() && remaining_ms <= MAX_TIMEOUT_MS)
            .then(|| Duration::from_millis(remaining_ms))
    }

    /// For a response without `background`. `now` is in seconds, and may be from a slow clock. The random bits of
    /// release 0.5.0 give true for under 0.1% of its ids.
    pub(super) fn is_within_deadline(self, now: u64) -> bool {
        let remaining_seconds = self.subtract_from_deadline(now);
        remaining_seconds <= 2 * MAX_TIMEOUT_MS / 1000 && now + remaining_seconds <= self.expires_at
    }

    fn subtract_from_deadline(self, time: u64) -> u64 {
        (self.secret as u64 >> DEADLINE_SHIFT).wrapping_sub(time) % DEADLINE_MODULUS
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
