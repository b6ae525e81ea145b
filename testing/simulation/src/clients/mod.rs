//! The load: writers, readers and operators, who use the real client and tell the model everything.

mod author;
mod branches;
mod computes;
mod lifecycle;
mod observer;
mod operator;
mod readers;
mod routes;
mod user;
mod writers;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;

pub use self::author::noise;
pub use self::lifecycle::{Deletion, create_tenant, delete_tenant};
pub use self::observer::{fetch_metrics, observe};
pub use self::operator::{judge_state, move_tenant};
pub use self::user::User;
use self::user::{IS_ENDING, Job, rest};
use crate::cluster::Cluster;
use crate::dice;
use crate::plan::{Build, TenantPlan};
use crate::world::Host;

thread_local! {
    static AT_WORK: Cell<usize> = const { Cell::new(0) };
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

async fn keep_working(user: User, plan: Arc<TenantPlan>, work: Work) {
    while rest(1000).await {
        if let Some((tenant, id)) = user.find(&plan.name).await {
            work(Job { user: user.clone(), plan: plan.clone(), tenant, id }).await;
        }
    }
}
