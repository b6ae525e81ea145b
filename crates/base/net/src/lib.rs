//! How servers, controllers and clients reach each other.
//!
//! None of them opens a socket or makes an HTTP client except through a [`Network`], so the same
//! code runs over TCP and over the [`simulated`] network of the deterministic simulation.

mod causes;
mod http;
pub mod http_crc;
mod listener;
mod names;
mod network;
mod read_ahead;
mod restart;
pub mod settings;
pub mod simulated;
mod stream;
mod tls;
mod write_timeout;

pub use self::http::{Http, HttpError, HttpOptions, MOST_REDIRECTS};
pub use causes::{causes, describe, excerpt, is_about_dates, is_tls_mismatch};
pub use listener::Listener;
pub use names::{FailingHosts, ShufflingResolver};
pub use network::Network;
pub use restart::acquire_when_released;
pub use stream::{Detached, Stream};
pub use tls::Session;
pub use tls::machine_authorities;
pub use write_timeout::WriteTimeout;
