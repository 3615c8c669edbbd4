//! The APIs that a gateway serves. `parsing` turns a request of each into the same options and prompt,
//! and `answer` writes the same events in the format of each.

use http::StatusCode;
use serde_json::{Value, json};

use crate::error::{ApiError, CONTEXT_LENGTH_CODE, ErrorKind};

/// On this code, Anthropic's clients repeat a request without its `thread`.
pub(crate) const THREAD_UNSUPPORTED_CODE: &str = "thread_unsupported_request";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Api {
    #[default]
    Completions,
    Chat,
    /// OpenAI's Responses API.
    Responses,
    /// Anthropic's Messages API.
    Messages,
}

/// What to do with the prompt of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Operation {
    #[default]
    Generate,
    CountTokens,
    /// The body is that of a chat if it has `messages`, and else that of a completion.
    Tokenize,
    Detokenize,
}

impl Api {
    pub fn get_path(self) -> &'static str {
        match self {
            Self::Completions => "/v1/completions",
            Self::Chat => "/v1/chat/completions",
            Self::Responses => "/v1/responses",
            Self::Messages => "/v1/messages",
        }
    }

    /// Returns the chat fields that this API names otherwise, each as an error message quotes its start.
    fn list_renamed_fields(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::Completions | Self::Chat => &[],
            Self::Responses => &[
                ("`messages`", "`input`"),
                ("`max_tokens`", "`max_output_tokens`"),
                ("`response_format.json_schema", "`text.format"),
                ("`response_format", "`text.format"),
                ("`verbosity`", "`text.verbosity`"),
            ],
            Self::Messages => &[
                ("`stop`", "`stop_sequences`"),
                ("`response_format.json_schema", "`output_config.format"),
                ("`response_format", "`output_config.format"),
            ],
        }
    }

    /// Returns the body of an error response.
    pub fn format_error(self, error: &ApiError) -> Value {
        let message = (self.list_renamed_fields().iter())
            .fold(error.message.clone(), |message, (old, new)| {
                message.replace(old, new)
            });
        let mut body = json!({"error": {
            "message": message,
            "type": match error.kind {
                ErrorKind::Invalid => "invalid_request_error",
                ErrorKind::Refused(_) => "request_refused",
                ErrorKind::Failed => "request_failed",
            },
            "code": error.code,
            "retryable": error.kind != ErrorKind::Invalid,
        }});
        if self == Self::Messages {
            body["type"] = "error".into();
            body["error"]["type"] = get_anthropic_error_type(error.status).into();
            if error.code == THREAD_UNSUPPORTED_CODE {
                body["error"]["details"] = json!({"error_code": error.code});
            }
            if error.code == CONTEXT_LENGTH_CODE {
                // Anthropic's clients recognize this error by its wording.
                body["error"]["message"] = format!("prompt is too long: {message}").into();
            }
        }
        body
    }
}

fn get_anthropic_error_type(status: StatusCode) -> &'static str {
    match status {
        StatusCode::UNAUTHORIZED => "authentication_error",
        StatusCode::NOT_FOUND => "not_found_error",
        StatusCode::PAYLOAD_TOO_LARGE => "request_too_large",
        StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
        StatusCode::SERVICE_UNAVAILABLE => "overloaded_error",
        StatusCode::GATEWAY_TIMEOUT => "timeout_error",
        _ if status.is_client_error() => "invalid_request_error",
        _ => "api_error",
    }
}
