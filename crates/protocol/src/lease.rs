//! Leases, under which a decode worker keeps an answer so that another gateway can attach to it.
//! See `journal/stream-leases.md`.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{
    AnswerDeltas, AttemptId, CacheLifetime, DeploymentId, FinishReason, Message, OutputLimits,
    Prompt, RequestId,
};

/// How long a worker continues to generate an answer whose gateway is lost.
pub const LEASE_DURATION: Duration = Duration::from_secs(10);
/// The fencing token of an answer that no gateway may continue.
pub const REVOKED_FENCING_TOKEN: u32 = u32::MAX;
/// A lease carries deltas of up to this size itself. Nodes of 0.5.0 accept no others.
const MAX_INLINE_DELTA_BYTES: usize = 8 << 20;
/// The size of each message with larger ones, except the last.
pub(crate) const DELTA_PART_BYTES: usize = 256 << 10;

/// Names one answer across gateways. It is unguessable and bound to the tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamKey(#[serde(with = "serde_bytes")] pub [u8; 16]);

/// Identifies a prefix of an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    pub token_count: u32,
    pub hash: u64,
}

impl StreamPosition {
    pub fn from_tokens(tokens: &[u32]) -> Self {
        let mut position = Self::default();
        position.append_tokens(tokens);
        position
    }

    pub fn append_tokens(&mut self, tokens: &[u32]) {
        self.token_count += tokens.len() as u32;
        for &token in tokens {
            let input = [self.hash, token.into()].map(u64::to_le_bytes);
            self.hash = XxHash3_64::oneshot(input.as_flattened());
        }
    }

    pub fn is_prefix_of(self, tokens: &[u32]) -> bool {
        (tokens.get(..self.token_count as usize))
            .is_some_and(|prefix| Self::from_tokens(prefix) == self)
    }
}

/// What happens to an answer whose gateway is lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseKind {
    /// It ends. The lease only lets another gateway revoke it.
    Revocable,
    /// It waits for its client to reconnect.
    Resumable,
    /// The same for one of several choices. It is kept until the deadline, because a resumption needs all of them.
    ResumableChoice,
    /// The worker also offers it to other gateways, which find its request in the response store. Each of its
    /// fencing tokens is claimed there.
    Background {
        tenant: Arc<str>,
        response_id: Arc<str>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    pub stream: StreamKey,
    pub kind: LeaseKind,
    /// Of the request that began a stream with event ids. No other request finds the lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_digest: Option<u64>,
}

impl LeaseTerms {
    pub fn is_background(&self) -> bool {
        matches!(self.kind, LeaseKind::Background { .. })
    }
}

/// All that a gateway's state machine needs to continue an answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub terms: LeaseTerms,
    pub fencing_token: u32,
    /// The client's prompt, with its deletion epoch. It is omitted if it is that of the attempt's
    /// reservation, and dropped once the answer is complete or has been stopped for long.
    pub prompt: Option<Arc<Prompt>>,
    /// Those of the whole answer.
    pub limits: OutputLimits,
    pub cached_tokens: u32,
    pub granted_lifetime: CacheLifetime,
    /// The evidence that the request makes engines fail.
    #[serde(default)]
    pub engine_failure_score: u32,
    /// The most by which the worker's deadline exceeds the request's, since it counts from when it read its reservation.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub max_deadline_error: Duration,
    /// The answer so far, including the tokens of earlier attempts.
    pub tokens: Vec<u32>,
    /// See [`AnswerDeltas`] and [`Self::split_deltas`].
    pub deltas: Vec<String>,
}

impl Lease {
    /// Returns the messages that open the lease for `attempt`.
    pub fn split_into_messages(mut self, attempt: AttemptId) -> impl Iterator<Item = Message> {
        let mut parts = self.split_deltas(attempt).into_iter();
        if let Some(first_part) = parts.next() {
            self.deltas = first_part.deltas;
        }
        std::iter::once(LeaseMessage::Open(attempt, self).into())
            .chain(parts.map(|part| Message::AnswerDeltas(part.into())))
    }

