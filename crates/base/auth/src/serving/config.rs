//! The flags that protect a server or a controller, and the refusal to go without them.

use std::net::SocketAddr;
use std::path::PathBuf;

use crate::files::KeyError;

/// How a process protects itself.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Access")]
pub struct AccessConfig {
    // Tokens keep each client to its own tenants, and TLS keeps tokens and pages from being read or
    // changed on the way. Both are off until their files are named, since they need keys that only
    // the operator can supply. Together they cost roughly 2 µs for each page. Turn both on wherever
    // others can reach the process. See journal/access-control.md.
    /// Demand tokens, signed by a key whose public half is in this file
    #[arg(long, value_name = "FILE")]
    pub token_keys: Option<PathBuf>,
    /// Holds its own token for administration; it is read again every few seconds
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// Speak only TLS, with the certificate in this file; it is read again every few seconds
    #[arg(long, value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,
    /// Holds that certificate's private key
    #[arg(long, value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    /// Trust the authorities in this file to certify the others [default: the machine's]
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    // This spares a cluster on several machines its keys, and the roughly 2 µs for each page that
    // tokens and TLS cost. It is off because whoever reaches the port could then read, change or
    // delete every tenant. Turn it on only on a network that is trusted as a whole, such as that of
    // a benchmark. See journal/access-control.md.
    /// Listen beyond loopback even without tokens or without TLS
    #[arg(long)]
    pub insecure: bool,
    /// Without tokens, also answer HTTP requests for these host names, with commas between them
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub allowed_hosts: Vec<String>,
}

/// Why a process will not start as it was told to.
#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    /// It would be open to the network.
    #[error(
        "{0} is beyond loopback, which takes --token-keys and --tls-cert (see `tidewell token`), \
         or else --insecure"
    )]
    Exposed(SocketAddr),
    /// The first flag is of no use without the second.
    #[error("{0} needs {1}")]
    Incomplete(&'static str, &'static str),
    /// Nobody would accept its token.
    #[error("the token in {0} will not do: {1}")]
    OwnToken(PathBuf, String),
    /// It has TLS and a URL has not, or the other way round.
    #[error("{0} must start with https:// if there is a --tls-cert, and otherwise with http://")]
    Scheme(String),
    /// One of its files is wrong.
    #[error(transparent)]
    Key(#[from] KeyError),
}

impl AccessConfig {
    /// Fails unless the flags fit together, and are enough for listening on these addresses.
    pub(crate) fn check(&self, addresses: &[SocketAddr]) -> Result<(), AccessError> {
        let AccessConfig { token_keys, token_file, tls_cert, tls_key, tls_ca, insecure, .. } = self;
        for (flag, given, other, needed) in [
            ("--token-keys", token_keys, "--token-file", token_file),
            ("--tls-cert", tls_cert, "--tls-key", tls_key),
            ("--tls-key", tls_key, "--tls-cert", tls_cert),
            ("--tls-ca", tls_ca, "--tls-cert", tls_cert),
        ] {
            if given.is_some() && needed.is_none() {
                return Err(AccessError::Incomplete(flag, other));
            }
        }
        // Tokens without TLS are not enough, since whoever sees one go by can use it.
        let may_be_exposed = *insecure || (token_keys.is_some() && tls_cert.is_some());
        match addresses.iter().find(|address| !address.ip().to_canonical().is_loopback()) {
            Some(&address) if !may_be_exposed => Err(AccessError::Exposed(address)),
            _ => Ok(()),
        }
    }
}
