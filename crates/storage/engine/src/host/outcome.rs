//! Puts what a server has found in the terms of its answers to the leader.

use tidewell_index::Header;
use tidewell_protocol::control::{Head, Outcome, RetiredIndex};
use tidewell_types::{Error, IndexState};

pub(super) fn refused(error: Error) -> Outcome {
    Outcome::Refused { code: error.code, message: error.message }
}

pub(super) fn head_of(header: &Header) -> Head {
    let is_live = header.state == IndexState::Live;
    let retired = header.kept_states().map(|retired| RetiredIndex {
        index: retired.number,
        incarnation: retired.incarnation,
        expires_unix_ms: retired.expires_seconds.saturating_mul(1000),
    });
    Head {
        receipt: header.receipt(),
        incarnation: is_live.then_some(header.incarnation),
        last_incarnation: header.incarnation,
        token_rule: header.token_rule(),
        version: header.version,
        is_released: header.is_released,
        durable_lsn: if is_live { header.durable().lsn } else { Default::default() },
        retired: retired.collect(),
        has_borrowers: header.may_have_borrowers(),
    }
}
