//! Requests without CRCs, over connections in memory that seem to come from any address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, ready};
use parking_lot::Mutex;
use tidewell_net::simulated::{Exchange, Interface, Port, Socket};
use tidewell_net::{HttpOptions, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use super::*;
use crate::serving::{AuthMiddleware, Budget, ConnectionLimiter};

/// A network on which one connection arrives, from `peer`.
#[derive(Clone, Debug)]
struct OneConnection {
    socket: Arc<Mutex<Option<Box<dyn Socket>>>>,
    peer: SocketAddr,
}

impl Interface for OneConnection {
    fn listen(&self, address: SocketAddr) -> io::Result<(Box<dyn Port>, SocketAddr)> {
        Ok((Box::new(self.clone()), address))
    }

    fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        unreachable!("the middleware calls nobody")
    }

    fn http(&self, _: &HttpOptions) -> Arc<dyn Exchange> {
        unreachable!("the middleware calls nobody")
    }
}

impl Port for OneConnection {
    fn accept(&mut self) -> BoxFuture<'_, (Box<dyn Socket>, SocketAddr)> {
        let socket = self.socket.lock().take();
        socket.map_or(pending().boxed(), |socket| ready((socket, self.peer)).boxed())
    }
}

/// What a router that obeys every request answers to `line` and `headers` from `peer`.
async fn answer(peer: &str, line: &str, headers: &str) -> String {
    let (mut ours, theirs) = duplex(1 << 16);
    let peer = SocketAddr::new(peer.parse().unwrap(), 1);
    let connection = OneConnection { socket: Arc::new(Mutex::new(Some(Box::new(theirs)))), peer };
    let listener = Network::simulated(Arc::new(connection)).listen(peer).unwrap();
    let middleware = AuthMiddleware {
        router: Router::new().fallback("obeyed"),
        keys: Default::default(),
        limiter: ConnectionLimiter::new(64),
        arriving: Budget::new(192 << 20),
        keeps_large_bodies_of_tenants: true,
    };
    tokio::spawn(middleware.serve(listener, Default::default()));
    let request = format!("{line} HTTP/1.1\r\nconnection: close\r\n{headers}\r\n");
    ours.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    ours.read_to_string(&mut answer).await.unwrap();
    answer
}

const REMOTE: &str = "192.0.2.1";

#[tokio::test]
async fn pages_log_and_changes_need_crcs_off_loopback_and_the_refusal_says_what_to_do() {
    for line in [
        "GET /v1/tenants/shop/pages/7?lsn=1",
        "GET /v1/tenants/shop/pages/7/explain?lsn=1",
        "POST /v1/tenants/shop/log",
        "PUT /v1/tenants/shop",
        "DELETE /v1/tenants/shop",
        "POST /v1/a/route/that/is/new",
    ] {
        let refusal = answer(REMOTE, line, "").await;
        assert!(refusal.starts_with("HTTP/1.1 503"), "{refusal}");
        assert!(refusal.contains("--tls-cert") && refusal.contains(HEAD_CRC.as_str()), "{refusal}");

        for local in ["127.0.0.1", "::1", "::ffff:127.0.0.1"] {
            assert!(answer(local, line, "").await.ends_with("obeyed"), "{line} from {local}");
        }

        let (method, target) = line.split_once(' ').unwrap();
        let mut headers = Default::default();
        RequestCrcs::add(&method.parse().unwrap(), target, &mut headers, b"");
        let header = |name| format!("{name}: {}\r\n", headers[&name].to_str().unwrap());
        let crcs = [HEAD_CRC, BODY_CRC].map(header).concat();
        assert!(answer(REMOTE, line, &crcs).await.ends_with("obeyed"), "{line}");
    }
}

#[tokio::test]
async fn a_browser_or_a_scraper_on_another_machine_gets_reports_without_crcs() {
    for line in ["GET /", "GET /metrics", "GET /v1/tenants/pages", "POST /v1/routes"] {
        assert!(answer(REMOTE, line, "").await.ends_with("obeyed"), "{line}");
    }
}

#[test]
fn tls_makes_crcs_optional_from_anywhere() {
    assert_eq!(Transport::of(true, REMOTE.parse().unwrap()), Transport::Protected);
}
