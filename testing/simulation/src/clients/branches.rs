//! The operator's branches and restores.

use tidewell_client::Client;
use tidewell_protocol::http::Point;
use tidewell_types::{Error, ErrorCode, Lsn, TenantName};

use super::user::rest;
use crate::dice::{chance, number, one_of, scale};
use crate::model::{self, Id};
use crate::tally::{count, demand, trace};

/// Returns whether `name` is now a branch of one of the other `names`.
pub async fn branch(client: &Client, name: &TenantName, names: &[TenantName]) -> bool {
    let parent = one_of(names);
    let confirmed = || model::name(&parent, |it| it.confirmed());
    let Some(incarnation) = confirmed().filter(|_| parent != *name) else { return false };
    let id = Id(parent.clone(), incarnation);
    let lsn = chance(0.7).then(|| any_position(&id));
    let least = lsn.unwrap_or_else(|| model::tenant(&id, |it| it.reported_durable()));
    model::name(name, |it| it.requests.branches_sent.push((parent.clone(), lsn)));
    let point = lsn.map_or(Point::Newest, Point::Lsn);
    loop {
        trace!("{name} is to be branched from {id} at {point:?}");
        match client.branch_tenant(&parent, name, point, None).await {
            Ok(_) => break,
            Err(error) if error.code.is_retryable() => _ = rest(1000).await,
            Err(error) => {
                let is_taken = model::name(name, |it| it.living().is_some());
                let is_justified = confirmed() != Some(incarnation)
                    || error.code == ErrorCode::Conflict && is_taken
                    || is_out_of_range(&id, least, &error);
                demand!(is_justified, "RetryableRefusals", "branching {name}: {error}");
                count("reached: a branch was refused");
                return false;
            }
        }
    }
    let source = model::name(name, |it| it.branched(name));
    let is_meant = source.0.0 == parent
        && lsn.map_or(source.0 != id || source.1 >= least, |lsn| source.1 == lsn);
    demand!(is_meant, "Names", "{name} is a branch of {source:?}, not of {id} at {point:?}");
    true
}

/// Takes the name's tenant back to some position, or undoes the last such restore.
pub async fn restore(client: &Client, name: &TenantName, grace_seconds: u64) {
    let Some(incarnation) = model::name(name, |it| it.confirmed()) else { return };
    let id = Id(name.clone(), incarnation);
    let lsn = chance(0.6).then(|| any_position(&id));
    let version = model::name(name, |it| it.begin_restoring(lsn, grace_seconds));
    trace!("{id} is to be restored to {lsn:?}");
    let outcome = match lsn {
        Some(lsn) => client.restore_tenant_to(name, Point::Lsn(lsn)).await,
        None => client.undo_restore(name).await,
    };
    match outcome {
        Ok(state) => demand!(state.incarnation > incarnation, "Names", "{id} was not restored"),
        Err(error) => {
            let is_justified = error.code.is_retryable()
                || error.code == ErrorCode::Conflict
                    && model::name(name, |it| {
                        it.version() != version || lsn.is_none() && !it.must_be_undoable()
                    })
                || lsn.is_some_and(|lsn| is_out_of_range(&id, lsn, &error))
                || model::name(name, |it| it.living()) != Some(incarnation);
            demand!(is_justified, "RetryableRefusals", "restoring {id}: {error}");
        }
    }
}

/// Mostly inside a layer, and now and then in log that has yet to be saved.
fn any_position(id: &Id) -> Lsn {
    let (horizon, tip) = model::tenant(id, |it| (it.horizon().0, it.reach(0).1.0));
    Lsn(match chance(0.5) {
        true => tip.saturating_sub(scale(200) - 1),
        false => number(horizon.min(tip)..=tip),
    })
}

fn is_out_of_range(id: &Id, lsn: Lsn, error: &Error) -> bool {
    model::tenant(id, |tenant| match error.code {
        ErrorCode::BelowHorizon => lsn < tenant.horizon(),
        // Log that was not durable may have been lost.
        ErrorCode::Invalid => tenant.has_had_less_than(lsn),
        _ => false,
    })
}
