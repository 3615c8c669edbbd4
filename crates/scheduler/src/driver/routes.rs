//! The scheduler's routes on the admin port.

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use kvfleet_protocol::{RequestId, Timestamp};
use tokio::sync::{mpsc, oneshot};

use super::decision_loop::Inspection;
use crate::Scheduler;

/// Names that nodes chose cannot run as script even if the page had a bug.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:";

type Inspector = mpsc::Sender<Inspection>;
type ErrorResponse = (StatusCode, String);

pub(super) fn create_router(inspector: Inspector) -> Router {
    Router::new()
        .route(
            "/",
            serve_file("text/html; charset=utf-8", include_str!("page/index.html")),
        )
        .route(
            "/page.css",
            serve_file("text/css", include_str!("page/page.css")),
        )
        .route(
            "/page.js",
            serve_file("text/javascript", include_str!("page/page.js")),
        )
        .route("/state", get(get_state))
        .route("/status", get(get_status))
        .route("/requests/{id}", get(get_decisions))
        .with_state(inspector)
}

fn serve_file(content_type: &'static str, content: &'static str) -> MethodRouter<Inspector> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    get(async move || (headers, content))
}

/// Runs `read` on the decision thread. Serialization happens afterwards, on this one.
async fn inspect_scheduler<T: Send + 'static>(
    inspector: Inspector,
    read: impl FnOnce(&Scheduler, Timestamp) -> T + Send + 'static,
) -> Result<Json<T>, ErrorResponse> {
    let (sender, receiver) = oneshot::channel();
    let inspection: Inspection = Box::new(|scheduler, now| drop(sender.send(read(scheduler, now))));
    // A failed send drops `sender`, which fails the receive.
    let _ = inspector.send(inspection).await;
    let message = "the scheduler is stopping\n";
    (receiver.await.map(Json)).map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, message.to_owned()))
}

async fn get_state(State(inspector): State<Inspector>) -> impl IntoResponse {
    inspect_scheduler(inspector, |scheduler, _| scheduler.get_state()).await
}

async fn get_status(State(inspector): State<Inspector>) -> impl IntoResponse {
    inspect_scheduler(inspector, Scheduler::get_status).await
}

async fn get_decisions(
    State(inspector): State<Inspector>,
    Path(id): Path<String>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let id: RequestId = id.parse().map_err(|_| {
        let message = "the id must be the 16 hexadecimal digits of an x-request-id header\n";
        (StatusCode::BAD_REQUEST, message.to_owned())
    })?;
    let decisions =
        inspect_scheduler(inspector, move |scheduler, _| scheduler.find_decisions(id)).await?;
    if decisions.is_empty() {
        let message = format!(
            "no decision about request {id}: the gateway or another scheduler answered it, or it \
             is older than scheduler.decision_history decisions\n"
        );
        return Err((StatusCode::NOT_FOUND, message));
    }
    Ok(decisions)
}
