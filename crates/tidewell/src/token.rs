//! `tidewell token`: makes keys, certificates and tokens. None of it needs a running cluster,
//! but a tenant's token is better for asking one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidewell_auth::{Claims, Credentials, IssueTime, Keyring, Scope, Signer, trusting};
use tidewell_client::{Client, ClientOptions};
use tidewell_types::{TenantId, TenantName};

use crate::operator::connect::{FOR_A_QUESTION, LONGEST};
use crate::output::Format;

/// The token that asks for an id must outlast any error of this machine's clock that S3 would accept.
const LOOKUP_TOKEN_LIFETIME: Duration = Duration::from_mins(15);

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
        /// The tenant's id, from `tidewell tenant show`; the cluster is then not asked
        #[arg(long, value_name = "ID", requires = "tenant")]
        tenant_id: Option<TenantId>,
        #[command(flatten)]
        lookup: IdLookup,
    },
}

#[derive(clap::Args)]
struct IdLookup {
    /// The controllers to ask for the tenant's id, with commas between them
    #[arg(long, env = "TIDEWELL_URL")]
    url: Option<String>,
    /// Trust the authorities in this file to certify the cluster [default: DIR/ca.crt]
    #[arg(long, env = "TIDEWELL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// How long to keep asking [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// Name no id: the token is for this name in any cluster that trusts the key
    #[arg(long)]
    offline: bool,
}

impl IdLookup {
    /// The id of the tenant that has the name, unless the user has named no cluster to ask.
    async fn find(&self, keyring: &Keyring, name: &TenantName) -> Result<Option<TenantId>> {
        match &self.url {
            _ if self.offline => Ok(None),
            None => {
                eprintln!(
                    "warning: without --url or --tenant-id, the token is for {name} in every cluster \
                     that trusts the key, or for that name's next tenant; --offline confirms that"
                );
                Ok(None)
            }
            Some(url) => self.ask(url, keyring, name).await.map(Some).with_context(|| {
                format!("no token is issued without {name}'s id, unless you give --offline")
            }),
        }
    }

    /// It signs a token of its own, so a cluster with other keys cannot give it another tenant's id.
    async fn ask(&self, url: &str, keyring: &Keyring, name: &TenantName) -> Result<TenantId> {
        let mut claims = Claims::lasting(Scope::Read(name.clone()), LOOKUP_TOKEN_LIFETIME);
        // Whichever tenant has the name must take it, even if this clock is behind.
        claims.issued = IssueTime { unix_ms: claims.expiry_unix_seconds * 1000 };
        let own = Some(keyring.authority()).filter(|it| url.contains("https:") && it.exists());
        let authority = self.tls_ca.clone().or(own);
        let options = ClientOptions {
            deadline: self.timeout.unwrap_or(FOR_A_QUESTION).min(LONGEST),
            network: authority.as_deref().map(trusting).transpose()?.unwrap_or_default(),
            credentials: Credentials::of(keyring.issue(&claims)?)?,
            checks_undurable_wal: false,
            ..ClientOptions::default()
        };
        let state = Client::new(url, options)?.tenant(name).state().await?;
        state.tenant_id.context("the cluster's version has no tenant ids")
    }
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

pub async fn run(Args { command, dir, format }: Args) -> Result<()> {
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
        Command::Issue { scope, tenant, lifetime, tenant_id, lookup } => {
            let scope = scope.of(tenant)?;
            // A missing key is to be the only complaint.
            Signer::read(&keyring.signing_key())?;
            let tenant_id = match (tenant_id, scope.tenant()) {
                (None, Some(name)) => lookup.find(&keyring, name).await?,
                _ => tenant_id,
            };
            let claims = Claims { tenant_id, ..Claims::lasting(scope, lifetime) };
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
