//! The flags with which a command reaches a cluster that has keys.

use std::env::var_os;
use std::path::PathBuf;
use std::process;

use anyhow::Result;
use tidewell_auth::{Credentials, Token, read_token, trusting};
use tidewell_net::Network;

#[derive(Clone, clap::Args)]
pub struct Access {
    // clap does not read these two variables, since it would let one beat the other's flag.
    /// A token; other users of this machine can see it here, but not in the variable or a file
    /// [env: TIDEWELL_TOKEN]
    #[arg(long, global = true)]
    token: Option<String>,
    /// A file that holds the token, if --token is not given [env: TIDEWELL_TOKEN_FILE]
    #[arg(long, global = true, value_name = "FILE")]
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
        Ok(self.read_token()?.map(Credentials::of).transpose()?.unwrap_or_default())
    }

    /// The file through which other programs might read the token. One from the variable has none.
    pub fn token_path(&self) -> Option<PathBuf> {
        match self.given() {
            _ if self.token.is_some() => Some(format!("/proc/{}/cmdline", process::id()).into()),
            (Some(_), _) => None,
            (None, path) => path,
        }
    }

    /// The token's text and its file. The variables count only if neither flag is given.
    fn given(&self) -> (Option<String>, Option<PathBuf>) {
        match (self.token.clone(), self.token_file.clone()) {
            (None, None) => (
                var_os("TIDEWELL_TOKEN").map(|text| text.to_string_lossy().into_owned()),
                var_os("TIDEWELL_TOKEN_FILE").map(PathBuf::from),
            ),
            flags => flags,
        }
    }

    pub fn read_token(&self) -> Result<Option<Token>> {
        Ok(match &self.given() {
            (Some(text), _) => Some(text.trim().parse()?),
            (None, Some(path)) => Some(read_token(path)?),
            (None, None) => None,
        })
    }
}
