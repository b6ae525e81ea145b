//! The server's side of the [HTTP checksums](tidewell_net::http_crc), for every route at once.
//!
//! A request whose head is garbled reaches no handler. A garbled body fails at its end, so a handler
//! must read a body to the end before it acts on it, as `read_body` does. A request that carries CRCs
//! gets an answer that carries them.

#[cfg(test)]
mod tests;

use std::net::IpAddr;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use crc_fast::{CrcAlgorithm, Digest};
use futures::{TryStreamExt, stream};
use tidewell_net::http_crc::{BODY_CRC, ECHO_CRC, HEAD_CRC, RequestCrcs, Rewritable, digits};
use tidewell_protocol::serving::{Refusal, body_error};
use tidewell_types::Error;

use super::early_refusal::refuse_and_close;
use super::rules::needs_integrity;

/// Whether a connection may carry pages, log and changes without CRCs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transport {
    /// It has TLS, or its peer is on loopback.
    Protected,
    /// It is plain TCP over a network.
    Unprotected,
}

impl Transport {
    pub(super) fn of(has_tls: bool, peer: IpAddr) -> Transport {
        let is_protected = has_tls || peer.to_canonical().is_loopback();
        if is_protected { Transport::Protected } else { Transport::Unprotected }
    }
}

/// Makes a router that is served without [`AuthMiddleware`](super::AuthMiddleware), such as a test's
/// stand-in for a role, verify and add CRCs. Tidewell's clients believe no answer without them.
pub fn with_crcs(router: Router) -> Router {
    router.layer(from_fn(|request, next: Next| {
        check_crcs(request, Transport::Protected, |request| next.run(request))
    }))
}

/// Has `handle` answer the request, unless it was garbled or lacks CRCs that it needs.
pub(super) async fn check_crcs<Answer: Future<Output = Response>>(
    request: Request,
    transport: Transport,
    handle: impl FnOnce(Request) -> Answer,
) -> Response {
    let is_head = request.method() == Method::HEAD;
    match verify_head(&request, transport) {
        Ok(None) => handle(request).await,
        Ok(Some(crcs)) => {
            let received = Rewritable::of(request.headers());
            let mut response = handle(request.map(|body| verified(body, crcs.body))).await;
            if let Some(echo) = received.echo(response.status()) {
                response.headers_mut().insert(ECHO_CRC, echo);
            }
            add_crcs(response, crcs, is_head).await
        }
        Err(error) => {
            let refusal = Refusal::from(error).into_response();
            let refusal = match RequestCrcs::stated(request.headers()) {
                Some(crcs) => add_crcs(refusal, crcs, is_head).await,
                None => refusal,
            };
            refuse_and_close(request.into_body(), refusal).await
        }
    }
}

fn verify_head(request: &Request, transport: Transport) -> Result<Option<RequestCrcs>, Error> {
    let method = request.method();
    let target = request.uri().path_and_query().map_or("", |target| target.as_str());
    let crcs = RequestCrcs::verify_head(method, target, request.headers()).map_err(|_| {
        Error::unavailable(format!(
            "the request does not match its {HEAD_CRC}, so it may have been garbled in transit, and \
             nothing was changed. Send it again. A redirect needs a new CRC, and a proxy must not \
             rewrite the path or the query"
        ))
    })?;
    let is_unchecked = crcs.is_none() && transport == Transport::Unprotected;
    if is_unchecked && needs_integrity(method, request.uri().path()) {
        return Err(Error::unavailable(format!(
            "from another machine, this request needs TLS or a CRC, and nothing was changed. Use the \
             `tidewell` command or a client library, give the cluster a --tls-cert, or send the \
             headers {HEAD_CRC} and {BODY_CRC} (see \"Checksums over HTTP\" in docs/http-api.md)"
        )));
    }
    Ok(crcs)
}

/// The same body, which fails at its end unless its CRC is `expected`.
fn verified(body: Body, expected: u32) -> Body {
    // The CRC of no bytes is 0.
    if body.is_end_stream() && expected == 0 {
        return body;
    }
    finish_with(body, move |crc| match crc == expected {
        true => Ok(None),
        false => Err(Error::unavailable(format!(
            "the body does not match its {BODY_CRC}, so it may have been garbled in transit, and \
             nothing was changed. Send it again"
        ))),
    })
}

async fn add_crcs(response: Response, crcs: RequestCrcs, is_head: bool) -> Response {
    let (mut head, body) = response.into_parts();
    let (content, body) = if is_head {
        (Some(Bytes::new()), body)
    } else if body.size_hint().exact().is_some() {
        // Such a body is in one buffer already, so this copies nothing.
        match to_bytes(body, usize::MAX).await {
            Ok(content) => (Some(content.clone()), content.into()),
            Err(why) => return Refusal::from(Error::unavailable(why)).into_response(),
        }
    } else {
        (None, finish_with(body, |crc| Ok(Some(digits(crc).into()))))
    };
    crcs.add_to_answer(head.status, &mut head.headers, content.as_deref());
    Response::from_parts(head, body)
}

/// Streams `body`, and then gives its CRC to `finish`, which may add a last part or fail the stream.
fn finish_with(
    body: Body,
    finish: impl FnOnce(u32) -> Result<Option<Bytes>, Error> + Send + 'static,
) -> Body {
    let start = (body.into_data_stream(), Digest::new(CrcAlgorithm::Crc32Iscsi), finish);
    Body::from_stream(stream::try_unfold(Some(start), |state| async move {
        let Some((mut parts, mut crc, finish)) = state else { return Ok::<_, Error>(None) };
        let Some(part) = parts.try_next().await.map_err(|why| body_error(&why))? else {
            return Ok(finish(crc.finalize() as u32)?.map(|last| (last, None)));
        };
        crc.update(&part);
        Ok(Some((part, Some((parts, crc, finish)))))
    }))
}
