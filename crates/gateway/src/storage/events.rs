//! The stored events of a background response.
//!
//! Those of a completed answer are the first write of its save, and cannot be replaced. So they start with
//! the response's object, from which another gateway completes an interrupted save. That is a comment line
//! of the event stream, which release 0.5.0 can pass to a client.

use anyhow::{Context, Result};
use bytes::Bytes;
use object_store::PutPayload;
use serde_json::Value;

use super::checksum::VerifiedObject;
use super::records::{EVENTS, RESPONSE, Records, get_path};
use super::{ResponseId, StoredOutput};
use crate::json::parse_with_literals;

const COMMENT_START: &[u8] = b": ";

/// Returns the response's object, if `object` has that, and the events.
fn split_events(object: Bytes) -> (Option<Bytes>, Bytes) {
    match memchr::memchr(b'\n', &object).filter(|_| object.starts_with(COMMENT_START)) {
        Some(end) => (
            Some(object.slice(COMMENT_START.len()..end)),
            object.slice(end + 1..),
        ),
        None => (None, object),
    }
}

impl Records {
    /// Returns false if the response has other events, or their tombstone.
    pub async fn create_events(
        &self,
        tenant: &str,
        id: ResponseId,
        response_object: &PutPayload,
        events: Bytes,
    ) -> Result<bool> {
        let parts = std::iter::once(COMMENT_START.into())
            .chain(response_object.iter().cloned())
            .chain(["\n".into(), events.clone()]);
        let path = get_path(tenant, id, EVENTS);
        let other = self.create_object(&path, parts.collect()).await?;
        Ok(other.is_none_or(|other| !other.is_empty() && split_events(other).1 == events))
    }

    /// Returns `None` unless the response has an outcome with events.
    pub async fn read_events(&self, tenant: &str, id: ResponseId) -> Result<Option<Bytes>> {
        let [events_path, response_path] =
            [EVENTS, RESPONSE].map(|kind| get_path(tenant, id, kind));
        let (Some(events), Some(response)) = futures::try_join!(
            self.read_object(&events_path),
            self.read_object(&response_path)
        )?
        else {
            return Ok(None);
        };
        VerifiedObject::decode(id, response)?.verify_events(split_events(events).1)
    }

    /// Returns the JSON of the response if a gateway had begun to save its answer, and that is now its outcome.
    pub async fn finish_interrupted_save(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
    ) -> Result<Option<Bytes>> {
        let object = self.read_object(&get_path(tenant, id, EVENTS)).await?;
        let Some((Some(response), events)) = object.map(split_events) else {
            return Ok(None);
        };
        let output = match decode_output(id, response, events) {
            Ok(output) => output,
            // The response must still get an outcome.
            Err(error) => {
                tracing::warn!("cannot complete the save of a response: {error:#}");
                return Ok(None);
            }
        };
        match self.read_input(tenant, id).await? {
            Some(input) => self.write_response(tenant, id, &input, output, now).await,
            None => Ok(None),
        }
    }
}

fn decode_output(id: ResponseId, response_object: Bytes, events: Bytes) -> Result<StoredOutput> {
    let response = VerifiedObject::decode(id, response_object)?;
    let fields: Value = parse_with_literals(&response.content)?;
    Ok(StoredOutput {
        items: (fields["output"].as_array().cloned()).context("a response has no `output`")?,
        events: response.verify_events(events)?.unwrap_or_default(),
        response: response.content,
    })
}
