//! The errors that clients receive.

use std::fmt::Display;
use std::time::Duration;

use http::StatusCode;
use kvfleet_protocol::RefusalReason;
use kvfleet_transport::QuotaError;

use crate::requests::{Failure, Refusal};

/// Error messages quote client input, so their length is bounded.
const MAX_MESSAGE_BYTES: usize = 400;
const UNKNOWN_OUTCOME_MESSAGE: &str = "the response store did not confirm an outcome in time, so it is \
                                       unknown; `GET /v1/responses/ID` returns it";
pub(crate) const ABSENT_VOLUME_CAUSE: &str = "gateway.response_store has lost its subdirectory `conversations`; \
     mount its volume, or create that subdirectory as the gateways' user to start an empty store";
const DAMAGE_MESSAGE: &str = "the response store failed: the response or an earlier turn is damaged, and \
                              cannot be read until it is restored from a backup";
pub(crate) const CONTEXT_LENGTH_CODE: &str = "context_length_exceeded";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ErrorKind {
    Invalid,
    /// With the client's retry delay, if the state machine has chosen one.
    Refused(Option<Duration>),
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ApiError {
    pub status: StatusCode,
    pub kind: ErrorKind,
    /// The `error.code` and metric label.
    pub code: &'static str,
    /// May quote the request, so it is never logged.
    pub message: String,
}

impl ApiError {
    pub fn reject(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let mut message = message.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            let head_end = message.floor_char_boundary(MAX_MESSAGE_BYTES / 2);
            let tail_start = message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2);
            message = format!("{}...{}", &message[..head_end], &message[tail_start..]);
        }
        Self {
            status,
            kind: ErrorKind::Invalid,
            code,
            message,
        }
    }

    pub fn reject_value(message: impl Display) -> Self {
        Self::reject(StatusCode::BAD_REQUEST, "invalid_value", message)
    }

    pub fn reject_json(message: impl Display) -> Self {
        Self::reject(StatusCode::BAD_REQUEST, "invalid_json", message)
    }

    pub fn reject_unsupported(message: impl Display) -> Self {
        Self::reject(StatusCode::BAD_REQUEST, "unsupported_parameter", message)
    }

    pub fn reject_size(message: impl Display) -> Self {
        Self::reject(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message)
    }

    pub fn reject_length(message: impl Display) -> Self {
        Self::reject(StatusCode::BAD_REQUEST, CONTEXT_LENGTH_CODE, message)
    }

    /// LiteLLM and agent frameworks recognize this error by OpenAI's wording.
    pub fn reject_context(context_limit: u32, cause: impl Display) -> Self {
        Self::reject_length(format!(
            "This model's maximum context length is {context_limit} tokens, but {cause}"
        ))
    }

    pub fn refuse_with_delay(refusal: Refusal, retry_after: Duration) -> Self {
        Self {
            kind: ErrorKind::Refused(Some(retry_after)),
            ..refusal.into()
        }
    }

    /// Refuses a request because this gateway has reached the limit that `cause` names.
    pub fn refuse_locally(cause: &str) -> Self {
        Self {
            message: format!("the request was refused: {cause}"),
            ..Refusal::GatewayOverload.into()
        }
    }

    /// Refuses a request because its tenant has used its share of this gateway's `resource`.
    pub fn refuse_over_share(resource: &str) -> Self {
        Self {
            message: format!(
                "the request was refused: the tenant has used its share of {resource}"
            ),
            ..Refusal::Scheduler(RefusalReason::OverFairShare).into()
        }
    }

    /// `limit_name` is the config key of the quota's limit.
    pub fn refuse_for_quota(error: QuotaError, limit_name: &str) -> Self {
        match error {
            QuotaError::OverShare => Self::refuse_over_share(limit_name),
            QuotaError::LimitReached => Self::refuse_locally(&format!("{limit_name} is reached")),
        }
    }

    pub fn is_failure(&self, failure: Failure) -> bool {
        self.code == failure.as_str()
    }

    /// The error of a request that ends before the store has an outcome of its response.
    pub fn report_unknown_outcome() -> Self {
        Self {
            message: UNKNOWN_OUTCOME_MESSAGE.into(),
            ..Failure::StoreFailed.into()
        }
    }

    /// The error of a read or follow-up of a response without `background` that may still be stored.
    pub fn report_undecided_response() -> Self {
        Self {
            message: "the response has no outcome yet: it is in progress, or its gateway was lost; repeat \
                      `GET /v1/responses/ID`, or end the response with `DELETE`"
                .into(),
            ..Failure::StoreFailed.into()
        }
    }

    pub fn report_damaged_response() -> Self {
        Self {
            message: DAMAGE_MESSAGE.into(),
            ..Failure::StoreFailed.into()
        }
    }

    pub fn report_absent_volume() -> Self {
        Self {
            message: format!("the response store failed: {ABSENT_VOLUME_CAUSE}"),
            ..Failure::StoreFailed.into()
        }
    }

    pub fn is_unknown_outcome(&self) -> bool {
        self.message == UNKNOWN_OUTCOME_MESSAGE
    }

    pub fn refuse_for_cpu() -> Self {
        Self::refuse_locally("the gateway has no CPU time to parse it")
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (status, cause) = match refusal.is_overload() {
            true => (StatusCode::TOO_MANY_REQUESTS, "it cannot be served in time"),
            false => (
                StatusCode::SERVICE_UNAVAILABLE,
                "no scheduler or worker is reachable",
            ),
        };
        let code = refusal.as_str();
        let message = match refusal {
            Refusal::RateLimit(kind) => format!(
                "the request was refused: it needs more than remains of the tenant's {} ({code})",
                kind.as_str()
            ),
            _ => format!("the request was refused: {cause} ({code})"),
        };
        Self {
            status,
            kind: ErrorKind::Refused(None),
            code,
            message,
        }
    }
}

impl From<Failure> for ApiError {
    fn from(failure: Failure) -> Self {
        let (status, cause) = match failure {
            Failure::DeadlineExceeded => (
                StatusCode::GATEWAY_TIMEOUT,
                "the answer cannot end before the deadline",
            ),
            Failure::RetriesExhausted | Failure::NeverStarted => (
                StatusCode::BAD_GATEWAY,
                "its schedulers or workers were lost and no others could continue it",
            ),
            Failure::EngineFailed => (
                StatusCode::BAD_GATEWAY,
                "it crashed an engine, or engines failed repeatedly while they ran it, so it was not moved again",
            ),
            Failure::StreamLost => (
                StatusCode::BAD_GATEWAY,
                "no reachable worker has the answer that it resumes",
            ),
            Failure::Superseded => (
                StatusCode::BAD_GATEWAY,
                "its answer continues on another connection",
            ),
            Failure::StoreFailed => (
                StatusCode::BAD_GATEWAY,
                "the response store failed or did not answer in time",
            ),
            Failure::Revoked => {
                let message = "the response was cancelled or deleted";
                return Self::reject(StatusCode::GONE, failure.as_str(), message);
            }
            Failure::EngineRejected(ref cause) => {
                let message = format!("the engine rejected the request: {cause}");
                return Self::reject(StatusCode::BAD_REQUEST, failure.as_str(), message);
            }
        };
        let message = format!("the request failed: {cause}");
        Self {
            status,
            kind: ErrorKind::Failed,
            code: failure.as_str(),
            message,
        }
    }
}