    /// If the deltas are too large for one message, removes them all and returns them in parts.
    pub fn split_deltas(&mut self, attempt: AttemptId) -> Vec<AnswerDeltas> {
        let mut parts = Vec::<AnswerDeltas>::new();
        if count_delta_bytes(&self.deltas) <= MAX_INLINE_DELTA_BYTES {
            return parts;
        }
        let mut part_bytes = DELTA_PART_BYTES;
        for (first_index, delta) in (0..).zip(std::mem::take(&mut self.deltas)) {
            if part_bytes >= DELTA_PART_BYTES {
                part_bytes = 0;
                parts.push(AnswerDeltas {
                    attempt,
                    first_index,
                    deltas: Vec::new(),
                });
            }
            part_bytes += count_delta_bytes(std::slice::from_ref(&delta));
            parts
                .last_mut()
                .expect("a part was added")
                .deltas
                .push(delta);
        }
        parts
    }
}

/// Returns the memory of `deltas`, which exceeds their encoded size.
pub fn count_delta_bytes(deltas: &[String]) -> usize {
    size_of_val(deltas) + deltas.iter().map(String::len).sum::<usize>()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnswerState {
    /// The attempt is live, and began after `offset` tokens.
    Running {
        offset: u32,
    },
    /// The answer needs a new attempt.
    Stopped,
    Finished(FinishReason),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub lease: Lease,
    pub state: AnswerState,
    pub deadline_after: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseQuery {
    pub request: RequestId,
    pub stream: StreamKey,
    pub condition: AttachCondition,
    /// An attempt without a token does not match while it has a gateway, since an attachment would restart it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips_prefill: bool,
    /// A finished answer does not match while its gateway is connected, and so may be saving it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips_saving: bool,
    /// False for a gateway of 0.5.0, which takes the objects of a later release's save for a cancellation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub can_repeat_save: bool,
    /// See [`LeaseTerms::request_digest`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_digest: Option<u64>,
}

/// Which lease of a stream a gateway may attach to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachCondition {
    /// One whose tokens start with those that the client has.
    HasPrefix(StreamPosition),
    /// One that its worker offers.
    IsOffered,
}

/// Ends the leases of `stream` with a lower token, and refuses such leases for `duration`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamFence {
    pub stream: StreamKey,
    pub fencing_token: u32,
    pub duration: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseMessage {
    // Gateway to worker.
    /// To the decode worker of a started attempt. It may be repeated until `Activate`. If its deltas were
    /// split, it has the first part, and the others follow.
    Open(AttemptId, Lease),
    /// To every worker, which replies with `Found`.
    Find {
        round: u64,
        queries: Arc<[LeaseQuery]>,
    },
    /// Moves the lease to the sender, under the new id `attempt`, if `fencing_token` exceeds its own
    /// and the worker runs `deployment`.
    Attach {
        attempt: AttemptId,
        deployment: DeploymentId,
        stream: StreamKey,
        fencing_token: u32,
        /// See [`LeaseQuery::can_repeat_save`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        can_repeat_save: bool,
    },
    /// The sender no longer waits for this `Attached`, so the answer has no gateway.
    Detach(AttemptId, StreamKey),
    Fence(Arc<[StreamFence]>),

    // Worker to gateway.
    /// `matches` has the fencing token of each lease that was found.
    Found {
        round: u64,
        matches: Vec<(RequestId, u32)>,
        /// The highest fencing token of each other queried stream, unless it is 0.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        fencing_tokens: Vec<(RequestId, u32)>,
    },
    /// If its deltas were split, they precede it.
    Attached(AttemptId, Option<Attachment>),
    /// The answer has a higher `fencing_token`, so the gateway must not continue it.
    Superseded {
        attempt: AttemptId,
        fencing_token: u32,
    },
    /// A background answer may have no gateway that will store it.
    Offer(LeaseTerms),
}

impl From<LeaseMessage> for Message {
    fn from(message: LeaseMessage) -> Self {
        Self::Lease(Box::new(message))
    }
}
