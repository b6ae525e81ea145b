//! HTTP over simulated connections, by the same pool that `reqwest` uses over real ones.

use std::error::Error;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use futures::future::BoxFuture;
use http::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use reqwest::{Request, Response, ResponseBuilderExt};
use tidewell_net::simulated::Exchange;
use tidewell_net::{HttpError, HttpOptions};
use tokio::time::timeout;

use super::interface::{Plug, connect};
use crate::world::Life;

#[derive(Debug)]
pub(super) struct Pool(Client<Connector, reqwest::Body>);

impl Pool {
    pub(super) fn new(life: Life, options: &HttpOptions) -> Pool {
        let mut builder = Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_max_idle_per_host(options.idle_connections);
        Pool(builder.build(Connector { life, limit: options.connect_limit }))
    }

    async fn exchange(&self, request: Request) -> Result<Response, Box<dyn Error + Send + Sync>> {
        let url = request.url().clone();
        let (head, body) = self.0.request(request.try_into()?).await?.into_parts();
        let mut response = http::Response::builder().status(head.status).url(url);
        response.headers_mut().into_iter().for_each(|headers| headers.clone_from(&head.headers));
        Ok(response.body(to_bytes(Body::new(body), usize::MAX).await?)?.into())
    }
}

impl Exchange for Pool {
    fn send(&self, request: Request) -> BoxFuture<'_, Result<Response, HttpError>> {
        Box::pin(async {
            let limit = request.timeout().copied().unwrap_or(Duration::MAX);
            let answer = timeout(limit, self.exchange(request)).await;
            answer.unwrap_or_else(|late| Err(late.into())).map_err(HttpError::Simulated)
        })
    }
}

#[derive(Clone)]
struct Connector {
    life: Life,
    limit: Duration,
}

impl tower::Service<Uri> for Connector {
    type Response = Link;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Link>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let address = uri.authority().map(ToString::to_string).unwrap_or_default();
        let connecting = timeout(self.limit, connect(self.life.clone(), address));
        Box::pin(async { Ok(Link(TokioIo::new(connecting.await??))) })
    }
}

struct Link(TokioIo<Plug>);

impl Connection for Link {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl Read for Link {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: ReadBufCursor,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl Write for Link {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
