//! Operators, who create, delete, move and meddle with tenants while they are in use.

use std::sync::Arc;
use std::time::Duration;

use tidewell_client::Client;
use tidewell_protocol::http::{CreateTenant, Migrate, TenantState};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Lsn, Mark, ServerId, TenantName, TenantSettings};
use tokio::time::sleep;

use super::{Job, User, rest};
use crate::dice::{chance, number, one_of, scale};
use crate::model::{self, Id};
use crate::plan::{Build, Plan, TenantPlan};
use crate::tally::{count, demand, trace};

/// The tenant exists when this returns.
pub async fn create_and_delete(User { client, .. }: User, plan: Arc<TenantPlan>) {
    let (name, request) = (&plan.name, CreateTenant { server: None, settings: plan.settings });
    loop {
        while let Err(error) = client.create_tenant(name, &request).await {
            demand!(error.code.is_retryable(), "RetryableRefusals", "creating {name}: {error}");
            trace!("creating {name}: {error}");
            rest(1000).await;
        }
        trace!("{name} has been created");
        model::name(name, |it| it.created(name));
        if !plan.is_mortal {
            return;
        }
        sleep(Duration::from_millis(number(0..6000))).await;
        if !rest(8000).await {
            return;
        }
        trace!("{name} is to be deleted");
        let meant = model::name(name, |it| it.begin_deleting());
        while let Err(error) = client.delete_tenant(name).await {
            trace!("deleting {name}: {error}");
            if error.code == ErrorCode::NoSuchTenant {
                break;
            }
            demand!(
                error.code.is_retryable() || error.code == ErrorCode::Conflict,
                "RetryableRefusals",
                "deleting {name}: {error}"
            );
        }
        trace!("{name} has been deleted");
        model::name(name, |it| it.deleted(name, meant));
        rest(2000).await;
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
                let settings =
                    TenantSettings { layer_bytes: Some(scale(1 << 18)), ..plan.settings };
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
    model::name(name, |name| name.force_was_asked |= to.force);
    client.migrate(name, &to).await.map(drop)
}
