//! A client for admin ports.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::{Method, Request, header};
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct AdminClient {
    client: Client<HttpConnector, Empty<Bytes>>,
    token: Option<String>,
}

impl AdminClient {
    pub fn new(token: Option<String>) -> Self {
        Self {
            client: Client::builder(TokioExecutor::new()).build_http(),
            token,
        }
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
        let mut request = Request::builder().method(method).uri(url);
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = self.client.request(request.body(Empty::new())?).await?;
        let status = response.status();
        let text = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
        ensure!(status.is_success(), "{status}: {}", text.trim_end());
        Ok(text)
    }
}
