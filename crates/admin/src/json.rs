use axum::response::{IntoResponse, Response};
use http::{StatusCode, header};
use serde::Serialize;

/// A response with a JSON body. The workspace's manifest says why this is not `axum::Json`.
pub struct Json<T>(pub T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        serde_json::to_vec(&self.0)
            .map(|body| ([(header::CONTENT_TYPE, "application/json")], body))
            .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
            .into_response()
    }
}
