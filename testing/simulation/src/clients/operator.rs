//! Operators, who create, delete, move and meddle with tenants while they are in use.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewell_client::Client;
use tidewell_protocol::http::{CreateTenant, Migrate, TenantState};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Lsn, Mark, ServerId, TenantName, TenantSettings};

use super::{Job, User, rest};
use crate::dice::{chance, number, one_of, scale};
use crate::model::{self, Id};
use crate::plan::{Build, Plan, TenantPlan, draw_retention};
use crate::tally::{count, demand, trace};
use crate::world;

const HASTE: Duration = Duration::from_secs(1);

/// The tenant exists when this returns.
pub async fn create_and_delete(User { client, .. }: User, plan: Arc<TenantPlan>) {
    let (name, mut settings) = (&plan.name, plan.settings);
    loop {
        create_tenant(&client, name, settings).await;
        if !plan.is_mortal {
            return;
        }
        let is_wanted = || model::name(name, |it| it.requests.is_deletion_wanted);
        if !pause(number(0..6000) + scale(8000), is_wanted).await {
            return;
        }
        delete(&client, name, plan.is_deleted_by_force).await;
        // Now and then the name stays free for long enough to meet a restoration.
        pause(scale(if chance(0.3) { 16_000 } else { 2000 }), || false).await;
        settings.retention = draw_retention();
    }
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
        // Another operator has changed the settings, or a delayed request has made the tenant.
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

async fn delete(client: &Client, name: &TenantName, force: bool) {
    trace!("{name} is to be deleted");
    let meant = model::name(name, |it| it.begin_deleting());
    let mut is_hasty = model::name(name, |it| mem::take(&mut it.requests.is_deletion_wanted));
    loop {
        let (hasty, before) = (client.with_deadline(HASTE), model::name(name, |it| it.living()));
        let client = if is_hasty { &hasty } else { client };
        let deleted = match force {
            true => client.force_delete_tenant(name).await,
            false => client.delete_tenant(name).await,
        };
        let Err(error) = deleted else { break };
        trace!("deleting {name}: {error}");
        if error.code == ErrorCode::NoSuchTenant {
            break;
        }
        let is_replaced = model::name(name, |it| it.living()) != before;
        demand!(
            error.code.is_retryable() || error.code == ErrorCode::Conflict && is_replaced,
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

/// Asks which position was durable at a recent time.
pub async fn look_back(Job { tenant, id, .. }: Job) {
    while rest(3000).await {
        let seconds = crate::world::wall_seconds(0) - scale(32);
        match tenant.lsn_at(seconds).await {
            Ok(found) => model::tenant(&id, |it| it.found_at(&id, seconds, found)),
            Err(error) if error.code == ErrorCode::BelowHorizon || id.refused(&error) => {}
            Err(_) => return,
        }
    }
}

pub async fn tend(Job { plan, tenant, id, .. }: Job) {
    while rest(1000).await && rest(8000).await {
        let (what, answer) = match number(0..9) {
            0 | 1 => ("flushes", tenant.flush().await),
            2 | 3 => ("compactions", tenant.compact().await),
            4 | 5 => ("evictions", tenant.evict().await),
            6 => ("sweeps", tenant.sweep().await),
            7 if plan.build == Build::Small => {
                let retention = model::tenant(&id, |it| it.retention());
                let settings = TenantSettings { layer_bytes: Some(scale(1 << 18)), retention };
                ("changes of settings", tenant.set_settings(settings).await)
            }
            _ => {
                let lsn = Lsn(number(..=model::tenant(&id, |it| it.reach(0).1.0)));
                model::tenant(&id, |tenant| tenant.asking_for_horizon(lsn));
                match tenant.raise_horizon(lsn).await {
                    // That log may have been lost meanwhile.
                    Err(error) if error.code == ErrorCode::Invalid => continue,
                    Ok(state) if state.horizon_lsn < lsn => crate::tally::fail(
                        "Horizon",
                        format!("it was raised to {lsn}, but {state:?}"),
                    ),
                    answer => ("raises of the horizon", answer),
                }
            }
        };
        match answer {
            Ok(state) => {
                count(&format!("done: {what} on request"));
                judge_state(&id, &state);
            }
            Err(error) if id.refused(&error) => {}
            Err(_) => return,
        }
    }
}

pub fn judge_state(id: &Id, state: &TenantState) {
    demand!(state.incarnation == id.1, "Names", "{id} was answered for by {state:?}");
    id.reported(Marks {
        generation: state.generation,
        ingested: Mark { lsn: state.ingested_lsn, digest: state.digest },
        durable: Mark { lsn: state.durable_lsn, digest: state.durable_digest },
        horizon: state.horizon_lsn,
    });
}

/// These may be refused for many reasons, such as that the server is draining.
pub async fn move_tenants(User { client, .. }: User, plan: Plan) {
    let pace = one_of(&[1000, 8000, 16_000]);
    while rest(2000).await && rest(pace).await {
        let server = ServerId(number(0..plan.servers.into()) as u32);
        let (what, outcome) = match number(0..10) {
            0 => ("drains", client.drain(server).await.map(drop)),
            1..3 => ("fills", client.fill(server).await.map(drop)),
            _ => {
                let (name, force) = (one_of(&plan.tenants).name, chance(0.5));
                let moved = move_tenant(&client, &name, Migrate { server, force }).await;
                (if force { "moves by force" } else { "moves" }, moved)
            }
        };
        match outcome {
            Ok(()) => count(&format!("done: {what}")),
            Err(error) => demand!(error.code != ErrorCode::Corrupt, "RetryableRefusals", "{error}"),
        }
    }
}

pub async fn move_tenant(client: &Client, name: &TenantName, to: Migrate) -> Result<(), Error> {
    trace!("{name} is to move to server {}; by force: {}", to.server, to.force);
    let confirmed = || model::name(name, |it| it.confirmed());
    let before = confirmed();
    let moved = client.migrate(name, &to).await.map(drop);
    let is_denied = moved.as_ref().is_err_and(|error| error.code == ErrorCode::NoSuchTenant);
    let has_lived = before.is_some() && before == confirmed();
    demand!(!(is_denied && has_lived), "RetryableRefusals", "moving {name}: {moved:?}");
    moved
}
