//! The flags with which a command reaches a cluster that has keys.

use std::path::PathBuf;

use anyhow::Result;
use tidewell_auth::{Credentials, read_token, trusting};
use tidewell_net::Network;

#[derive(clap::Args)]
pub struct Access {
    /// A token; other users of this machine can see it here, but not in the variable or a file
    #[arg(long, global = true, env = "TIDEWELL_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that holds the token, if --token is not given
    #[arg(long, global = true, env = "TIDEWELL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Trust the authorities in this file to certify the cluster [default: the machine's]
    #[arg(long, global = true, env = "TIDEWELL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
}

impl Access {
    pub fn network(&self) -> Result<Network> {
        Ok(self.tls_ca.as_deref().map(trusting).transpose()?.unwrap_or_default())
    }

    pub fn credentials(&self) -> Result<Credentials> {
        Ok(match (&self.token, &self.token_file) {
            (Some(text), _) => Credentials::of(text.trim().parse()?)?,
            (None, Some(path)) => Credentials::of(read_token(path)?)?,
            (None, None) => Credentials::default(),
        })
    }
}
