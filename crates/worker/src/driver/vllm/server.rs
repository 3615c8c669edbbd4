//! The HTTP API of one vLLM server, with the routes of `python/kvfleet/vllm/frontend.py`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use http::{Method, Request, Response, StatusCode, Uri, header};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use kvfleet_config::ApiConfig;
use kvfleet_protocol::FinishReason;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, Lines};
use tokio_util::io::StreamReader;

/// The version of the messages between this crate and `python/kvfleet/vllm`.
const PROTOCOL_VERSION: u32 = 3;
/// An error message may quote much of its request.
const MAX_ERROR_BYTES: usize = 1024;

/// What kvfleet's connector says about its engine.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct EngineDescription {
    protocol_version: u32,
    /// The server's hash of the weights and settings. Only a server with this one accepts a completion.
    #[serde(default)]
    pub digest: String,
    /// The name under which the server offers the model.
    #[serde(default)]
    pub model: String,
    /// The other names of `--served-model-name`.
    #[serde(skip)]
    pub aliases: Vec<String>,
    /// A hub name or a directory.
    pub tokenizer: String,
    /// The path of the `tokenizer.json` that the server has read.
    pub tokenizer_file: Option<String>,
    /// See [`kvfleet_model::ModelConfig::adapters`].
    #[serde(default)]
    pub adapters: BTreeMap<String, String>,
    pub fingerprint: String,
    pub weights_digest: Option<String>,
    pub block_tokens: u32,
    /// The tensor-parallel size. A block is the concatenation of the ranks' parts.
    pub rank_count: u32,
    pub rank_block_bytes: u32,
    /// The blocks that fit in the engine's memory.
    pub block_count: u32,
    /// Running sequences hold a common prefix once.
    #[serde(default)]
    pub shares_prefixes: bool,
    pub vocab_size: u32,
    pub context_limit: u32,
    #[serde(default)]
    pub settings: ServerSettings,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct ServerSettings {
    pub max_sequences: u32,
    /// The most tokens in one step.
    pub step_tokens: u32,
    pub is_speculative: bool,
    pub api: ApiConfig,
}

/// The server has answered with an error status.
#[derive(Debug, thiserror::Error)]
#[error("{url} answered {status}: {message}")]
pub(super) struct StatusError {
    url: String,
    pub status: StatusCode,
    pub message: String,
}

#[derive(Clone)]
pub struct VllmServer {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    api_key: Option<String>,
}

/// Dropping an unfinished stream closes its connection, which makes vLLM abort the request.
pub(super) struct TokenStream(Lines<Box<dyn AsyncBufRead + Send + Unpin>>);

#[derive(Deserialize)]
pub(super) struct Step {
    pub tokens: Vec<u32>,
    /// Empty unless the engine formats the answer.
    #[serde(default)]
    pub deltas: Vec<String>,
    pub finish_reason: Option<FinishReason>,
}

