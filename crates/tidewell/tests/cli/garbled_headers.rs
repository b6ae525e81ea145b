//! A client believes no refusal or redirect that rests on a garbled `Host` or `Authorization`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, HOST, LOCATION};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use tidewell_auth::serving::with_crcs;
use tidewell_net::{HttpError, HttpOptions, Network};
use tokio::net::TcpListener;

async fn redirect_to_host(headers: HeaderMap) -> Response {
    if headers[AUTHORIZATION] != "Bearer sound" {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    (StatusCode::TEMPORARY_REDIRECT, [(LOCATION, headers[HOST].clone())]).into_response()
}

/// Sends a request, whose first copies arrive with these `values` in the header `name`.
async fn send(name: HeaderName, values: &'static [&str]) -> Result<reqwest::Response, HttpError> {
    let count = Arc::new(AtomicUsize::new(0));
    let alter = map_request(move |mut request: Request| {
        if let Some(value) = values.get(count.fetch_add(1, SeqCst)) {
            request.headers_mut().insert(name.clone(), HeaderValue::from_str(value).unwrap());
        }
        async { request }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let router = with_crcs(Router::new().fallback(redirect_to_host)).layer(alter);
    tokio::spawn(axum::serve(listener, router).into_future());
    let http = Network::default().http(&HttpOptions::default()).unwrap();
    http.send(http.get(url).bearer_auth("sound")).await
}

#[tokio::test]
async fn a_garbled_token_is_not_taken_for_a_bad_one() {
    assert_eq!(send(AUTHORIZATION, &["Bearer round"]).await.unwrap().status(), 307);
    let always = send(AUTHORIZATION, &["Bearer round", "Bearer sounD", "bearer sound"]).await;
    assert!(matches!(always, Err(HttpError::Crc(_))), "{always:?}");
}

#[tokio::test]
async fn a_garbled_host_leads_nowhere() {
    let answer = send(HOST, &["garbled"]).await.unwrap();
    assert_eq!(answer.headers()[LOCATION], answer.url().authority());
}

#[tokio::test]
async fn a_proxy_may_rewrite_both() {
    assert_eq!(send(HOST, &["proxy"; 3]).await.unwrap().headers()[LOCATION], "proxy");
    assert_eq!(send(AUTHORIZATION, &["Bearer old"; 3]).await.unwrap().status(), 401);
}
