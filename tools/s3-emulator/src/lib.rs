//! An S3-compatible object store whose faults can be changed while it runs.
//!
//! Servers reach it as they reach S3. Tests and tools steer it through [`Control`].
//! This crate's `README.md` says what each fault does.
//!
//! ```
//! use tidewell_emulator::{Config, Control, Emulator, Faults};
//! use tokio_util::sync::CancellationToken;
//!
//! # #[tokio::main]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let dir = tempfile::tempdir()?;
//! let emulator = Emulator::bind(Config::new(dir.path())).await?;
//! let control = Control::new(emulator.url())?;
//! let shutdown = CancellationToken::new();
//! let serving = tokio::spawn(emulator.serve(shutdown.clone()));
//!
//! control.set_faults_for("server-0", &Faults { down: true, ..Faults::default() }).await?;
//!
//! shutdown.cancel();
//! serving.await?;
//! # Ok(())
//! # }
//! ```

mod api;
mod client;
mod clock;
mod config;
mod faults;
mod forged;
mod peer;
mod routes;
mod s3;
mod server;
mod store;
mod traffic;

pub use api::{
    Change, ChangeKind, Changes, Counters, FeedFilter, Hold, HoldId, LoggedRequest, Method,
    ObjectInfo, Stage, Stats, monotonic_ns,
};
pub use client::{Control, ControlError};
pub use config::{Config, DEFAULT_BUCKET, SECRET_ACCESS_KEY, aws_variables};
pub use faults::{Faults, InvalidFault};
pub use forged::{ForgedTenant, History, HistoryShape, InvalidShape, forged_counter};
pub use server::{Emulator, StartError};
pub use store::FileError;
