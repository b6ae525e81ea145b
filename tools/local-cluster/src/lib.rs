//! Runs a cluster on this machine, as child processes on loopback.
//!
//! `tidewell up`, the demo, the benchmark and the process tests all start their clusters here.
//!
//! ```no_run
//! # async fn example() -> Result<(), tidewell_local::LaunchError> {
//! use tidewell_local::{Cluster, Node, Options};
//!
//! let cluster = Cluster::launch(Options::new("target/release/tidewell", "/tmp/cluster", 3)).await?;
//! println!("serving at {}", cluster.url());
//! cluster.wipe(Node::Server(0)).await?;
//! cluster.start(Node::Server(0)).await?;
//! cluster.wait_ready(Node::Server(0)).await?;
//! # Ok(()) }
//! ```

mod child;
mod cluster;
mod error;
mod etcd;
mod keys;
mod options;
mod port;
mod process;
mod small_pages;

pub use child::{NEEDS_UPGRADE_STATUS, prepare_process};
pub use cluster::Cluster;
pub use error::LaunchError;
pub use etcd::Etcd;
pub use keys::Keys;
pub use options::{Detour, Launch, Logs, Node, Options, Store};
pub use port::Port;
pub use small_pages::SmallPages;
