//! Remembers the latest changes of server, for people to see. It decides nothing, and ends with the term.
//!
//! Whoever begins a move gives its reason. The move enters the history only once the tenant counts against
//! another server, so one that is given up leaves no trace.

use std::collections::VecDeque;

use tidewell_protocol::http::{Health, MoveInfo, MoveReason, Moves, MovesQuery};
use tidewell_types::{ServerId, TenantName};

use super::Placement;

/// Enough for the failovers of several full servers, in about 1 MB.
const MOST_MOVES: usize = 20_000;

pub(super) struct History {
    since_unix_ms: u64,
    moves: VecDeque<MoveInfo>,
}

impl History {
    pub(super) fn new(since_unix_ms: u64) -> History {
        History { since_unix_ms, moves: VecDeque::new() }
    }

    pub(super) fn add(&mut self, made: MoveInfo) {
        if self.moves.len() == MOST_MOVES {
            self.moves.pop_front().inspect(|oldest| self.since_unix_ms = oldest.unix_ms);
        }
        self.moves.push_back(made);
    }
}

impl Placement {
    /// Gives the reason for the tenant's next change of server.
    pub(super) fn explain_move(&mut self, name: &TenantName, reason: MoveReason) {
        let owned = self.tenants.get(name).and_then(|it| self.owned.get_mut(&it.server()));
        if let Some(placed) = owned.and_then(|owned| owned.get_mut(name)) {
            placed.move_reason = reason;
        }
    }

    pub(crate) fn moves(&self, MovesQuery { tenant, server, limit }: &MovesQuery) -> Moves {
        let involves = |it: &MoveInfo, server: ServerId| it.from == server || it.to == server;
        let moves = (self.history.moves.iter().rev())
            .filter(|it| tenant.as_ref().is_none_or(|name| *name == it.tenant))
            .filter(|it| server.is_none_or(|server| involves(it, server)))
            .take(limit.unwrap_or(MOST_MOVES));
        Moves { since_unix_ms: self.history.since_unix_ms, moves: moves.cloned().collect() }
    }
}

/// A server that has not failed loses tenants without a flush only when it is removed.
pub(super) fn failover_reason(failure: Option<&Health>) -> MoveReason {
    match failure {
        Some(Health::Silent) => MoveReason::FailoverSilent,
        Some(Health::Unreachable) => MoveReason::FailoverUnreachable,
        Some(Health::Storeless) => MoveReason::FailoverStoreless,
        Some(Health::Clientless) => MoveReason::FailoverClientless,
        Some(Health::Well) | None => MoveReason::Drain,
    }
}

#[cfg(test)]
mod tests {
    use tidewell_types::Generation;

    use super::*;

    #[test]
    fn a_full_history_forgets_its_oldest_move_and_says_since_when_it_is_whole() {
        let mut history = History::new(0);
        for unix_ms in 1..=MOST_MOVES as u64 + 5 {
            let (tenant, from, to) = ("a".parse().unwrap(), ServerId(0), ServerId(1));
            let (generation, reason) = (Generation(unix_ms), MoveReason::Drain);
            history.add(MoveInfo { unix_ms, tenant, from, to, generation, reason });
        }
        assert_eq!((history.moves.len(), history.since_unix_ms), (MOST_MOVES, 5));
    }
}
