//! What the user of a client may choose.

use std::time::Duration;

use tidewell_auth::Credentials;
use tidewell_net::Network;

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// How long a read or a question may take, retries included. The default is 10 s.
    pub deadline: Duration,
    /// The same for calls that make a server work, such as a compaction. The default is 120 s.
    pub work_deadline: Duration,
    /// Which connections carry reads. The default is two for each server.
    pub read_connections: ReadConnections,
    /// Whether it asks servers for packed pages, which take about half the bytes on the wire. The client
    /// unpacks them, so its user gets plain pages either way. The default is `true`.
    pub packed_pages: bool,
    /// How many further connections to each server carry log, and as many again long appends.
    /// The default is one.
    pub log_connections: usize,
    /// Seeds the jitter of retries. Give each client its own, so that they do not retry in step.
    pub seed: u64,
    /// How it reaches the cluster. The default is TCP, with TLS and the machine's authorities if
    /// the controllers' URLs are `https://`. [`trusting`](crate::trusting) names other authorities.
    pub network: Network,
    /// Its tokens, which may be added and renewed while it runs. The default is none.
    pub credentials: Credentials,
    /// Whether calls such as `marks` and `state` make sure that the undurable WAL which they report is
    /// no replaced owner's. That takes requests, and can wait out an outage of the store. A program that
    /// reads only durable WAL and its own may turn it off. The default is `true`.
    pub checks_undurable_wal: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        ClientOptions {
            deadline: Duration::from_secs(10),
            work_deadline: Duration::from_secs(120),
            read_connections: ReadConnections::PerServer(2),
            packed_pages: true,
            log_connections: 1,
            seed: 0,
            network: Network::default(),
            credentials: Credentials::default(),
            checks_undurable_wal: true,
        }
    }
}

/// How reads are spread over connections. A connection is opened when it is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadConnections {
    /// All tenants of a server share this many, and any one tenant may use them all.
    PerServer(usize),
    /// Each tenant has one of its own, as it would if each had its own compute.
    PerTenant,
}
