//! A scripted gateway that generates real answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::OutputLimits;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy)]
pub enum Behavior {
    Answer,
    /// Closes the connection after this many bytes of the response.
    CloseAfter(usize),
    /// Announces a limit of 4 tokens and epoch 77, and closes the connection after the first chunk.
    LimitAndClose,
    /// Stops answering anything, probes included, after this many bytes of the response.
    PauseAfter(usize),
    /// The same, but it has closed its listener, as a gateway does when it drains.
    PauseInDrainAfter(usize),
    /// Answers probes, but not the request.
    Hang,
    /// Sends this status and error code.
    Reject(u16, &'static str),
    /// Sends an error event instead of the last chunk.
    FailStream,
    RepeatLastChunk,
}

pub struct ReceivedRequest {
    /// In lower case.
    pub head: String,
    pub body: Value,
}

struct Shared {
    behavior: Behavior,
    is_paused: AtomicBool,
    drain: CancellationToken,
    requests: Mutex<Vec<ReceivedRequest>>,
}

pub struct MockGateway {
    pub url: String,
    shared: Arc<Shared>,
    _server: AbortOnDropHandle<()>,
}

impl MockGateway {
    pub async fn start(behavior: Behavior) -> Self {
        Self::start_with_tls(behavior, None).await
    }

    pub async fn start_with_tls(behavior: Behavior, tls: Option<TlsAcceptor>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let shared = Arc::new(Shared {
            behavior,
            is_paused: false.into(),
            drain: CancellationToken::new(),
            requests: Mutex::default(),
        });
        let server_shared = shared.clone();
        let server = tokio::spawn(async move {
            while let Some(Ok((stream, _))) = server_shared
                .drain
                .run_until_cancelled(listener.accept())
                .await
            {
                let (shared, tls) = (server_shared.clone(), tls.clone());
                tokio::spawn(async move {
                    match tls {
                        Some(tls) => serve_connection(tls.accept(stream).await?, &shared).await,
                        None => serve_connection(stream, &shared).await,
                    }
                });
            }
        });
        Self {
            url,
            shared,
            _server: AbortOnDropHandle::new(server),
        }
    }

    pub fn take_requests(&self) -> Vec<ReceivedRequest> {
        std::mem::take(&mut self.shared.requests.lock())
    }
}

/// Returns the whole response to `body`, with two tokens in each chunk.
pub fn create_response(body: &Value, behavior: Behavior) -> String {
    if let Behavior::Reject(status, code) = behavior {
        let error =
            json!({"error": {"message": format!("cause {code}"), "code": code}}).to_string();
        let headers = format!("retry-after-ms: 750\r\ncontent-length: {}", error.len());
        return format!("HTTP/1.1 {status} X\r\nconnection: close\r\n{headers}\r\n\r\n{error}");
    }
    let prompt: Vec<u32> = serde_json::from_value(body["prompt"].clone()).unwrap();
    let limits: OutputLimits = serde_json::from_value(body.clone()).unwrap();
    let (tokens, finish_reason) = generate_reference(&prompt, limits, &ModelConfig::default());
    let mut events: Vec<String> = (tokens.chunks(2).enumerate())
        .map(|(index, chunk)| {
            let finish_reason = (2 * index + 2 >= tokens.len()).then_some(finish_reason);
            format!(
                "data: {}\n\n",
                json!({"choices": [{"token_ids": chunk, "finish_reason": finish_reason}]})
            )
        })
        .collect();
    if let Behavior::LimitAndClose = behavior {
        let headers = "connection: close\r\nx-max-tokens: 4\r\nx-cache-epoch: 77";
        return format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{}", events[0]);
    }
    if let Behavior::RepeatLastChunk = behavior {
        events.extend(events.last().cloned());
    }
    if let Behavior::FailStream = behavior {
        events.pop();
        events
            .push("event: error\n: lost\ndata: {\"error\":{\"message\":\"lost\"}}\n\n".to_owned());
    } else {
        let usage =
            json!({"choices": [], "usage": {"prompt_tokens_details": {"cached_tokens": 512}}});
        events.push(format!("data: {usage}\n\ndata: [DONE]\n\n"));
    }
    // No length and no chunked encoding, so that a cut looks like a clean end to the HTTP layer.
    format!(
        "HTTP/1.1 200 OK\r\nconnection: close\r\nx-admitted-after-ms: 3\r\n\r\n{}",
        events.concat()
    )
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    shared: &Shared,
) -> std::io::Result<()> {
    let mut stream = BufReader::new(stream);
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if stream.read_line(&mut head).await? == 0 {
            return Ok(());
        }
    }
    if shared.is_paused.load(Ordering::Relaxed) {
        return std::future::pending().await;
    }
    let head = head.to_lowercase();
    if head.starts_with("get /health") {
        stream
            .write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
            .await?;
        return stream.shutdown().await;
    }
    let length = head
        .lines()
        .find_map(|line| line.strip_prefix("content-length: "))
        .unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).await?;
    let body = serde_json::from_slice(&body).unwrap();
    let response = create_response(&body, shared.behavior);
    shared.requests.lock().push(ReceivedRequest { head, body });
    let byte_count = match shared.behavior {
        Behavior::CloseAfter(count)
        | Behavior::PauseAfter(count)
        | Behavior::PauseInDrainAfter(count) => count.min(response.len()),
        Behavior::Hang => 0,
        _ => response.len(),
    };
    stream.write_all(&response.as_bytes()[..byte_count]).await?;
    if let Behavior::PauseAfter(_) = shared.behavior {
        shared.is_paused.store(true, Ordering::Relaxed);
    }
    if let Behavior::PauseInDrainAfter(_) = shared.behavior {
        shared.drain.cancel();
    }
    if let Behavior::PauseAfter(_) | Behavior::PauseInDrainAfter(_) | Behavior::Hang =
        shared.behavior
    {
        return std::future::pending().await;
    }
    stream.shutdown().await
}
