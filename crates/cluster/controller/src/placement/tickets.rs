//! Tickets keep a late request from undoing an answer that left no new version (rule 16).
//!
//! A request without the present ticket changes nothing, and is redirected to one that has it. So it
//! acts only if its sender is still waiting. No other term has given out the same tickets.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewell_types::{ServerId, TenantName};

use super::Placement;

/// Anybody can ask for any name, so subjects share slots. That costs a needless redirect at worst.
const SLOTS: usize = 4096;

/// What a ticket admits.
#[derive(Clone, Copy, Hash)]
pub(crate) enum Ticketed<'a> {
    /// A creation or a branch. A `no_such_tenant` for the name voids its ticket, as does any job.
    Creation(&'a TenantName),
    /// A migration, which uses its ticket up.
    Move(&'a TenantName),
    /// A drain, a fill or a removal, which uses its ticket up.
    Duty(ServerId),
}

pub(crate) struct Tickets(Box<[u64]>);

impl Ticketed<'_> {
    fn slot(self) -> usize {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() as usize % SLOTS
    }
}

impl Tickets {
    /// The tickets have at most 53 bits, so that every reader of JSON gets them exactly.
    pub(super) fn new(random: u64) -> Tickets {
        Tickets(vec![random >> 12; SLOTS].into())
    }

    pub(crate) fn present(&self, subject: Ticketed<'_>) -> u64 {
        self.0[subject.slot()]
    }

    pub(crate) fn void(&mut self, subject: Ticketed<'_>) {
        self.0[subject.slot()] += 1;
    }

    /// Uses up the ticket that is `shown`. The error is the ticket that is needed instead.
    pub(crate) fn redeem(&mut self, subject: Ticketed<'_>, shown: Option<u64>) -> Result<(), u64> {
        let present = self.present(subject);
        if shown != Some(present) {
            return Err(present);
        }
        self.void(subject);
        Ok(())
    }
}

impl Placement {
    /// Stops the creations that are on their way to a name that a read has found vacant. It returns
    /// false if one may have begun since that read, so that the name must not be denied yet.
    pub(crate) fn deny(&mut self, name: &TenantName) -> bool {
        self.tickets.void(Ticketed::Creation(name));
        self.tenant(name).is_none_or(|tenant| tenant.placed_on().is_none())
    }
}
