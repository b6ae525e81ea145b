//! A tenant's state for people: the answer of `tidewell tenant show`, and of every change.

use tidewell_protocol::http::TenantState;

use super::{limits, retention};
use crate::output::{fields, size, utc_time};

pub fn describe(state: &TenantState) -> String {
    let mut own = fields([
        ("tenant", format!("{} (incarnation {})", state.tenant, state.incarnation)),
        ("id", state.tenant_id.map_or("none".into(), |id| id.to_string())),
        ("server", format!("{} (generation {})", state.server, state.generation)),
        ("ingested", format!("{} (digest {})", state.ingested_lsn, state.digest)),
        ("durable", format!("{} ({} behind)", state.durable_lsn, size(state.undurable_bytes))),
        ("throttled", state.throttled_by.map_or("no".into(), |cause| format!("yes: {cause}"))),
        ("horizon", state.horizon_lsn.to_string()),
        ("retention", retention::describe(state.settings.retention)),
        ("limits", limits::describe(state.settings.limits)),
        ("layers", format!("{} ({})", state.layers, size(state.layer_bytes))),
    ]);
    if let Some(source) = &state.source {
        own += &format!("\nbranched from {} at {}", source.tenant, source.lsn);
    }
    if let Some(unix_ms) = state.settings.expires_unix_ms {
        own += &format!("\nexpires at {}", utc_time(unix_ms.get()));
    }
    own
}
