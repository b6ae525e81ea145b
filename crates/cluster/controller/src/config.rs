//! The controller's settings.

use std::net::SocketAddr;
use std::num::ParseIntError;
use std::path::PathBuf;
use std::time::Duration;

use tidewell_auth::serving::AccessConfig;
use tidewell_protocol::peers::Peers;

/// The controller's settings.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The directory of its database, if it is the only controller
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The base URLs of etcd's members, with commas between them, to use in place of --dir
    #[arg(long, value_name = "URLS")]
    pub etcd: Option<Peers>,
    /// What this cluster's keys in etcd start with
    #[arg(long, default_value = "/tidewell")]
    pub etcd_prefix: String,
    /// How long the leader may be out of touch with etcd before another controller takes over
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(2..))]
    pub lease_seconds: u32,
    /// The address to listen on
    #[arg(long, default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// The base URL at which others reach it [default: from --listen]
    #[arg(long)]
    pub advertise_url: Option<String>,
    /// Admit only servers with this bucket [default: the bucket of the first server]
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    pub store: Option<String>,
    // This spares a new cluster's first server a wait of 3 s. It is off because that wait lets a
    // server with the right endpoint be heard before one whose endpoint leads to an empty bucket of
    // the same name. Turn it on only where one program gives every server its endpoint, as `up`
    // does. See journal/bug-wrong-bucket-admitted.md.
    /// For `up` and tests: every server has the same endpoint, so an empty --store is admitted at once
    #[arg(long, hide = true)]
    pub one_endpoint: bool,
    /// How long it waits for things.
    #[command(flatten)]
    pub timing: Timing,
    /// Its keys.
    #[command(flatten)]
    pub access: AccessConfig,
}

/// What a leader goes by.
#[derive(Clone, Debug)]
pub struct Policy {
    /// How long it waits for things.
    pub timing: Timing,
    /// As [`Config::store`].
    pub store: Option<String>,
    /// As [`Config::one_endpoint`].
    pub one_endpoint: bool,
}

/// How long the controller waits for things. Safety depends on none of them.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Timing {
    /// How long a server may be silent and still count as alive
    #[arg(long = "silence-ms", value_name = "MS")]
    #[arg(default_value = "3000", value_parser = milliseconds)]
    pub silence: Duration,
    /// How long a server must be out of action before its tenants go to the others
    #[arg(long = "failover-ms", value_name = "MS")]
    #[arg(default_value = "4500", value_parser = milliseconds)]
    pub failover: Duration,
    /// How long a request is held while its tenant is between owners
    #[arg(long = "hold-ms", value_name = "MS")]
    #[arg(default_value = "5000", value_parser = milliseconds)]
    pub hold: Duration,
    /// How long a move waits for the old owner to publish its heat, and again to flush
    #[arg(long = "handover-ms", value_name = "MS")]
    #[arg(default_value = "2000", value_parser = milliseconds)]
    pub handover: Duration,
    /// How long a create, delete or move is waited for; it may go on afterwards
    #[arg(long = "operation-ms", value_name = "MS")]
    #[arg(default_value = "20000", value_parser = milliseconds)]
    pub operation: Duration,
    /// How long the load must be uneven before tenants move to even it out; 0 for never
    #[arg(long = "rebalance-ms", value_name = "MS")]
    #[arg(default_value = "30000", value_parser = milliseconds)]
    pub rebalance: Duration,
    /// How long after a deleted tenant's purge it is purged again, for writes that landed late
    #[arg(long = "second-purge-ms", value_name = "MS")]
    #[arg(default_value = "300000", value_parser = milliseconds)]
    pub second_purge: Duration,
}

fn milliseconds(text: &str) -> Result<Duration, ParseIntError> {
    text.parse::<u32>().map(|count| Duration::from_millis(count.into()))
}
