//! The headers with which a client continues an answer on another gateway.

use std::time::Duration;

use http::{HeaderMap, HeaderValue};

use crate::answer::EventId;
use crate::error::ApiError;
use crate::models::{ModelCatalog, ServedModel, Versions};
use crate::requests::{Refusal, Resumption};

const EPOCH_HEADER: &str = "x-cache-epoch";
const REGENERATE_HEADER: &str = "x-regenerate";
const ELAPSED_HEADER: &str = "x-resumed-after-ms";
/// The value of [`EPOCH_HEADER`] for a request that a deletion may cover.
const DELETED_EPOCH: &str = "deleted";
/// In [`EPOCH_HEADER`], it precedes any deployment but the default one. Weights can change without a label.
const DEPLOYMENT_SEPARATOR: char = '@';

fn format_deployment(model: &ServedModel) -> Option<String> {
    (model.deployment != Default::default()).then(|| model.deployment.to_string())
}

fn reject_header(name: &str, value: &HeaderValue, expected: &str) -> ApiError {
    ApiError::reject_value(format!("`{name}` is {value:?}, but must be {expected}"))
}

/// The deployment that [`EPOCH_HEADER`] names, if it names one.
#[derive(Clone)]
pub(super) struct ResumedVersion(Option<String>);

impl ResumedVersion {
    /// Returns `None` for a request that continues no tokens, which any version may serve.
    pub fn parse(headers: &HeaderMap) -> Option<Self> {
        let text = headers.get(EPOCH_HEADER)?.to_str().unwrap_or_default();
        let parts = text.split_once(DEPLOYMENT_SEPARATOR);
        Some(Self(parts.map(|(_, deployment)| deployment.to_owned())))
    }

    /// Keeps only this version, because no other would give the joined tokens.
    pub fn filter_versions(
        &self,
        catalog: &ModelCatalog,
        versions: &mut Versions,
    ) -> Result<(), ApiError> {
        let name = (self.0.clone())
            .unwrap_or_else(|| catalog.find_unnamed_deployment(versions).to_string());
        versions.retain(|model| model.deployment.to_string() == name);
        match versions.is_empty() {
            false => Ok(()),
            true => Err(refuse_other_deployment()),
        }
    }
}

pub(super) fn refuse_other_deployment() -> ApiError {
    ApiError {
        message: "the request was refused: it continues an answer of another deployment \
                  than those that now serve its model"
            .to_owned(),
        ..Refusal::Unavailable.into()
    }
}

/// What the headers of a request with `Last-Event-ID` ask for.
#[derive(Clone)]
pub(super) struct Reattachment {
    pub last_event_id: EventId,
    /// A lost answer may be generated again, up to the client's tokens and beyond.
    pub may_regenerate: bool,
}

impl Reattachment {
    pub fn parse(headers: &HeaderMap) -> Result<Option<Box<Self>>, ApiError> {
        let Some(value) = headers
            .get("last-event-id")
            .filter(|value| !value.is_empty())
        else {
            return Ok(None);
        };
        Ok(Some(Box::new(Self {
            last_event_id: EventId::parse(value.as_bytes()).ok_or_else(|| {
                reject_header(
                    "Last-Event-ID",
                    value,
                    "the id of an event of a completion or chat stream",
                )
            })?,
            may_regenerate: match headers.get(REGENERATE_HEADER) {
                Some(value) => (value.to_str().unwrap_or_default().parse())
                    .map_err(|_| reject_header(REGENERATE_HEADER, value, "true or false"))?,
                None => true,
            },
        })))
    }
}

fn parse_epoch(value: &HeaderValue) -> Result<Resumption, ApiError> {
    let text = value.to_str().unwrap_or_default();
    let (epoch, _) = text.split_once(DEPLOYMENT_SEPARATOR).unzip();
    let token = Some(epoch.unwrap_or(text)).filter(|&epoch| epoch != DELETED_EPOCH);
    let token = (token.map(str::parse).transpose())
        .map_err(|_| reject_header(EPOCH_HEADER, value, "the value from a response"))?;
    Ok(Resumption::WithToken(token))
}

pub(super) fn parse_resumption(headers: &HeaderMap) -> Result<Option<Resumption>, ApiError> {
    match (headers.get(EPOCH_HEADER), headers.get(ELAPSED_HEADER)) {
        (Some(epoch), _) => parse_epoch(epoch).map(Some),
        (None, Some(value)) => {
            let milliseconds = (value.to_str().unwrap_or_default().parse())
                .map_err(|_| reject_header(ELAPSED_HEADER, value, "a non-negative integer"))?;
            let elapsed = Duration::from_millis(milliseconds);
            Ok(Some(Resumption::WithoutResponse { elapsed }))
        }
        (None, None) => Ok(None),
    }
}

/// `max_tokens` is the limit that the gateway applies, which may be below the request's.
pub(super) fn insert_resumption_headers(
    headers: &mut HeaderMap,
    model: &ServedModel,
    epoch_token: Option<u64>,
    max_tokens: u32,
) {
    let mut epoch = epoch_token.map_or_else(|| DELETED_EPOCH.to_owned(), |token| token.to_string());
    if let Some(deployment) = format_deployment(model) {
        epoch = format!("{epoch}{DEPLOYMENT_SEPARATOR}{deployment}");
    }
    headers.insert(
        EPOCH_HEADER,
        epoch.try_into().expect("the value is visible ASCII"),
    );
    headers.insert("x-max-tokens", max_tokens.into());
}
