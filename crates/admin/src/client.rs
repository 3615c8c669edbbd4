//! A client for admin ports.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::{Method, Request, StatusCode, header};
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The cause of an error for which the node has refused every token.
#[derive(Debug)]
pub struct Unauthorized(String);

impl std::fmt::Display for Unauthorized {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", StatusCode::UNAUTHORIZED, self.0)
    }
}

impl std::error::Error for Unauthorized {}

#[derive(Clone, Debug)]
pub struct AdminClient {
    client: Client<HttpConnector, Empty<Bytes>>,
    /// The newest first. During a rotation, each node may have any of them.
    tokens: Vec<Option<String>>,
}

impl AdminClient {
    pub fn new(token: Option<String>) -> Self {
        Self {
            client: Client::builder(TokioExecutor::new()).build_http(),
            tokens: vec![token],
        }
    }

    /// Sends `token` from now on, and the earlier ones to a node that refuses it.
    pub fn add_token(&mut self, token: Option<String>) {
        self.tokens.retain(|earlier| *earlier != token);
        self.tokens.insert(0, token);
    }

    /// Returns the body of `path` under `admin_url`. Any status but 2xx is an error.
    pub async fn get_text(&self, admin_url: &str, path: &str) -> anyhow::Result<String> {
        self.request_text(Method::GET, admin_url, path).await
    }

    pub async fn get_json<T: DeserializeOwned>(
        &self,
        admin_url: &str,
        path: &str,
    ) -> anyhow::Result<T> {
        self.request_json(Method::GET, admin_url, path).await
    }

    pub async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        admin_url: &str,
        path: &str,
    ) -> anyhow::Result<T> {
        serde_json::from_str(&self.request_text(method, admin_url, path).await?)
            .with_context(|| format!("unexpected JSON from {admin_url}{path}"))
    }

    async fn request_text(
        &self,
        method: Method,
        admin_url: &str,
        path: &str,
    ) -> anyhow::Result<String> {
        let url = format!("{}{path}", admin_url.trim_end_matches('/'));
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(&method, &url)).await;
        result
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| format!("{method} {url}"))
    }

    async fn send_request(&self, method: &Method, url: &str) -> anyhow::Result<String> {
        let mut text = String::new();
        for token in &self.tokens {
            let mut request = Request::builder().method(method).uri(url);
            if let Some(token) = token {
                request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
            }
            let response = self.client.request(request.body(Empty::new())?).await?;
            let status = response.status();
            text = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
            if status != StatusCode::UNAUTHORIZED {
                ensure!(status.is_success(), "{status}: {}", text.trim_end());
                return Ok(text);
            }
        }
        Err(Unauthorized(text.trim_end().to_owned()).into())
    }
}
