//! Connects by host names, which can have a silent address and can move to another.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use http::Uri;
use http::header::{CONNECTION, HeaderMap, HeaderValue};
use hyper_util::client::legacy::connect::{HttpConnector, dns};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::net::TcpStream;
use tower::{Service, ServiceExt};

use crate::causes::{causes, describe};

/// How long one address has to itself before the next is tried beside it, as RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to whichever address of `HOST:PORT` answers first.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(address) => TcpStream::connect(address).await,
        Err(_) => Box::pin(race(dns::GaiResolver::new(), address)).await,
    }
}

async fn race<R>(resolver: R, address: &str) -> io::Result<TcpStream>
where
    R: Service<dns::Name, Error = io::Error> + Clone + Send + Sync + 'static,
    R::Response: Iterator<Item = SocketAddr>,
    R::Future: Send,
{
    let uri: Uri = format!("http://{address}").parse().map_err(io::Error::other)?;
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.set_connection_attempt_delay(Some(ATTEMPT_DELAY));
    let socket = connector.oneshot(uri).await.map_err(|error| {
        let kind = causes(&error).find_map(|it| it.downcast_ref()).map(io::Error::kind);
        io::Error::new(kind.unwrap_or(io::ErrorKind::Other), describe(&error))
    })?;
    Ok(socket.into_inner())
}

/// Spreads an HTTP client's connections over all addresses of a name. The client tries those of one
/// family in turn, so a request with a short deadline would otherwise never get past a silent first one.
pub struct ShufflingResolver;

impl Resolve for ShufflingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            // The client replaces the port.
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            fastrand::shuffle(&mut addresses);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// Makes an HTTP client follow a name that has moved away from a failing gateway.
///
/// A client looks a name up only for a new connection, and retries keep the old ones from going idle.
/// So after each failure, one request to that host closes its connection.
#[derive(Debug, Default)]
pub struct FailingHosts(Mutex<BTreeSet<String>>);

impl FailingHosts {
    /// Notes a reply that shows a failure of the service, or of what stands before it.
    pub fn note_failure(&self, host: &str) {
        if host.trim_matches(['[', ']']).parse::<IpAddr>().is_err() {
            self.0.lock().insert(host.into());
        }
    }

    /// To be called with each request.
    pub fn prepare(&self, host: &str, headers: &mut HeaderMap) {
        if self.0.lock().remove(host) {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;
    use crate::{HttpOptions, Network};

    #[tokio::test]
    async fn a_name_is_reached_although_its_first_address_is_silent() {
        let sound = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let second = sound.local_addr().unwrap();
        let first = SocketAddr::from(([127, 0, 0, 2], second.port()));
        // The kernel drops what comes for a listener whose queue is full.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(first).unwrap();
        let _silent = (silent.listen(0).unwrap(), TcpStream::connect(first).await.unwrap());
        let resolver = tower::service_fn(move |_| async move { Ok([first, second].into_iter()) });
        let name = format!("pages:{}", second.port());
        let socket = timeout(Duration::from_secs(10), race(resolver, &name)).await;
        assert_eq!(socket.expect("it waits for the first").unwrap().peer_addr().unwrap(), second);
    }

    #[tokio::test]
    async fn a_gateway_that_only_fails_does_not_keep_its_connection() {
        let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://localhost:{}", gateway.local_addr().unwrap().port());
        let http = Network::default().http(&HttpOptions::default()).unwrap();
        let asking = async {
            loop {
                _ = http.send(http.get(&url)).await;
            }
        };
        let failing = async {
            let (input, mut output) = gateway.accept().await.unwrap().0.into_split();
            let mut lines = BufReader::new(input).lines();
            while let Ok(Some(line)) = lines.next_line().await {
                if line.is_empty() {
                    output
                        .write_all(b"HTTP/1.1 503 No\r\ncontent-length: 0\r\n\r\n")
                        .await
                        .unwrap();
                }
            }
        };
        tokio::select! {
            _ = asking => {}
            closed = timeout(Duration::from_secs(10), failing) => closed.expect("it is kept"),
        }
    }
}
