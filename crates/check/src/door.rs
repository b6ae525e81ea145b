//! How a cluster is reached.

use std::time::Duration;

use tidewell_access::{Claims, Keyring, Scope};
use tidewell_client::{Client, ClientOptions, Credentials, Token};
use tidewell_net::Network;
use tidewell_types::{Error, TenantName};

/// Longer than any run.
const TOKEN_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);

/// All that the check needs to know of a cluster.
#[derive(Clone, Debug, Default)]
pub struct Door {
    /// The controllers' URLs, with commas between them.
    pub url: String,
    /// With the authority that is trusted, if there is TLS.
    pub network: Network,
    /// An administrator's, if tokens are demanded.
    pub credentials: Credentials,
    /// If the check may make tokens, bare connections get the narrowest, and intruders try others.
    pub keyring: Option<Keyring>,
}

impl Door {
    pub(crate) fn client(&self, seed: u64) -> Result<Client, Error> {
        let (network, credentials) = (self.network.clone(), self.credentials.clone());
        Client::new(&self.url, ClientOptions { seed, network, credentials, ..Default::default() })
    }

    /// A token with which to read and write a tenant, if one is needed.
    pub(crate) fn token_for(&self, tenant: &TenantName) -> Option<Token> {
        let Some(keyring) = &self.keyring else { return self.credentials.token(Some(tenant)) };
        keyring.issue(&Claims::lasting(Scope::Write(tenant.clone()), TOKEN_LIFE)).ok()
    }
}
