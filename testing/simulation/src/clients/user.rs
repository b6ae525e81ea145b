//! What every kind of client is given to work with.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_net::Network;
use tidewell_types::{ErrorCode, TenantName};
use tokio::time::sleep;

use crate::cluster::controller_urls;
use crate::dice;
use crate::model::{self, Id};
use crate::network::network_of;
use crate::plan::{Plan, TenantPlan};
use crate::tally::demand;
use crate::world::Life;

thread_local! {
    pub(super) static IS_ENDING: Cell<bool> = const { Cell::new(false) };
}

/// One user's way to the cluster. Users share no routes, even on one machine.
#[derive(Clone)]
pub struct User {
    pub client: Client,
    pub network: Network,
    pub(super) controllers: Vec<String>,
    /// Whether it asks for packed pages, as half of all users do.
    pub(super) packed_pages: bool,
}

/// A user who has found one incarnation of a tenant.
#[derive(Clone)]
pub(super) struct Job {
    pub(super) user: User,
    pub(super) plan: Arc<TenantPlan>,
    pub(super) tenant: Tenant,
    pub(super) id: Id,
}

impl User {
    pub fn new(life: &Life, plan: &Plan, deadline: Duration) -> User {
        let (network, mut controllers) = (network_of(life), controller_urls(plan));
        controllers.rotate_left(dice::index(0..plan.controllers.into()));
        let seed = dice::number(..);
        let packed_pages = seed % 2 == 1;
        let options =
            ClientOptions { seed, packed_pages, network: network.clone(), ..Default::default() };
        let client = Client::new(&controllers.join(","), options).expect("the URLs are valid");
        User { client: client.with_deadline(deadline), network, controllers, packed_pages }
    }

    pub async fn find(&self, name: &TenantName) -> Option<(Tenant, Id)> {
        let (tenant, confirmed) =
            (self.client.tenant(name), || model::name(name, |it| it.confirmed()));
        let before = confirmed();
        match tenant.route().await {
            Ok(route) if model::name(name, |name| name.has_had(route.incarnation)) => {
                let id = Id(name.clone(), route.incarnation);
                model::tenant(&id, |tenant| tenant.routes.push(route));
                Some((tenant, id))
            }
            Ok(_) => None,
            Err(error) => {
                let may_be_absent = before.is_none() || before != confirmed();
                let is_absent = error.code == ErrorCode::NoSuchTenant && may_be_absent;
                demand!(
                    is_absent || error.code.is_retryable(),
                    "RetryableRefusals",
                    "{name}: {error}"
                );
                None
            }
        }
    }
}

/// Pauses, and says whether the load goes on.
pub(super) async fn rest(longest: u64) -> bool {
    sleep(Duration::from_millis(dice::scale(longest))).await;
    !IS_ENDING.get()
}
