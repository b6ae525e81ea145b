//! How a process takes the index: to attach the tenant (rule 1), or to delete it (rule 9).
//!
//! It mirrors `attach.rs` and `tombstone.rs` of `tidewell-index`.

use crate::bucket::{Index, Root, Who};
use crate::flaw::{Flaw, Rules};

/// What the controller has told one process to do. It may act on that at any time, however late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Make the tenant, or adopt it if it lives.
    Create {
        /// The new owner's generation, from 1 to 5.
        generation: u8,
    },
    /// Take one incarnation over.
    Attach {
        /// The new owner's generation, from 1 to 5.
        generation: u8,
        /// The generation that created the tenant.
        incarnation: u8,
    },
    /// Delete one incarnation, if its index has the generation just before the tombstone's.
    Delete {
        /// The tombstone's generation.
        generation: u8,
        /// The generation that created the tenant.
        incarnation: u8,
    },
}

/// What a process makes of the index that it has read.
pub(crate) enum Verdict {
    Won,
    Refused,
    Propose(Index),
}

impl Order {
    pub(crate) fn judge(self, who: Who, found: Index, rules: Rules) -> Verdict {
        let nonce = if rules.has(Flaw::HasNoNonce) { 0 } else { who };
        match self {
            Order::Create { generation } => attach(generation, None, nonce, found, rules),
            Order::Attach { generation, incarnation } => {
                attach(generation, Some(incarnation), nonce, found, rules)
            }
            Order::Delete { generation, incarnation } => {
                bury(generation, incarnation, found, rules)
            }
        }
    }
}

fn attach(generation: u8, wanted: Option<u8>, nonce: Who, found: Index, rules: Rules) -> Verdict {
    let is_superseded = found.generation() > generation
        || found.generation() == generation && !rules.has(Flaw::AcceptsAnEqualGeneration);
    let is_another = |root: Root| {
        wanted.is_some_and(|wanted| wanted != root.incarnation)
            && !rules.has(Flaw::AttachesAnotherIncarnation)
    };
    let root = match found.live() {
        Some(root) if (root.generation, root.nonce) == (generation, nonce) => return Verdict::Won,
        _ if is_superseded => return Verdict::Refused,
        Some(root) if !is_another(root) => Root { sequence: root.sequence + 1, ..root },
        None if wanted.is_none() => Root { incarnation: generation, ..Root::default() },
        _ => return Verdict::Refused,
    };
    Verdict::Propose(Index::Live(Root { generation, nonce, ..root }))
}

fn bury(generation: u8, meant: u8, found: Index, rules: Rules) -> Verdict {
    let spares = |root: Root| root.incarnation > meant && !rules.has(Flaw::BuriesALaterIncarnation);
    match found {
        Index::Tombstone { .. } => Verdict::Won,
        Index::Missing => Verdict::Refused,
        Index::Live(root) if spares(root) || root.generation + 1 != generation => Verdict::Refused,
        Index::Live(_) if rules.has(Flaw::RemovesTheIndex) => Verdict::Propose(Index::Missing),
        _ => Verdict::Propose(Index::Tombstone { generation }),
    }
}
