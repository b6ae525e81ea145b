//! Sends a large request's body in slices, between which the kernel can give the core to another thread.
//!
//! `object_store` gives each part to the socket whole. The kernel then copies up to 4 MB in one call,
//! which keeps ingest off that core for over a millisecond.

use std::convert::Infallible;

use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use reqwest::{Body, Client};

use crate::payload::slices;
use crate::sending::Sending;

/// Sends `request`, whose headers must state its length.
pub(crate) async fn send(client: &Client, request: HttpRequest) -> Result<HttpResponse, HttpError> {
    let (head, body) = request.into_parts();
    let pieces = body.into_data_stream().collect::<Vec<_>>().await;
    let slices = slices(pieces.into_iter().collect::<Result<_, _>>()?);
    let mut count = Sending::counter();
    let slices = slices.inspect(move |slice| count(slice.len()));
    let body = Body::wrap_stream(stream::iter(slices).map(Ok::<_, Infallible>));
    let request = client.request(head.method, head.uri.to_string()).headers(head.headers);
    let reply = http::Response::from(request.body(body).send().await.map_err(failed)?);
    Ok(reply.map(|body| HttpResponseBody::new(body.map_err(failed))))
}

/// The kind matters only to the library's own retries, which are off.
fn failed(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}
