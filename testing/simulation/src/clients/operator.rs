//! Operators, who move and meddle with tenants while they are in use.

use tidewell_client::Client;
use tidewell_protocol::http::{Migrate, TenantState};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Lsn, Mark, ServerId, TenantName, TenantSettings};

use super::user::{Job, User, rest};
use crate::dice::{chance, number, one_of, scale};
use crate::model::{self, Id, clocks};
use crate::plan::{Build, Dating, Plan};
use crate::tally::{count, demand, trace};
use crate::world;

/// Asks which entry was the last at a recent time.
pub async fn look_back(Job { plan, tenant, id, .. }: Job) {
    let may_be_out_of_order = || match plan.dating {
        Dating::Server => clocks::has_server_clock_stepped(),
        Dating::Writer => false,
        Dating::ErraticWriter => true,
    };
    while rest(3000).await {
        let unix_ms = world::unix_ms() - scale(32_000);
        let saved = model::tenant(&id, |it| it.reported_durable());
        match tenant.lsn_at_ms(unix_ms).await {
            Ok(found) => model::tenant(&id, |it| it.found_at(&id, unix_ms, saved, found)),
            Err(error) if error.code == ErrorCode::Conflict && may_be_out_of_order() => {
                count("reached: lsn-at refused entries that were out of order");
            }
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
                let settings = TenantSettings {
                    layer_bytes: Some(scale(1 << 18)),
                    retention,
                    ..Default::default()
                };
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
                let force = force && !model::planned::is_all_planned();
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
