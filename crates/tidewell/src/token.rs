//! `tidewell token`: makes keys, certificates and tokens. None of it needs a running cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use tidewell_auth::{Claims, Keyring, Scope};
use tidewell_types::TenantName;

use crate::output::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The directory of the cluster's keys
    #[arg(long, global = true, env = "TIDEWELL_KEYS", default_value = "tidewell-keys")]
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Makes the key that signs tokens, and the authority that signs certificates
    Keys,
    /// Makes NAME.crt and NAME.key, for a server or a controller
    Certificate {
        /// What to call the files
        name: String,
        /// Every host name or IP address by which others reach it
        #[arg(required = true)]
        hosts: Vec<String>,
        /// How long it is valid
        #[arg(long, default_value = "365d", value_parser = humantime::parse_duration)]
        lifetime: Duration,
    },
    /// Prints a token
    Issue {
        /// What it allows
        scope: Kind,
        /// The one tenant that it may read or write
        tenant: Option<TenantName>,
        /// How long it is valid; it cannot be withdrawn sooner
        #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
        lifetime: Duration,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Reading one tenant
    Read,
    /// Reading one tenant, and appending to its log
    Write,
    /// Reading /metrics
    Metrics,
    /// Everything
    Admin,
}

pub fn run(Args { command, dir, format }: Args) -> Result<()> {
    let keyring = Keyring::at(dir);
    match command {
        Command::Keys => {
            keyring.generate()?;
            list(format, [("token-keys", keyring.public_key()), ("tls-ca", keyring.authority())])
        }
        Command::Certificate { name, hosts, lifetime } => {
            keyring.certify(&name, &hosts, lifetime)?;
            let (certificate, key) = (keyring.certificate(&name), keyring.certificate_key(&name));
            list(format, [("tls-cert", certificate), ("tls-key", key)])
        }
        Command::Issue { scope, tenant, lifetime } => {
            let claims = Claims::lasting(scope.of(tenant)?, lifetime);
            let token = keyring.issue(&claims)?;
            format.print(&json!({ "token": token.expose(), "claims": claims }), token.expose())
        }
    }
}

impl Kind {
    fn of(self, tenant: Option<TenantName>) -> Result<Scope> {
        Ok(match (self, tenant) {
            (Kind::Read, Some(tenant)) => Scope::Read(tenant),
            (Kind::Write, Some(tenant)) => Scope::Write(tenant),
            (Kind::Metrics, None) => Scope::Metrics,
            (Kind::Admin, None) => Scope::Admin,
            (Kind::Read | Kind::Write, None) => bail!("name the tenant that the token is for"),
            (Kind::Metrics | Kind::Admin, Some(_)) => {
                bail!("only a token to read or write can be confined to a tenant")
            }
        })
    }
}

/// Shows files that were made, each with the flag that takes it.
fn list(format: Format, files: [(&str, PathBuf); 2]) -> Result<()> {
    let text = files.each_ref().map(|(flag, path)| format!("--{flag} {}", path.display()));
    let settings =
        files.map(|(flag, path)| (flag.replace('-', "_"), json!(path.to_string_lossy())));
    format.print(&serde_json::Map::from_iter(settings), text.join(" "))
}
