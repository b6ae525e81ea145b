//! The controller's settings.

use std::net::SocketAddr;
use std::num::{NonZeroU32, ParseIntError};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewell_auth::serving::AccessConfig;
use tidewell_net::settings::base_url;
use tidewell_protocol::peers::Peers;
use tidewell_resources::Clocks;
use tidewell_types::ClusterId;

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
    /// How long the leader may be out of touch with etcd before another controller takes over;
    /// values above 3 count as 3
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub lease_seconds: u32,
    /// The address to listen on
    #[arg(long, default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// The base URL at which others reach it [default: from --listen]
    #[arg(long, value_name = "URL", value_parser = base_url)]
    pub advertise_url: Option<String>,
    /// The id that `tidewell init` printed for the bucket
    #[arg(long, value_name = "ID")]
    pub cluster_id: ClusterId,
    /// Admit only servers with this bucket [default: any whose label has the cluster's id]
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    pub store: Option<String>,
    /// How long it waits for things.
    #[command(flatten)]
    pub timing: Timing,
    /// Its keys.
    #[command(flatten)]
    pub access: AccessConfig,
}

/// Gives the time in milliseconds since 1970 began in UTC.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// What a leader goes by.
#[derive(Clone)]
pub struct Policy {
    /// How long it waits for things.
    pub timing: Timing,
    /// As [`Config::store`].
    pub store: Option<String>,
    /// As [`Config::cluster_id`].
    pub cluster_id: ClusterId,
    /// Seeds the ids of sessions and revocations. Each run of a controller needs another.
    pub seed: u64,
    /// Dates the grace periods of deleted tenants.
    pub clock: WallClock,
    /// Show whether its machine has been suspended.
    pub machine_clocks: Clocks,
}

/// How long the controller waits for things. Safety depends on none of them.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Timing {
    /// How long a server may be silent and still count as alive
    #[arg(long = "silence-ms", value_name = "MS")]
    #[arg(default_value = "3000", value_parser = milliseconds)]
    pub silence: Duration,
    /// How long a server must be out of action before its tenants go to the others [default: 300
    /// after a crash, 1250 after a freeze, and 4500 if the signs are not clear]
    #[arg(long = "failover-ms", value_name = "MS", value_parser = milliseconds)]
    pub failover: Option<Duration>,
    /// How long a request is held while its tenant is between owners
    #[arg(long = "hold-ms", value_name = "MS")]
    #[arg(default_value = "5000", value_parser = milliseconds)]
    pub hold: Duration,
    /// How long a move waits for the old owner to publish its heat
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
    /// How often the bucket is scanned for unknown names, and for purged objects that are back
    #[arg(long = "scan-seconds", value_name = "SECONDS")]
    #[arg(default_value = "86400", value_parser = period_in_seconds)]
    pub scan: Duration,
    /// For how long a deleted or restored tenant's former data is kept, so that it can be brought back
    #[arg(long = "grace-seconds", value_name = "SECONDS")]
    #[arg(default_value = "604800", value_parser = seconds)]
    pub grace: Duration,
}

impl Timing {
    /// How long a failure must last if it gets no early verdict.
    pub(crate) fn patience(&self) -> Duration {
        self.failover.unwrap_or(Duration::from_millis(4500))
    }
}

fn seconds(text: &str) -> Result<Duration, ParseIntError> {
    text.parse::<u32>().map(|count| Duration::from_secs(count.into()))
}

fn period_in_seconds(text: &str) -> Result<Duration, ParseIntError> {
    text.parse::<NonZeroU32>().map(|count| Duration::from_secs(count.get().into()))
}

fn milliseconds(text: &str) -> Result<Duration, ParseIntError> {
    text.parse::<u32>().map(|count| Duration::from_millis(count.into()))
}
