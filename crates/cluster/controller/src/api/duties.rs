//! The paths that drain, fill and remove a server. Each needs a ticket, so that a late request
//! cannot undo a later one.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use tidewell_protocol::http::{DutyQuery, Removed, ServerInfo};
use tidewell_protocol::serving::Refusal;
use tidewell_types::{Error, ServerId};

use super::changes::url_naming;
use super::moved_to;
use super::state::{Answer, Api, Shared};
use crate::placement::Ticketed;

/// The server in the path of a request whose ticket has been redeemed.
pub(super) struct Admitted(ServerId);

impl FromRequestParts<Arc<Api>> for Admitted {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Response> {
        let refuse = |why: Error| Refusal::from(why).into_response();
        let server = Path::from_request_parts(parts, api).await;
        let Path(server) = server.map_err(Error::invalid).map_err(refuse)?;
        let Query(DutyQuery { ticket }) =
            Query::try_from_uri(&parts.uri).map_err(Error::invalid).map_err(refuse)?;
        let ledger = &api.lifecycle.ledger;
        let redeemed =
            ledger.without_waiting(|it| it.tickets.redeem(Ticketed::Duty(server), ticket));
        redeemed.map_err(refuse)?.map(|()| Admitted(server)).map_err(|needed| {
            moved_to(url_naming(&format!("ticket={needed}"), api, &parts.uri, &parts.headers))
        })
    }
}

pub(super) async fn drain(api: Shared, Admitted(server): Admitted) -> Answer<ServerInfo> {
    Ok(Json(api.lifecycle.drain(server).await?))
}

pub(super) async fn fill(api: Shared, Admitted(server): Admitted) -> Answer<ServerInfo> {
    Ok(Json(api.lifecycle.fill(server).await?))
}

pub(super) async fn remove(api: Shared, Admitted(server): Admitted) -> Answer<Removed> {
    api.lifecycle.remove(server).await?;
    Ok(Json(Removed { server, removed: true }))
}
