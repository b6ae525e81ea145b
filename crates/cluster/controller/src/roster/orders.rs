//! Keeps drains, fills and removals right although the records may be old or lost.
//!
//! Each order has a time. The server is told the latest with every renewal, and repeats it when it
//! registers. So the order is forgotten only if the server restarts while no leader has it on record.

use tidewell_protocol::control::DutyOrder;
use tidewell_protocol::http::Duty;
use tidewell_types::ServerId;

use super::Roster;

impl Roster {
    /// Notes that the server's present duty has just been ordered.
    pub(crate) fn date_order(&mut self, id: ServerId, unix_ms: u64) {
        if let Some(server) = self.servers.get_mut(&id) {
            let earliest = server.record.ordered_unix_ms.map_or(0, |last| last.saturating_add(1));
            server.record.ordered_unix_ms = Some(unix_ms.max(earliest));
            self.unsaved.insert(id);
        }
    }

    pub(crate) fn order(&self, id: ServerId) -> Option<DutyOrder> {
        let record = self.record(id)?;
        Some(DutyOrder {
            unix_ms: record.ordered_unix_ms?,
            is_drained: matches!(record.duty, Duty::Draining | Duty::Removed),
            is_removed: record.duty == Duty::Removed || record.is_leaving,
        })
    }

    /// Takes the order that a server remembers, if it is later than the one on record.
    pub(crate) fn adopt_order(&mut self, id: ServerId, order: DutyOrder) {
        if self.order(id).is_none_or(|known| known.unix_ms < order.unix_ms) {
            self.set_duty(id, if order.is_drained { Duty::Draining } else { Duty::Serving });
            self.set_leaving(id, order.is_removed);
            self.date_order(id, order.unix_ms);
        }
    }

    /// Ends one drain if there are several and they leave no server open.
    ///
    /// The last open server cannot be drained, so only old records or a later removal bring that
    /// about. A drain that has not finished is ended for preference, and otherwise the oldest.
    pub(crate) fn resolve_conflicting_drains(&mut self, unix_ms: u64) {
        if self.open_servers().next().is_some() {
            return;
        }
        let ordered = |id: &ServerId| self.servers[id].record.ordered_unix_ms;
        let (drained, removed): (Vec<_>, Vec<_>) = self
            .servers
            .keys()
            .partition(|&&id| self.duty(id).is_some() && !self.servers[&id].record.is_leaving);
        if drained.len() > 1
            && removed.iter().map(ordered).max() < drained.iter().map(ordered).max()
            && let Some(id) =
                drained.into_iter().min_by_key(|id| (self.burden(*id).tenants == 0, ordered(id)))
        {
            tracing::warn!(server = %id, "old records have left every server drained, so this drain ends");
            self.set_duty(id, Duty::Serving);
            self.date_order(id, unix_ms);
        }
    }
}
