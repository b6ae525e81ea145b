//! The load: writers, readers and operators, who use the real client and tell the model everything.

mod author;
mod branches;
mod computes;
mod lifecycle;
mod observer;
mod operator;
mod readers;
mod routes;
mod writers;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_net::Network;
use tidewell_types::{ErrorCode, TenantName};
use tokio::time::sleep;

pub use self::author::noise;
pub use self::lifecycle::{Deletion, create_tenant, delete_tenant};
pub use self::observer::{fetch_metrics, observe};
pub use self::operator::{judge_state, move_tenant};
use crate::cluster::{Cluster, controller_urls};
use crate::dice;
use crate::model::{self, Id};
use crate::network::network_of;
use crate::plan::{Build, Plan, TenantPlan};
use crate::tally::demand;
use crate::world::{Host, Life};

thread_local! {
    static IS_ENDING: Cell<bool> = const { Cell::new(false) };
    static AT_WORK: Cell<usize> = const { Cell::new(0) };
}

/// One user's way to the cluster. Users share no routes, even on one machine.
#[derive(Clone)]
pub struct User {
    pub client: Client,
    pub network: Network,
    controllers: Vec<String>,
    /// Whether it asks for packed pages, as half of all users do.
    packed_pages: bool,
}

/// A user who has found one incarnation of a tenant.
#[derive(Clone)]
struct Job {
    user: User,
    plan: Arc<TenantPlan>,
    tenant: Tenant,
    id: Id,
}

/// Goes on until the load ends, or the tenant is gone.
type Work = fn(Job) -> BoxFuture<'static, ()>;

pub fn start(cluster: &mut Cluster) {
    let plan = cluster.plan.clone();
    let lives: Vec<_> =
        (0..plan.clients).map(|it| cluster.machines.start(Host::Client(it))).collect();
    let employ = |task: &dyn Fn(User) -> BoxFuture<'static, ()>| {
        let life = dice::one_of(&lives);
        let task = task(User::new(&life, &plan, Duration::from_millis(dice::number(1000..6000))));
        AT_WORK.set(AT_WORK.get() + 1);
        cluster.machines.spawn(life.host, async {
            task.await;
            AT_WORK.set(AT_WORK.get() - 1);
        });
    };
    for tenant in plan.tenants.iter().cloned().map(Arc::new) {
        employ(&|user| {
            Box::pin(lifecycle::create_and_delete(user, tenant.clone(), plan.grace_seconds))
        });
        employ(&|user| Box::pin(routes::ask(user, tenant.clone())));
        employ(&|user| Box::pin(routes::knock(user, tenant.clone())));
        let writers: &[Work] = match tenant.has_rivals {
            true => &[
                |job| Box::pin(writers::rival(job, false)),
                |job| Box::pin(writers::rival(job, true)),
                |job| Box::pin(computes::write_then_read(job)),
            ],
            false => &[|job| Box::pin(writers::library(job))],
        };
        let others: [Work; 4] = [
            |job| Box::pin(readers::through_the_controller(job)),
            |job| Box::pin(readers::at_any_old_address(job)),
            |job| Box::pin(operator::tend(job)),
            |job| Box::pin(operator::look_back(job)),
        ];
        let follower: Work = |job| Box::pin(readers::behind_the_writer(job));
        let follower = (tenant.build == Build::Growing).then_some(&follower);
        let replica: Work = |job| Box::pin(readers::for_changed_pages(job));
        let replica = tenant.has_drops.then_some(&replica);
        for &work in writers.iter().chain(&others).chain(follower).chain(replica) {
            employ(&|user| Box::pin(keep_working(user, tenant.clone(), work)));
        }
    }
    employ(&|user| Box::pin(observer::observe(user)));
    employ(&|user| Box::pin(operator::move_tenants(user, plan.clone())));
}

/// Has everybody finish what they are doing, and the library's writers save all their log.
pub fn end() {
    IS_ENDING.set(true);
}

pub fn have_ended() -> bool {
    AT_WORK.get() == 0
}

/// Pauses, and says whether the load goes on.
async fn rest(longest: u64) -> bool {
    sleep(Duration::from_millis(dice::scale(longest))).await;
    !IS_ENDING.get()
}

async fn keep_working(user: User, plan: Arc<TenantPlan>, work: Work) {
    while rest(1000).await {
        if let Some((tenant, id)) = user.find(&plan.name).await {
            work(Job { user: user.clone(), plan: plan.clone(), tenant, id }).await;
        }
    }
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
