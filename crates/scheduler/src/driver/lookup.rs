//! `/lookup/<id>`: what the gateways and all schedulers know about a request, in words.

use std::fmt::Write;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use kvfleet_protocol::{LookupBody, RequestId};
use serde::Deserialize;

use super::inspector::{ErrorResponse, Inspector};
use crate::telemetry::LookupReply;

/// The longest wait for the gateways, and then for the other schedulers.
const REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most requests in one answer. Each costs a scan of every scheduler's decisions.
const MAX_REQUEST_COUNT: usize = 10;

async fn wait_for_replies(
    inspector: &Inspector,
    number: u64,
) -> Result<Vec<LookupReply>, ErrorResponse> {
    let deadline = Instant::now() + REPLY_TIMEOUT;
    loop {
        let replies =
            inspector.access_scheduler(move |scheduler, _| scheduler.get_lookup_replies(number));
        let message = "too many lookups are in progress\n";
        let replies =
            (replies.await?).ok_or((StatusCode::TOO_MANY_REQUESTS, message.to_owned()))?;
        if replies.iter().all(|reply| reply.findings.is_some()) || Instant::now() > deadline {
            return Ok(replies);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[derive(Deserialize)]
pub(super) struct LookupParameters {
    id: String,
}

/// Serves `/lookup?id=`. A browser cannot put the ids `.` and `..` into a path.
pub(super) async fn look_up_request_by_query(
    state: State<Inspector>,
    Query(parameters): Query<LookupParameters>,
) -> Result<String, ErrorResponse> {
    look_up_request(state, Path(parameters.id)).await
}

pub(super) async fn look_up_request(
    State(inspector): State<Inspector>,
    Path(id): Path<String>,
) -> Result<String, ErrorResponse> {
    let question = LookupBody::FindRequests { id: id.clone() };
    let number =
        inspector.access_scheduler(move |scheduler, now| scheduler.start_lookup(now, &question));
    let mut replies = wait_for_replies(&inspector, number.await?).await?;
    let gateway_count = replies.len();
    // Schedulers may remember a request whose gateway is gone.
    let mut requests: Vec<RequestId> = id.parse().into_iter().collect();
    for finding in replies
        .iter()
        .flat_map(|reply| reply.findings.iter().flatten())
    {
        if !requests.contains(&finding.request) && requests.len() < MAX_REQUEST_COUNT {
            requests.push(finding.request);
        }
    }
    let question = requests.clone();
    let (findings, number) = inspector
        .access_scheduler(|scheduler, now| {
            (
                scheduler.describe_decisions(&question),
                scheduler.start_lookup(now, &LookupBody::FindDecisions { requests: question }),
            )
        })
        .await?;
    replies.push(LookupReply {
        node_name: inspector.scheduler_name.clone(),
        findings: Some(findings),
    });
    replies.extend(wait_for_replies(&inspector, number).await?);

    let mut text: String = requests
        .iter()
        .filter_map(|&request| describe_request(request, &replies))
        .collect();
    let is_found = !text.is_empty();
    if !is_found {
        text = format!(
            "No request has the id {id:?}, or it is older than the last \
             scheduler.decision_history requests. Gateways asked: {gateway_count}. Schedulers \
             asked: {}.\n",
            replies.len() - gateway_count
        );
    }
    for reply in replies.iter().filter(|reply| reply.findings.is_none()) {
        let _ = writeln!(text, "{} did not answer.", reply.node_name);
    }
    match is_found {
        true => Ok(text),
        false => Err((StatusCode::NOT_FOUND, text)),
    }
}

fn describe_request(request: RequestId, replies: &[LookupReply]) -> Option<String> {
    let mut lines = String::new();
    for reply in replies {
        for finding in
            (reply.findings.iter().flatten()).filter(|finding| finding.request == request)
        {
            let _ = writeln!(lines, "- {} {}", reply.node_name, finding.text);
        }
    }
    (!lines.is_empty()).then(|| format!("Request {request}\n{lines}"))
}
