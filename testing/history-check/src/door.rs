//! How a cluster is reached.

use std::time::Duration;

use tidewell_auth::{Claims, Keyring, Scope};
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
    /// A client with an odd seed asks for packed pages, and one with an even seed does not.
    pub(crate) fn client(&self, seed: u64) -> Result<Client, Error> {
        let (network, credentials) = (self.network.clone(), self.credentials.clone());
        let packed_pages = seed % 2 == 1;
        let options =
            ClientOptions { seed, packed_pages, network, credentials, ..Default::default() };
        Client::new(&self.url, options)
    }

    /// A token with which to read and write a tenant, if one is needed.
    pub(crate) fn token_for(&self, tenant: &TenantName) -> Option<Token> {
        let Some(keyring) = &self.keyring else { return self.credentials.token(Some(tenant)) };
        keyring.issue(&Claims::lasting(Scope::Write(tenant.clone()), TOKEN_LIFE)).ok()
    }
}
