//! Deletes a tenant's cached blocks through a gateway.

use std::time::Duration;

use anyhow::{Context, bail};
use http::{Method, StatusCode, header};
use http_body_util::{BodyExt, Limited};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use super::CompletionClient;
use super::gateway::Gateway;
use super::response::{ErrorDetail, MAX_MESSAGE_BYTES};

/// Longer than a gateway waits for confirmations.
const DELETION_TIMEOUT: Duration = Duration::from_secs(20);

/// A deletion that the cluster has recorded.
pub type Deletion = kvfleet_protocol::Confirmations;

#[derive(Deserialize)]
struct ErrorBody {
    error: ErrorDetail,
}

impl CompletionClient {
    /// Deletes the blocks of the API key's tenant, or only those of `cache_salt`. Tries each gateway
    /// in turn, and returns the last error if none records the deletion.
    pub async fn delete_cache(&self, cache_salt: Option<&str>) -> anyhow::Result<Deletion> {
        let mut path = "/v1/cache".to_owned();
        if let Some(salt) = cache_salt {
            path += "?cache_salt=";
            path.extend(utf8_percent_encode(salt, NON_ALPHANUMERIC));
        }
        let mut result = Err(anyhow::anyhow!("gateway_urls is empty"));
        for gateway in &self.gateways {
            let deletion =
                tokio::time::timeout(DELETION_TIMEOUT, self.send_deletion(gateway, &path));
            result = deletion.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if result.is_ok() {
                break;
            }
        }
        result.context("the deletion is not recorded")
    }

    async fn send_deletion(&self, gateway: &Gateway, path: &str) -> anyhow::Result<Deletion> {
        let mut request = gateway.endpoint.start_request(Method::DELETE, path);
        if let Some(key) = &self.api_key {
            request = request.header(header::AUTHORIZATION, format!("Bearer {key}"));
        }
        let mut connection = gateway.take_connection().await?;
        let (response, _) = connection.send_request(request, Vec::new()).await?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_MESSAGE_BYTES).collect();
        let body = body.await.map_err(anyhow::Error::from_boxed)?.to_bytes();
        if let StatusCode::OK | StatusCode::ACCEPTED = status {
            return Ok(serde_json::from_slice(&body)?);
        }
        let ErrorBody { error } =
            serde_json::from_slice(&body).with_context(|| status.to_string())?;
        bail!("{status}: {}", error.message)
    }
}
