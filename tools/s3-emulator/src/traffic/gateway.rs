//! The replies of a gateway that answers in the store's place.

use axum::response::{IntoResponse, Redirect, Response};
use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, ETAG};

use crate::faults::Gateway;

pub(super) const REQUEST_ID: &str = "x-amz-request-id";

impl Gateway {
    pub(super) fn reply(self) -> Response {
        match self {
            Gateway::NotFound => (StatusCode::NOT_FOUND, "404 page not found\n").into_response(),
            Gateway::MaintenancePage => maintenance_page(),
            Gateway::Redirect => Redirect::to("/_emulator/maintenance").into_response(),
        }
    }
}

fn maintenance_page() -> Response {
    let headers = [(CONTENT_TYPE, "text/html"), (ETAG, "\"65a1b2c3-25\"")];
    (headers, "<html><p>Back in a moment.</p></html>").into_response()
}

/// Where a redirect leads. The page has a request id, as it would if another bucket held it.
pub async fn hosted_maintenance_page() -> Response {
    ([(REQUEST_ID, "maintenance")], maintenance_page()).into_response()
}
