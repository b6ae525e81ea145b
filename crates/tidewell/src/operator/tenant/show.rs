//! A tenant's state for people: the answer of `tidewell tenant show`, and of every change.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::TenantState;

use super::{limits, retention};
use crate::operator::connect::Connect;
use crate::output::{fields, size, utc_time};

/// How long an owner has to show that it has not been replaced.
const CHECK_LIMIT: Duration = Duration::from_secs(5);

/// Prints a state. The end of WAL that is not durable is left out if a replaced owner may have taken it.
pub async fn print(state: &TenantState, connect: &Connect) -> Result<()> {
    let is_confirmed = state.ingested_lsn == state.durable_lsn || {
        let options = connect.options()?;
        let options = ClientOptions { deadline: options.deadline.min(CHECK_LIMIT), ..options };
        let tenant = Client::new(connect.url(), options)?.tenant(&state.tenant);
        let checked = tenant.state().await;
        checked.is_ok_and(|it| {
            (it.incarnation, it.generation) == (state.incarnation, state.generation)
        })
    };
    let text = describe(state, is_confirmed);
    if is_confirmed {
        return connect.format.print(state, text);
    }
    let mut answer = serde_json::to_value(state)?;
    (answer["ingested_lsn"], answer["digest"]) = (Value::Null, Value::Null);
    connect.format.print(&answer, text)
}

fn describe(state: &TenantState, is_confirmed: bool) -> String {
    let ingested = match is_confirmed {
        true => format!("{} (digest {})", state.ingested_lsn, state.digest),
        false => "unknown, since the server could not confirm that it is still the owner".into(),
    };
    let mut own = fields([
        ("tenant", format!("{} (incarnation {})", state.tenant, state.incarnation)),
        ("id", state.tenant_id.map_or("none".into(), |id| id.to_string())),
        ("server", format!("{} (generation {})", state.server, state.generation)),
        ("ingested", ingested),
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
