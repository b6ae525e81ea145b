//! Large answers over HTTP are charged until they are taken, an administrator's too.

use axum::Router;
use axum::body::Bytes;
use tidewell_auth::serving::{AuthMiddleware, Budget, ConnectionLimiter};
use tidewell_net::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Far more than the kernel takes from a sender whose peer does not read.
const ANSWER_BYTES: usize = 48 << 20;

#[tokio::test]
async fn an_administrators_untaken_answers_get_half_of_the_budget_and_stop_no_internal_call() {
    let listener = Network::default().listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, budget) = (listener.address(), Budget::new(192 << 20));
    let middleware = AuthMiddleware {
        router: Router::new().fallback(Bytes::from(vec![0; ANSWER_BYTES])),
        keys: Default::default(),
        limiter: ConnectionLimiter::new(64),
        arriving: budget.clone(),
        keeps_large_bodies_of_tenants: true,
    };
    tokio::spawn(middleware.serve(listener, Default::default()));
    let (list, mut untaken) = ("/v1/tenants/shop/layers", Vec::new());
    for (path, expected) in [(list, 200), (list, 200), (list, 429), ("/v1/internal/probe", 200)] {
        let (mut stream, mut status) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        let request = format!("GET {path} HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status), format!("HTTP/1.1 {expected}"));
        untaken.push(stream);
    }
    assert_eq!(budget.used(), 2 * ANSWER_BYTES as u64);
}
