//! A server's settings, and how its budgets are divided.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewell_auth::serving::{AccessConfig, HTTP_CONNECTION_BYTES};
use tidewell_cache::FileSystem;
use tidewell_net::settings::{base_url, host_and_port};
use tidewell_protocol::http::{Capacity, MAX_LOG_BODY_BYTES, ServerProfile};
use tidewell_protocol::peers::Peers;
use tidewell_protocol::serving::VERSION;
use tidewell_types::{ClusterId, ServerId};

use crate::admission::budget::WaitBudgets;
use crate::runtime::memory_limit::{MEMORY_LIMIT_BYTES, default_memory_mb};

const MB: u64 = 1_000_000;
/// With a smaller budget, the process cannot keep to it.
pub(crate) const LEAST_KEPT_MEMORY_BYTES: u64 = 500 * MB;
/// About the most that a connection of the binary protocol can keep without being charged for it.
const CONNECTION_BYTES: u64 = 64 << 10;

/// A server's settings.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// Its number, which no other server of the cluster has
    #[arg(long)]
    pub id: ServerId,
    /// The directory of its cache, which may be erased whenever it is not running
    #[arg(long)]
    pub dir: PathBuf,
    /// The controllers' base URLs, with commas between them
    #[arg(long, default_value = "http://127.0.0.1:7400")]
    pub controller: Peers,
    /// The bucket, as s3://BUCKET[/PREFIX]; the AWS_* variables say how to reach it
    #[arg(long)]
    pub store: String,
    /// The cluster's id, as `tidewell init` printed it
    #[arg(long, value_name = "ID")]
    pub cluster_id: ClusterId,
    /// The cluster's name, which the bucket's label must then have too
    #[arg(long, value_name = "NAME", value_parser = printable_name)]
    pub cluster: Option<String>,
    /// Its availability zone: servers that can fail together have the same
    #[arg(long, value_name = "NAME", value_parser = printable_name)]
    pub zone: Option<String>,
    /// The cores that placement may count on, beside --memory-mb and --disk-mb [default: all that
    /// it may run on]
    #[arg(long, value_name = "CORES", value_parser = clap::value_parser!(u32).range(1..))]
    pub capacity_cores: Option<u32>,
    /// The address to listen on for the binary protocol
    #[arg(long, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The address to listen on for HTTP
    #[arg(long, default_value = "127.0.0.1:0")]
    pub http_listen: SocketAddr,
    /// The HOST:PORT at which clients reach --listen [default: the same]
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    pub advertise: Option<String>,
    /// The base URL at which others reach --http-listen [default: the same]
    #[arg(long, value_name = "URL", value_parser = base_url)]
    pub advertise_url: Option<String>,
    /// The memory that it may use, in MB [default: 2000, or nine tenths of its container's limit if
    /// that is less]
    #[arg(long, value_parser = clap::value_parser!(u32).range(16..))]
    pub memory_mb: Option<u32>,
    // This lets the kernel move a thread off a core that another program keeps busy. That gain was
    // not measured. It is off because tied threads gave a p99 of 9 ms at a peak under which the
    // same build, untied and on a busier host, collapsed. Turn it on where the server does not have
    // its cores to itself. See journal/peak.md.
    /// Other busy programs run on its cores, so it must tie no thread to any
    #[arg(long, env = "TIDEWELL_SHARED_CORES")]
    pub shared_cores: bool,
    /// The disk that it may use, in MB
    #[arg(long, default_value_t = 10_000)]
    pub disk_mb: u32,
    /// What its link to the store carries each way, in MB a second
    #[arg(long, default_value_t = 1250, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mb_s: u32,
    /// The share of that link for caching the hot data of tenants that would fail over to it; 0 for none
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(..=50))]
    pub standby_link_percent: u8,
    /// The age by which log is durable, unless the store is failing
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_undurable_seconds: u32,
    /// The most log that is not yet durable, in MB; beyond it, ingest is held back [default: half
    /// of --memory-mb less 100, and at least 3900]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_undurable_mb: Option<u32>,
    /// Into how many requests the download of a layer for a crowd of readers is divided
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    pub download_parts: u16,
    /// How long a small request to the store may take before it is sent again, in milliseconds
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub store_timeout_ms: u32,
    // This gains only that the server starts on such a store, so there is no figure to measure. It
    // is off because an upload that is garbled in transit would be reported durable. Turn it on
    // only for data that may be lost, as in tests against moto. See
    // journal/bugs/garbled-upload-reported-durable.md.
    /// Runs even on a store that verifies no upload, where one that is garbled loses durable data
    #[arg(long, env = "TIDEWELL_ACCEPT_UNVERIFIED_UPLOADS")]
    pub accept_unverified_uploads: bool,
    /// For tests: a file that says how many seconds ahead the clock is that retention goes by
    #[arg(long, hide = true)]
    pub clock_skew_file: Option<PathBuf>,
    /// For tests: the memory for indexes, which --memory-mb never makes less than 250 MB
    #[arg(long, hide = true)]
    pub index_limit_bytes: Option<u64>,
    // This lets tests see old indexes and deleted tenants go within seconds. It is off because a
    // read of a head must then finish in a quarter of this time, and data can be lost unless every
    // role has the same value. Turn it on only in tests. See journal/leases-and-revocations.md.
    /// For tests: how long a superseded index is kept, in milliseconds
    #[arg(long, hide = true)]
    pub index_deletion_delay_ms: Option<u64>,
    // This lets a replaced owner answer beside its successor, so that tests reach the defences
    // behind the lease. It is not for speed, and no gain was measured. It is off because such an
    // owner gives stale answers. Turn it on only in those tests. See journal/serving-lease.md.
    /// Answer without a serving lease, and so perhaps as a replaced owner. For tests of fencing only
    #[arg(long, hide = true)]
    pub unsafe_ignore_lease: bool,
    /// Its keys.
    #[command(flatten)]
    pub access: AccessConfig,
}

