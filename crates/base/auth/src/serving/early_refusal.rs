//! Refuses a request before any handler has seen it.

use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::response::Response;
use futures::StreamExt;
use tokio::time::timeout;

/// A client that is answered while it still sends may see a broken pipe, and not the answer.
const DISCARD_LIMIT: Duration = Duration::from_secs(2);

/// Discards the request's `body`, and makes `refusal` the last answer of its connection.
pub(super) async fn refuse_and_close(body: Body, refusal: Response) -> Response {
    _ = timeout(DISCARD_LIMIT, body.into_data_stream().all(async |part| part.is_ok())).await;
    closing(refusal)
}

/// Makes `response` the last answer of its connection.
pub(super) fn closing(mut response: Response) -> Response {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}
