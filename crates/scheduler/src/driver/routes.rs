//! The scheduler's routes on the admin port.

use axum::Router;
use axum::extract::{Path, State};
use axum::http::{Method, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get, post};
use kvfleet_admin::Json;
use kvfleet_protocol::RequestId;

use super::inspector::{ErrorResponse, Inspector};
use super::lookup::{look_up_request, look_up_request_by_query};

/// Names that nodes chose cannot run as script even if the page had a bug.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:";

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
        .route(
            "/render.js",
            serve_file("text/javascript", include_str!("page/render.js")),
        )
        .route("/state", get(get_state))
        .route("/status", get(get_status))
        .route("/requests/{id}", get(get_decisions))
        .route("/lookup", get(look_up_request_by_query))
        .route("/lookup/{id}", get(look_up_request))
        .route("/deletions", get(get_deletion_status))
        .route("/roster", post(confirm_roster))
        .route("/new-roster", post(confirm_new_roster))
        .route(
            "/roster/{name}",
            get(update_roster)
                .post(reserve_decommission)
                .put(update_roster)
                .delete(update_roster),
        )
        .with_state(inspector)
}

fn serve_file(content_type: &'static str, content: &'static str) -> MethodRouter<Inspector> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    get(async move || (headers, content))
}

async fn get_state(State(inspector): State<Inspector>) -> impl IntoResponse {
    let state = inspector.access_scheduler(|scheduler, _| scheduler.get_state());
    state.await.map(Json)
}

async fn get_status(
    State(inspector): State<Inspector>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let mut status = inspector
        .access_scheduler(|scheduler, now| scheduler.get_status(now))
        .await?;
    status.name = inspector.scheduler_name;
    Ok(Json(status))
}

/// PUT decommissions a connected worker, and DELETE an absent one. Every method returns its state.
async fn update_roster(
    State(inspector): State<Inspector>,
    method: Method,
    Path(name): Path<String>,
) -> impl IntoResponse {
    let state = inspector.access_scheduler(move |scheduler, _| {
        match method {
            Method::PUT => scheduler.decommission_worker(&name),
            Method::DELETE => return scheduler.get_deletions_mut().forget_worker(&name),
            _ => {}
        }
        scheduler.get_deletions_mut().poll_roster_state(&name)
    });
    state.await.map(Json)
}

async fn reserve_decommission(
    State(inspector): State<Inspector>,
    Path(name): Path<String>,
) -> impl IntoResponse {
    let is_reserved = inspector
        .access_scheduler(move |scheduler, now| scheduler.reserve_decommission(now, &name));
    is_reserved.await.map(Json)
}

async fn confirm_roster(State(inspector): State<Inspector>) -> impl IntoResponse {
    let is_saved =
        inspector.access_scheduler(|scheduler, _| scheduler.get_deletions_mut().confirm_roster());
    is_saved.await.map(Json)
}

async fn confirm_new_roster(State(inspector): State<Inspector>) -> impl IntoResponse {
    let is_saved = inspector
        .access_scheduler(|scheduler, _| scheduler.get_deletions_mut().confirm_new_roster());
    is_saved.await.map(Json)
}

async fn get_deletion_status(State(inspector): State<Inspector>) -> impl IntoResponse {
    let status = inspector.access_scheduler(|scheduler, _| scheduler.get_deletions().get_status());
    status.await.map(Json)
}

async fn get_decisions(
    State(inspector): State<Inspector>,
    Path(id): Path<String>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let id: RequestId = id.parse().map_err(|_| {
        let message = "the id must be the 16 hexadecimal digits of an x-request-id header\n";
        (StatusCode::BAD_REQUEST, message.to_owned())
    })?;
    let decisions = inspector
        .access_scheduler(move |scheduler, _| scheduler.find_decisions(id))
        .await?;
    if decisions.is_empty() {
        let message = format!(
            "no decision about request {id}: the gateway or another scheduler answered it, or it \
             is older than scheduler.decision_history decisions\n"
        );
        return Err((StatusCode::NOT_FOUND, message));
    }
    Ok(Json(decisions))
}
