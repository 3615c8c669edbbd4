//! The HTTP API of one vLLM server.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use http::{Method, Request, Response, Uri, header};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use kvfleet_protocol::FinishReason;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, Lines};
use tokio_util::io::StreamReader;

/// The version of the messages between this crate and `python/kvfleet/vllm/sidecar.py`.
const PROTOCOL_VERSION: u32 = 1;

/// What kvfleet's connector says about its engine.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct EngineDescription {
    protocol_version: u32,
    /// The name under which the server offers the model.
    #[serde(default)]
    pub model: String,
    /// A hub name or a directory.
    pub tokenizer: String,
    pub fingerprint: String,
    pub block_tokens: u32,
    /// The tensor-parallel size. A block is the concatenation of the ranks' parts.
    pub rank_count: u32,
    pub rank_block_bytes: u32,
    /// The blocks that fit in the engine's memory.
    pub block_count: u32,
    pub vocab_size: u32,
    pub context_limit: u32,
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
struct StreamChunk {
    choices: [Choice; 1],
}

#[derive(Deserialize)]
struct Choice {
    token_ids: Option<Vec<u32>>,
    finish_reason: Option<String>,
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
             {PROTOCOL_VERSION}; install the Python package of the same release"
        );
        let model = models["data"][0]["id"]
            .as_str()
            .context("/v1/models lists no model")?;
        Ok(EngineDescription {
            model: model.to_owned(),
            ..serde_json::from_value(parameters)?
        })
    }

    /// `request` is a completion request without its output options.
    pub(super) async fn open_stream(&self, mut request: Value) -> Result<TokenStream> {
        request["stream"] = true.into();
        request["return_token_ids"] = true.into();
        let response = self.send_request("/v1/completions", Some(&request)).await?;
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
            bail!(
                "{url} answered {status}: {}",
                String::from_utf8_lossy(&body)
            );
        }
        Ok(response)
    }
}

impl TokenStream {
    /// Returns at least one token. An end without `stop` or `length` is an error. Cancel safe.
    pub async fn read_tokens(&mut self) -> Result<(Vec<u32>, Option<FinishReason>)> {
        loop {
            let line = self
                .0
                .next_line()
                .await?
                .context("the stream ended without a finish reason")?;
            let Some(data) = line.strip_prefix("data: ") else {
                continue;
            };
            let Ok(StreamChunk { choices: [choice] }) = serde_json::from_str(data) else {
                bail!("the stream ended with {data:.500}");
            };
            let tokens = choice.token_ids.unwrap_or_default();
            match (choice.finish_reason.as_deref(), tokens.is_empty()) {
                (None, true) => {}
                (None, false) => return Ok((tokens, None)),
                (Some("stop"), false) => return Ok((tokens, Some(FinishReason::Stop))),
                (Some("length"), false) => return Ok((tokens, Some(FinishReason::Length))),
                (Some(reason), _) => bail!(
                    "the stream ended with {} tokens and the reason {reason}",
                    tokens.len()
                ),
            }
        }
    }
}
