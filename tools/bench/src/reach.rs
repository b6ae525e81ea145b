//! How a run's clients reach its cluster.

use std::time::Duration;

use tidewell_auth::{Claims, Credentials, Scope, Signer};
use tidewell_client::{Client, ClientOptions};
use tidewell_local::{Cluster, LaunchError};
use tidewell_net::Network;

use crate::Error;
use crate::plan::Plan;

const TOKEN_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// Where a cluster is, and what lets a client in.
#[derive(Clone, Debug)]
pub struct Reach {
    /// Where its controllers are, as a client takes it.
    pub url: String,
    /// With TLS, if it has that.
    pub network: Network,
    /// With a token for administration, if it has keys.
    pub credentials: Credentials,
}

impl Reach {
    pub(crate) fn of(cluster: &Cluster) -> Reach {
        Reach { url: cluster.url(), network: cluster.network(), credentials: cluster.credentials() }
    }

    /// If the cluster has keys, this has a token of its own for each tenant, as computes would.
    pub(crate) fn for_reading(cluster: &Cluster, plan: &Plan) -> Result<Reach, Error> {
        let reach = Reach { credentials: Credentials::default(), ..Reach::of(cluster) };
        if let Some(keys) = cluster.keys() {
            let signer = Signer::read(&keys.keyring.signing_key()).map_err(LaunchError::Keys)?;
            for tenant in &plan.tenants {
                let claims = Claims::lasting(Scope::Read(tenant.name.clone()), TOKEN_LIFETIME);
                reach.credentials.add(signer.sign(&claims).map_err(LaunchError::Keys)?)?;
            }
        }
        Ok(reach)
    }

    pub(crate) fn client(&self, options: ClientOptions) -> Result<Client, Error> {
        let Reach { url, network, credentials } = self.clone();
        Ok(Client::new(&url, ClientOptions { network, credentials, ..options })?)
    }
}
