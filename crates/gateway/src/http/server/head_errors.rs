//! Answers an HTTP/1.1 request whose headers cannot be parsed in the same form as any other invalid
//! request. hyper has no hook for that: it writes a response without a body by itself.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::SystemTime;

use http::StatusCode;
use kvfleet_protocol::RequestId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::api::Api;
use crate::error::ApiError;
use crate::http::socket::BUFFER_BYTES;

/// Fails the write of hyper's own response, which ends hyper's use of `stream`.
pub(super) struct HeadErrorFilter<S> {
    pub stream: S,
    /// The status of that response.
    pub status: Option<StatusCode>,
}

/// Only a head has a carriage return, and only hyper's own has no request id.
fn parse_automatic_status(output: &[u8]) -> Option<StatusCode> {
    let head = output
        .strip_prefix(b"HTTP/1.1 ")?
        .strip_suffix(b"\r\n\r\n")?;
    let status = StatusCode::from_bytes(head.get(..3)?).ok()?;
    (status.is_client_error() && memchr::memmem::find(head, b"x-request-id").is_none())
        .then_some(status)
}

pub(super) fn format_head_error(status: StatusCode, id: RequestId) -> String {
    let error = match status {
        StatusCode::BAD_REQUEST => {
            let message = "the request line or a header is not valid HTTP/1.1";
            ApiError::reject(status, "invalid_headers", message)
        }
        _ => {
            let message =
                format!("the headers exceed the limit of {BUFFER_BYTES} bytes or of 100 fields");
            ApiError::reject(status, "headers_too_large", message)
        }
    };
    let body = Api::default().format_error(&error).to_string();
    let date = httpdate::fmt_http_date(SystemTime::now());
    format!(
        "HTTP/1.1 {status}\r\ncontent-type: application/json\r\nx-request-id: {id}\r\n\
         connection: close\r\ncontent-length: {}\r\ndate: {date}\r\n\r\n{body}",
        body.len()
    )
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadErrorFilter<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeadErrorFilter<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [output] = slices
            && let Some(status) = parse_automatic_status(output)
        {
            self.status = Some(status);
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(context)
    }
}
