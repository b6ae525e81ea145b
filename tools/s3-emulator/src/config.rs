//! How to start an emulator, and how to reach it.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use crate::faults::Faults;

/// The secret of every access key id. It tells clients apart and protects nothing.
pub const SECRET_ACCESS_KEY: &str = "tidewell-emulator";

/// The bucket's name, unless [`Config::bucket`] says otherwise.
pub const DEFAULT_BUCKET: &str = "tidewell";

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const DEFAULT_SEED: u64 = 1;

/// An emulator's settings.
#[derive(Clone, Debug, PartialEq, clap::Args)]
#[group(id = "emulator")]
pub struct Config {
    /// The directory that holds the objects; created if missing.
    #[arg(long)]
    pub dir: PathBuf,
    /// The address to listen on. Whoever can reach it can read and change everything.
    #[arg(long, default_value_t = ANY_LOOPBACK_PORT)]
    pub listen: SocketAddr,
    // This lets servers on other machines use the emulator, which is not a gain that can be
    // measured. It is off because the emulator checks no keys. Turn it on only for tests on a
    // trusted network. See journal/emulator.md, and journal/separate-machines.md for such tests.
    /// Allow an address beyond loopback, although it has no keys to protect it.
    #[arg(long)]
    pub insecure: bool,
    // This keeps the machine's other users away from the objects, for four system calls a
    // connection. It is off because it needs a kernel with socket diagnostics, and shuts out
    // servers that run as another user. Turn it on where others use the machine, as `up --secure`
    // does. See journal/bugs/other-users-could-reach-the-emulator.md.
    /// Serve only this user's processes on this machine, and close the directory to other users.
    #[arg(long, value_name = "UID", conflicts_with = "insecure")]
    pub only_user: Option<u32>,
    // This makes confirmed writes survive a power cut. It is off because each PUT then waits for
    // two syncs, which tests and benchmarks do not need. The time that those take was not measured.
    // Turn it on whenever the objects are to be kept, as `up` does. See
    // journal/bugs/power-cut-under-up.md.
    /// Confirm no write before it is on the disk, so that a power cut loses nothing.
    #[arg(long)]
    pub sync: bool,
    /// The name of the one bucket.
    #[arg(long, default_value = DEFAULT_BUCKET)]
    pub bucket: String,
    /// Fixes the delays and faults that each client's requests draw, in order of arrival.
    #[arg(long, default_value_t = DEFAULT_SEED)]
    pub seed: u64,
    /// For tests: a file that says how many seconds ahead its `Date` and `Last-Modified` are.
    #[arg(long, hide = true)]
    pub clock_skew_file: Option<PathBuf>,
    /// The faults to start with.
    #[command(flatten, next_help_heading = "Faults")]
    pub faults: Faults,
}

impl Config {
    /// A store in `dir`, on a free loopback port, with no delay and no faults.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            listen: ANY_LOOPBACK_PORT,
            insecure: false,
            only_user: None,
            sync: false,
            bucket: DEFAULT_BUCKET.to_owned(),
            seed: DEFAULT_SEED,
            clock_skew_file: None,
            faults: Faults::default(),
        }
    }
}

/// The environment with which a process reaches the emulator at `url` as `access_key`.
pub fn aws_variables(url: &str, access_key: &str) -> Vec<(&'static str, String)> {
    [
        ("AWS_ENDPOINT_URL", url),
        ("AWS_ACCESS_KEY_ID", access_key),
        ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_UNSIGNED_PAYLOAD", "true"),
    ]
    .map(|(name, value)| (name, value.to_owned()))
    .into()
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn flags_that_are_left_out_mean_no_delay_and_no_faults() {
        let command = Config::augment_args(Command::new("emulator"));
        let flags = command.get_matches_from(["emulator", "--dir", "store", "--put-error", "0.5"]);
        let faults = Faults { put_error: 0.5, ..Faults::default() };
        let expected = Config { faults, ..Config::new("store") };
        assert_eq!(Config::from_arg_matches(&flags).unwrap(), expected);
    }
}
