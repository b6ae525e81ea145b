//! The flags that every command on a running cluster takes.

use std::time::Duration;

use anyhow::{Context, Result};
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::ServerInfo;
use tidewell_types::ErrorCode;

use crate::advice::NoCluster;
use crate::credentials::Access;
use crate::output::Format;

const DEFAULT_URL: &str = "http://127.0.0.1:7400";
pub const FOR_A_QUESTION: Duration = Duration::from_secs(5);
const FOR_WORK: Duration = Duration::from_secs(600);
/// A deadline must be a time that the clock can hold.
pub const LONGEST: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Connect {
    /// The controllers' base URLs, with commas between them [default: http://127.0.0.1:7400]
    #[arg(long, global = true, env = "TIDEWELL_URL")]
    #[allow(rustdoc::bare_urls, reason = "this is help text")]
    url: Option<String>,
    /// How long to keep trying [default: 5s for a question, 10m for work]
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    pub access: Access,
    #[command(flatten)]
    pub format: Format,
}

impl Connect {
    pub fn url(&self) -> &str {
        self.url.as_deref().unwrap_or(DEFAULT_URL)
    }

    /// Whether the user has said where the cluster is.
    pub fn names_a_cluster(&self) -> bool {
        self.url.is_some()
    }

    pub fn options(&self) -> Result<ClientOptions> {
        Ok(ClientOptions {
            deadline: self.timeout.unwrap_or(FOR_A_QUESTION).min(LONGEST),
            work_deadline: self.patience(),
            seed: std::process::id().into(),
            network: self.access.network()?,
            credentials: self.access.credentials()?,
            ..ClientOptions::default()
        })
    }

    /// A client of a controller that has just answered, so that a wrong URL fails quickly.
    pub async fn client(&self) -> Result<Client> {
        self.client_with(self.options()?).await
    }

    pub async fn client_with(&self, options: ClientOptions) -> Result<Client> {
        let client = Client::new(self.url(), options)?;
        match client.servers().await {
            Err(error) if error.code.is_retryable() => Err(error).context(NoCluster),
            // A tenant's token cannot list servers, but that refusal is an answer too.
            Err(error) if error.code != ErrorCode::Unauthorized => Err(error.into()),
            _ => Ok(client),
        }
    }

    /// The client for work that the controller accepts only if its list of servers `is_suitable`.
    ///
    /// The controller's refusal is retryable, since a server may be cut off. But the likelier cause
    /// is a mistake, so such work is retried only for as long as a question is.
    pub async fn for_work_on(
        &self,
        client: &Client,
        is_suitable: impl FnOnce(&[ServerInfo]) -> bool,
    ) -> Client {
        match client.servers().await {
            Ok(servers) if !is_suitable(&servers) => {
                client.with_deadline(self.timeout.unwrap_or(FOR_A_QUESTION).min(LONGEST))
            }
            _ => client.clone(),
        }
    }

    /// How long work may take.
    pub fn patience(&self) -> Duration {
        self.timeout.unwrap_or(FOR_WORK).min(LONGEST)
    }
}