fn printable_name(text: &str) -> Result<String, &'static str> {
    let is_fit = (1..=200).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_graphic());
    is_fit
        .then(|| text.to_owned())
        .ok_or("it must be 1 to 200 printable characters, without spaces")
}

impl Config {
    pub(crate) fn layers_directory(&self) -> PathBuf {
        self.dir.join("layers")
    }

    pub(crate) fn profile(&self) -> ServerProfile {
        let usable = || std::thread::available_parallelism().map_or(1, |it| it.get() as u32);
        let cores = self.capacity_cores.unwrap_or_else(usable);
        let capacity = Capacity { cores, memory_mb: self.memory_mb(), disk_mb: self.disk_mb };
        let declines_standbys = self.standby_link_percent == 0;
        ServerProfile {
            zone: self.zone.clone(),
            capacity,
            version: VERSION.into(),
            declines_standbys,
        }
    }

    /// The memory budget, whether or not one was given.
    pub fn memory_mb(&self) -> u32 {
        self.memory_mb.unwrap_or_else(|| default_memory_mb(*MEMORY_LIMIT_BYTES))
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        u64::from(self.memory_mb()) * MB
    }

    /// The default keeps a server of 8 GB below 4 GB of undurable log, with room for the appends
    /// that are in progress. A larger server can hold its log through a longer outage of the store.
    pub(crate) fn max_undurable_bytes(&self) -> u64 {
        let default_mb = self.memory_mb().max(8000) / 2 - 100;
        u64::from(self.max_undurable_mb.unwrap_or(default_mb)) * MB
    }

    /// What connections and waiting requests may keep. With large requests that is four fifths of the
    /// memory. The rest is for the process itself, and for the tenants' budgets once those are cut.
    fn client_bytes(&self) -> u64 {
        self.memory_bytes().max(LEAST_KEPT_MEMORY_BYTES) / 5 * 4 - self.arriving_bytes()
    }

    /// The size of each budget for requests that wait.
    pub fn waiting_bytes(&self) -> u64 {
        (self.memory_bytes() / 16).min(self.client_bytes() / 11).clamp(16 * MB, 128 * MB)
    }

