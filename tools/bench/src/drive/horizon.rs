//! Keeps the horizon of tenants with `retain_mb` that far behind their tip.

use std::sync::Arc;

use tidewell_types::{Error, Lsn};

use super::stage::Stage;
use crate::workload::MB;

/// Below the first entry, so that it gives up nothing, and yet position 0 is expired from the start.
const LOWEST: u64 = 1;

/// Moves a tenant's horizon to where it belongs at `at_s`, if that is higher than it is.
pub(super) async fn advance(stage: &Stage, tenant: usize, at_s: f64) -> Result<(), Error> {
    let (plan, known) = (&stage.run.plan, &stage.run.known[tenant]);
    let retained = (plan.data_of(tenant).retain_mb * MB) as u64;
    let wanted = plan.tip(tenant, at_s).0.saturating_sub(retained);
    // A server refuses a horizon above what it holds.
    let horizon = wanted.min(known.log.acknowledged.get()).max(LOWEST);
    if retained == 0 || horizon <= known.horizon_confirmed.get() {
        return Ok(());
    }
    known.horizon_asked.raise(horizon);
    known.note_state(&stage.handles[tenant].raise_horizon(Lsn(horizon)).await?);
    known.horizon_confirmed.raise(horizon);
    Ok(())
}

/// Advances a tenant's horizon each second. The tenants take their turns evenly over the second.
pub(super) async fn follow_tip(stage: Arc<Stage>, tenant: usize) {
    let run = &stage.run;
    let turn_s =
        run.plan.tenants[tenant].member as f64 / f64::from(run.plan.data_of(tenant).tenants);
    let mut at_s = turn_s;
    while run.reach(at_s).await {
        if let Err(error) = advance(&stage, tenant, run.elapsed_s()).await {
            run.progress.note("a horizon did not move", error);
        }
        at_s = (at_s + 1.0).max((run.elapsed_s() - turn_s).floor() + turn_s);
    }
}
