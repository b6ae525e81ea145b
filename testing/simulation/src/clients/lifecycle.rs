//! The operator who creates, branches, restores, deletes, purges and undeletes the tenants of one name.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewell_client::Client;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{ErrorCode, TenantName, TenantSettings};

use super::branches;
use super::user::{User, rest};
use crate::dice::{chance, number, scale};
use crate::model;
use crate::plan::{TenantPlan, draw_retention};
use crate::tally::{count, demand, trace};
use crate::world;

const HASTE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    WithGrace,
    Forced,
    Purge,
}

/// The tenant exists when this returns.
pub async fn create_and_delete(
    User { client, .. }: User,
    plan: Arc<TenantPlan>,
    grace_seconds: u64,
) {
    let name = &plan.name;
    let mut settings = plan.settings;
    branch_or_create(&client, &plan, settings).await;
    let is_wanted = || model::name(name, |it| it.requests.is_deletion_wanted);
    while plan.is_mortal && pause(number(0..6000) + scale(8000), is_wanted).await {
        if !plan.relatives.is_empty() && !is_wanted() && chance(0.5) {
            branches::restore(&client, name, grace_seconds).await;
            continue;
        }
        let deletion = match plan.is_deleted_by_force {
            true => Deletion::Forced,
            false if chance(0.3) => Deletion::Purge,
            false => Deletion::WithGrace,
        };
        delete_tenant(&client, name, deletion, grace_seconds).await;
        // Now and then the name stays free for long enough to meet a restoration.
        pause(scale(if chance(0.3) { 16_000 } else { 2000 }), || false).await;
        if !(chance(0.4) && undelete_tenant(&client, name).await) {
            settings.retention = draw_retention();
            branch_or_create(&client, &plan, settings).await;
        }
    }
}

async fn branch_or_create(client: &Client, plan: &TenantPlan, settings: TenantSettings) {
    for _ in &plan.relatives {
        if pause(scale(4000), || false).await
            && branches::branch(client, &plan.name, &plan.relatives).await
        {
            return;
        }
    }
    create_tenant(client, &plan.name, settings).await;
}

/// Waits for that long or until `is_over`, and says whether the load goes on.
async fn pause(duration: u64, is_over: impl Fn() -> bool) -> bool {
    let end = world::now() + duration;
    while rest(200).await {
        if world::now() >= end || is_over() {
            return true;
        }
    }
    false
}

pub async fn create_tenant(client: &Client, name: &TenantName, mut settings: TenantSettings) {
    loop {
        let lowest = model::name(name, |it| it.lowest_alive());
        model::name(name, |it| it.requests.sending_creation(settings));
        let request = CreateTenant { server: None, settings };
        let Err(error) = client.create_tenant(name, &request).await else { break };
        trace!("creating {name}: {error}");
        // Another operator has changed the settings, or an undelete or a branch has made the tenant.
        if error.code == ErrorCode::Conflict
            && model::name(name, |it| it.has_differed(lowest, settings))
        {
            count("reached: a creation met other settings");
            settings = model::name(name, |it| it.settings()).unwrap_or(settings);
        } else {
            demand!(error.code.is_retryable(), "RetryableRefusals", "creating {name}: {error}");
        }
        rest(1000).await;
    }
    trace!("{name} has been created");
    model::name(name, |it| it.created(name, settings));
}

pub async fn delete_tenant(client: &Client, name: &TenantName, how: Deletion, grace_seconds: u64) {
    trace!("{name} is to be deleted: {how:?}");
    let grace_seconds = (how != Deletion::Purge).then_some(grace_seconds);
    let meant = model::name(name, |it| it.begin_deleting(grace_seconds));
    let version = model::name(name, |it| it.version());
    let mut is_hasty = model::name(name, |it| mem::take(&mut it.requests.is_deletion_wanted));
    loop {
        let hasty = client.with_deadline(HASTE);
        let client = if is_hasty { &hasty } else { client };
        let deleted = match how {
            Deletion::WithGrace => client.delete_tenant(name).await.map(drop),
            Deletion::Forced => client.force_delete_tenant(name).await.map(drop),
            Deletion::Purge => client.purge_tenant(name).await.map(drop),
        };
        let Err(error) = deleted else { break };
        trace!("deleting {name}: {error}");
        if error.code == ErrorCode::NoSuchTenant {
            break;
        }
        // A repeated request joins the first, so a change of settings since then can refuse it.
        let has_changed = model::name(name, |it| it.version()) != version;
        demand!(
            error.code.is_retryable() || error.code == ErrorCode::Conflict && has_changed,
            "RetryableRefusals",
            "deleting {name}: {error}"
        );
        // While the operator has given up, nothing but an order that is under way may delete.
        if mem::take(&mut is_hasty) || chance(0.3) {
            pause(number(10_000..30_000), || false).await;
        }
    }
    trace!("{name} has been deleted");
    model::name(name, |it| it.deleted(name, meant));
}

/// Returns whether a deleted tenant has been brought back.
async fn undelete_tenant(client: &Client, name: &TenantName) -> bool {
    while let Err(error) = client.undelete_tenant(name).await {
        trace!("undeleting {name}: {error}");
        // An earlier try of this undelete may have given the name a tenant.
        let is_justified = model::name(name, |it| match error.code {
            ErrorCode::Conflict => it.living().is_some(),
            ErrorCode::NoSuchTenant => !it.must_be_undeletable(),
            code => code.is_retryable(),
        });
        demand!(is_justified, "RetryableRefusals", "undeleting {name}: {error}");
        if !error.code.is_retryable() {
            count("reached: an undelete was refused");
            return false;
        }
        rest(1000).await;
    }
    trace!("{name} has been undeleted");
    model::name(name, |it| it.undeleted(name));
    true
}