impl VllmServer {
    /// Sends `VLLM_API_KEY` from the environment, if that is set, as the server then expects.
    pub fn new(url: &str) -> Result<Self> {
        let is_valid = (url.parse::<Uri>()).is_ok_and(|uri| uri.scheme_str() == Some("http"));
        ensure!(
            is_valid,
            "the engine's URL is {url:?}, but must be http://HOST:PORT"
        );
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self {
            // A reused connection could race with the server's idle timeout.
            client: (Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0))
                .build(connector),
            url: url.trim_end_matches('/').to_owned(),
            api_key: std::env::var("VLLM_API_KEY").ok(),
        })
    }

    pub async fn check_health(&self) -> Result<()> {
        self.send_request("/health", None).await.map(drop)
    }

    /// Runs the model for one token, so a success also shows that the engine works.
    pub async fn describe_engine(&self) -> Result<EngineDescription> {
        let models: Value = self.call("/v1/models", None).await?;
        let request =
            json!({"prompt": [0], "max_tokens": 1, "kv_transfer_params": {"kvfleet": "describe"}});
        let mut response: Value = self.call("/v1/completions", Some(&request)).await?;
        let parameters = response["kv_transfer_params"].take();
        let (url, version) = (&self.url, &parameters["protocol_version"]);
        ensure!(
            !version.is_null(),
            "the server at {url} lacks kvfleet's connector; start it with --kv-transfer-config '{}'",
            super::CONNECTOR_CONFIG
        );
        ensure!(
            version == PROTOCOL_VERSION,
            "the connector at {url} has protocol version {version}, but this binary has \
             {PROTOCOL_VERSION}; install the Python package of the same release, and restart \
             the engine"
        );
        let names = list_served_names(&models);
        let (model, aliases) = names.split_first().context("/v1/models lists no model")?;
        let description = self.call("/v1/kvfleet/settings", None).await;
        let error = description
            .as_ref()
            .err()
            .and_then(|error| error.downcast_ref::<StatusError>());
        ensure!(
            error.is_none_or(|error| error.status != StatusCode::NOT_FOUND),
            "the server at {url} lacks kvfleet's routes; start it with --middleware {}",
            super::MIDDLEWARE
        );
        Ok(EngineDescription {
            model: model.clone(),
            aliases: aliases.to_vec(),
            ..description?
        })
    }

    /// Returns the ids that the server's own API would give the prompt or the chat in `request`.
    pub async fn tokenize_request(&self, request: &Value) -> Result<Vec<u32>> {
        let mut response: Value = self.call("/tokenize", Some(request)).await?;
        Ok(serde_json::from_value(response["tokens"].take())?)
    }

    /// Returns with the first token. A server without this [`EngineDescription::digest`] answers 404.
    pub(super) async fn open_stream(&self, digest: &str, request: Value) -> Result<TokenStream> {
        let path = format!("/v1/kvfleet/generate/{digest}");
        let response = self.send_request(&path, Some(&request)).await?;
        let body = response.into_body().into_data_stream();
        let reader: Box<dyn AsyncBufRead + Send + Unpin> =
            Box::new(StreamReader::new(body.map_err(std::io::Error::other)));
        Ok(TokenStream(reader.lines()))
    }

    async fn call<T: DeserializeOwned>(&self, path: &str, body: Option<&Value>) -> Result<T> {
        let response = self.send_request(path, body).await?;
        serde_json::from_slice(&response.collect().await?.to_bytes())
            .with_context(|| format!("unexpected JSON from {}{path}", self.url))
    }

    async fn send_request(&self, path: &str, body: Option<&Value>) -> Result<Response<Incoming>> {
        let url = format!("{}{path}", self.url);
        let mut request = Request::builder()
            .method(body.map_or(Method::GET, |_| Method::POST))
            .uri(&url)
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(api_key) = &self.api_key {
            request = request.header(header::AUTHORIZATION, format!("Bearer {api_key}"));
        }
        let request = request.body(body.map(Value::to_string).unwrap_or_default().into())?;
        let response =
            (self.client.request(request).await).with_context(|| format!("cannot reach {url}"))?;
        let status = response.status();
        if !status.is_success() {
            let body = response.collect().await?.to_bytes();
            let json: Value = serde_json::from_slice(&body).unwrap_or_default();
            let mut message = (json["error"]["message"].as_str())
                .map_or_else(|| String::from_utf8_lossy(&body).into_owned(), String::from);
            message.truncate(message.floor_char_boundary(MAX_ERROR_BYTES));
            bail!(StatusError {
                url,
                status,
                message
            });
        }
        Ok(response)
    }
}

impl TokenStream {
    /// Returns at least one token. Cancel safe.
    pub async fn read_step(&mut self) -> Result<Step> {
        let line = self.0.next_line().await?;
        let step: Step =
            serde_json::from_str(&line.context("the stream ended without a finish reason")?)?;
        ensure!(
            !step.tokens.is_empty(),
            "the stream has a step without tokens"
        );
        Ok(step)
    }
}

/// Returns the distinct names of the base model. A LoRA adapter has a `parent`, and other answers.
fn list_served_names(models: &Value) -> Vec<String> {
    let mut names = Vec::new();
    for model in models["data"].as_array().into_iter().flatten() {
        if let (Value::String(name), Value::Null) = (&model["id"], &model["parent"])
            && !names.contains(name)
        {
            names.push(name.clone());
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lora_adapter_is_no_name_of_the_base_model() {
        let models = json!({"data": [
            {"id": "base", "parent": null},
            {"id": "latest", "parent": null},
            {"id": "base", "parent": null},
            {"id": "adapter", "parent": "base"},
        ]});
        assert_eq!(list_served_names(&models), ["base", "latest"]);
    }
}