    /// How many connections of the binary protocol, and of HTTP, fit in what waiting requests leave.
    /// Neither kind gets more than a quarter of the memory.
    pub(crate) fn affordable_connections(&self) -> [u64; 2] {
        let waiting_bytes = WaitBudgets::most_bytes((self.client_bytes() / 11).min(128 * MB));
        let left = self.client_bytes() - waiting_bytes;
        let quarter = self.memory_bytes().max(LEAST_KEPT_MEMORY_BYTES) / 4;
        let binary = quarter.min(left / 8 * 5);
        [binary / CONNECTION_BYTES, quarter.min(left - binary) / HTTP_CONNECTION_BYTES]
    }

    /// Memory for large requests, until they are answered. The largest must fit in one caller's half.
    pub(crate) fn arriving_bytes(&self) -> u64 {
        (self.memory_bytes() / 16).max(2 * MAX_LOG_BODY_BYTES as u64)
    }

    pub(crate) fn link_bytes_per_second(&self) -> u64 {
        u64::from(self.link_mb_s) * MB
    }

    /// The limits for tenants, given this many background threads.
    pub fn tenants(&self, threads: usize, seed: u64) -> tidewell_engine::Config {
        let defaults = tidewell_engine::Config::for_memory(self.memory_bytes(), threads, seed);
        let max_undurable_bytes = self.max_undurable_bytes();
        // Log takes about three fifths of its size in memory. More room than that would only let a
        // backlog of flushes evict the cache. Layers that wait for the store may evict it.
        let memtable_memory_bytes = defaults.memtable_memory_bytes.min(max_undurable_bytes / 5 * 3);
        tidewell_engine::Config {
            max_undurable_age: Duration::from_secs(self.max_undurable_seconds.into()),
            max_undurable_bytes,
            memtable_memory_bytes,
            log_memory_bytes: defaults.log_memory_bytes.min(max_undurable_bytes),
            index_memory_bytes: self.index_limit_bytes.unwrap_or(defaults.index_memory_bytes),
            standby_bytes_per_second: self.link_bytes_per_second() / 100
                * u64::from(self.standby_link_percent),
            ..defaults
        }
    }

    pub(crate) fn cache(
        &self,
        tenants: &tidewell_engine::Config,
        files: Arc<dyn FileSystem>,
        open_files: u64,
    ) -> tidewell_cache::Config {
        let disk_bytes = u64::from(self.disk_mb) * MB;
        tidewell_cache::Config {
            files,
            directory: self.layers_directory(),
            // Directories and the file system's own records take a little.
            disk_bytes: disk_bytes.saturating_sub(disk_bytes / 100 + MB / 4),
            // That is an eighth of the memory.
            most_files: (self.memory_bytes().max(LEAST_KEPT_MEMORY_BYTES) / 2000) as usize,
            cache_bytes: tenants.cache_memory_bytes,
            buffer_bytes: self.memory_bytes() / 16,
            // The store gets a quarter too, and clients the rest.
            open_files: (open_files / 4) as usize,
            download_parts: self.download_parts.into(),
            seed: tenants.seed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is bounded by itself, and nothing keeps several tenants from filling them all at once.
    #[test]
    fn all_that_clients_can_keep_at_once_fits_in_the_least_budget() {
        use clap::{Args, Command, FromArgMatches};

        for memory_mb in (500..4000).step_by(50).chain([8000, 56_000]) {
            let flags = format!("server --id 0 --dir . --store s3://b --memory-mb {memory_mb}");
            let flags = format!("{flags} --cluster-id {}", ClusterId(1));
            let flags =
                Config::augment_args(Command::new("server")).get_matches_from(flags.split(' '));
            let config = Config::from_arg_matches(&flags).unwrap();
            let [binary, http] = config.affordable_connections();
            let connections = binary * CONNECTION_BYTES + http * HTTP_CONNECTION_BYTES;
            let bytes = connections
                + config.arriving_bytes()
                + WaitBudgets::most_bytes(config.waiting_bytes());
            assert!(bytes <= config.memory_bytes() / 5 * 4, "clients can keep {bytes} bytes");
            assert!(binary >= 1024 && http >= 120, "{binary} and {http} at {memory_mb} MB");
        }
    }
}
