//! Judges each answer at the instant that a client gets it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_client::Position;
use tidewell_protocol::wire::{Marks, Pages};
use tidewell_types::{ChangedPages, Error, ErrorCode, Generation, Lsn, Mark, PageNo, Unlisted};

use super::history::Point;
use super::{Id, MAY_REPLACED_OWNERS_ANSWER, Tenant, name, tenant};
use crate::tally::{add, count, demand, fail, trace, witness};

impl Id {
    pub fn reported(&self, marks: Marks) {
        let Marks { generation, ingested, durable, horizon } = marks;
        self.acknowledged(generation, ingested, durable);
        tenant(self, |tenant| {
            demand!(
                horizon <= tenant.horizon.min(durable.lsn),
                "Horizon",
                "{self} reported {marks:?}, but {} is stored",
                tenant.horizon
            );
            let owner = tenant.owners.get_mut(&generation).expect("it was just checked");
            demand!(
                horizon >= owner.first_horizon,
                "Horizon",
                "{self} reported {marks:?}, but inherited {}",
                owner.first_horizon
            );
            owner.reported_horizon = owner.reported_horizon.max(horizon);
        });
    }

    pub fn acknowledged(&self, generation: Generation, ingested: Mark, durable: Mark) {
        trace!("{self} in generation {generation} has {ingested}, durable {durable}");
        count("done: marks checked");
        self.answered_in(generation);
        tenant(self, |tenant| {
            let sent = |mark| {
                let unsent =
                    || fail("HonestMarks", format!("{self} reported {mark}, which was never sent"));
                tenant.history.find(mark).unwrap_or_else(unsent)
            };
            let (head, saved) = (sent(ingested), sent(durable));
            demand!(
                tenant.history.contains(head, saved),
                "HonestMarks",
                "{self} reported {ingested}, which lacks {durable}"
            );
            demand!(
                tenant.history.contains(tenant.durable, saved),
                "Durability",
                "{self} reported {durable} durable, but {} is stored",
                tenant.durable()
            );
            tenant.holds(generation, head);
            tenant.check_inheritance();
            tenant.reported_durable = tenant.reported_durable.max(durable.lsn);
            if tenant.owners.keys().next_back() > Some(&generation) {
                count("reached: a replaced owner reported its marks");
            }
        });
    }

    /// The lowest generation that may answer a request which is sent now, naming `named`.
    pub fn lowest_to_answer(&self, named: Generation) -> Generation {
        let lowest = name(&self.0, |name| name.lowest_unreplaced());
        if named > Generation(0) && named < lowest && !MAY_REPLACED_OWNERS_ANSWER.get() {
            count("reached: a request named an owner whose lease had to be over");
        }
        lowest
    }

    /// Judges who has answered a request that was sent when `lowest` was the lowest that might.
    pub fn was_answered_by(&self, generation: Generation, lowest: Generation) {
        demand!(
            generation >= lowest || MAY_REPLACED_OWNERS_ANSWER.get(),
            "Leases",
            "generation {generation} of {self} answered after {lowest} had, or after its deletion"
        );
    }

    fn answered_in(&self, generation: Generation) {
        name(&self.0, |name| name.answered = name.answered.max(generation));
    }

    /// Judges a list of the pages that have changed above `after`.
    pub fn listed(&self, after: Position, changed: &ChangedPages) {
        let &ChangedPages { generation, through, ref pages, .. } = changed;
        self.answered_in(generation);
        let is_other_owner = ![Generation(0), generation].contains(&after.generation);
        let is_true = tenant(self, |Tenant { history, owners, horizon, .. }| match pages {
            Ok(pages) => {
                count("done: lists of changed pages checked");
                let is_whole = |end| {
                    history
                        .changed_above(end, after.lsn)
                        .all(|page| pages.binary_search(&page).is_ok())
                };
                !is_other_owner
                    && history.meanings(owners[&generation].head, through).into_iter().any(is_whole)
            }
            Err(Unlisted::BelowHorizon) => after.lsn < *horizon,
            Err(Unlisted::Restored | Unlisted::NewOwner) => is_other_owner,
            Err(Unlisted::TooMany | Unlisted::Merged) => true,
        });
        demand!(is_true, "ChangedPages", "{self} gave {changed:?} after {after:?}");
    }

    pub fn flushed(&self, through: Mark) {
        count("done: flushes checked");
        tenant(self, |tenant| {
            let is_saved = tenant
                .history
                .find(through)
                .is_some_and(|it| tenant.history.contains(tenant.durable, it));
            demand!(
                is_saved,
                "Durability",
                "{self} flushed {through}, but {} is stored",
                tenant.durable()
            );
        });
    }

    /// Faults may cause no final refusal. Returns whether the tenant may still be there.
    pub fn refused(&self, error: &Error) -> bool {
        trace!("{self} refused: {error}");
        count(&format!("refused: {}", error.code));
        let is_gone = error.code == ErrorCode::NoSuchTenant && tenant(self, |it| it.may_be_deleted);
        demand!(is_gone || error.code.is_retryable(), "RetryableRefusals", "{self}: {error}");
        !is_gone
    }
}

impl Tenant {
    /// A generation has one history, and `point` is in it.
    pub(super) fn holds(&mut self, generation: Generation, point: Point) {
        let unattached =
            || fail("Fencing", format!("generation {generation} answered before it was stored"));
        let (owner, history) =
            (self.owners.get_mut(&generation).unwrap_or_else(unattached), &self.history);
        if history.contains(point, owner.head) {
            owner.head = point;
        }
        demand!(
            history.contains(owner.head, point),
            "Fencing",
            "generation {generation} has both {} and {}",
            history.mark(owner.head),
            history.mark(point)
        );
    }
}

/// A read, with what was so when it was sent.
pub struct Question {
    id: Id,
    lsn: Lsn,
    pages: Vec<PageNo>,
    /// The lowest generation that may answer.
    named: Generation,
    /// Any generation below this was known to have been replaced or deleted.
    unreplaced: Generation,
    durable: Point,
    /// How far the named generation had saved.
    saved_by_named: Lsn,
    reported_horizons: BTreeMap<Generation, Lsn>,
}

impl Question {
    pub fn new(id: &Id, named: Generation, lsn: Lsn, pages: &[PageNo]) -> Question {
        let unreplaced = id.lowest_to_answer(named);
        tenant(id, |Tenant { owners, durable, .. }| Question {
            id: id.clone(),
            lsn,
            pages: pages.to_vec(),
            named,
            unreplaced,
            durable: *durable,
            saved_by_named: owners.get(&named).map(|owner| owner.saved).unwrap_or_default(),
            reported_horizons: owners
                .iter()
                .map(|(&it, owner)| (it, owner.reported_horizon))
                .collect(),
        })
    }

    /// An answer from one server, which says who it is.
    pub fn answered_by(&self, answer: &Pages) {
        let (Question { id, lsn, named, .. }, generation) = (self, answer.generation);
        demand!(
            generation >= *named,
            "Fencing",
            "generation {generation} of {id} answered for {named}"
        );
        id.was_answered_by(generation, self.unreplaced);
        id.answered_in(generation);
        let pages: Vec<_> = answer.iter().map(|(bytes, _)| bytes).collect();
        tenant(id, |tenant| {
            if tenant.owners.keys().next_back() > Some(&generation) {
                count("reached: a replaced owner answered a read");
            }
            demand!(
                !answer.is_durable() || *lsn <= tenant.durable().lsn,
                "Durability",
                "{id} called {lsn} durable"
            );
            self.judge(tenant, &pages, |it| it == generation, answer.is_durable());
        });
    }

    /// An answer from whichever server was found. A bare position that was durable has one meaning.
    pub fn answered(&self, pages: &[Bytes]) {
        tenant(&self.id, |tenant| {
            let is_saved =
                self.named == Generation(0) && self.lsn <= tenant.history.mark(self.durable).lsn;
            let newest = *tenant.owners.keys().next_back().expect("it has an index");
            self.id.was_answered_by(newest, self.unreplaced);
            let is_leased = |it| it >= self.unreplaced || MAY_REPLACED_OWNERS_ANSWER.get();
            self.judge(tenant, pages, |it| it >= self.named && is_leased(it), is_saved);
        });
    }

    /// Returns whether the tenant may still be there.
    pub fn refused(&self, error: &Error) -> bool {
        let Question { id, lsn, .. } = self;
        let is_lost = error.code == ErrorCode::NotYetIngested && *lsn <= self.saved_by_named;
        demand!(!is_lost, "Durability", "{id} had saved {lsn}, but says {error}");
        if error.code == ErrorCode::BelowHorizon && *lsn < tenant(id, |it| it.horizon) {
            count("refused: below_horizon");
            return true;
        }
        id.refused(error)
    }

    fn judge(
        &self,
        tenant: &Tenant,
        answer: &[Bytes],
        may_answer: impl Fn(Generation) -> bool,
        is_saved: bool,
    ) {
        let (Question { id, lsn, pages, named, .. }, history) = (self, &tenant.history);
        trace!("{id} answered {pages:?} at {lsn}, for generation {named}");
        add("done: pages checked", answer.len() as u64);
        answer.iter().for_each(|page| witness(page));
        let owners = tenant.owners.iter().filter(|&(&generation, owner)| {
            may_answer(generation)
                && lsn >= self.reported_horizons.get(&generation).unwrap_or(&owner.first_horizon)
        });
        let heads: Vec<_> = owners
            .rev()
            .map(|(_, owner)| if is_saved { tenant.durable } else { owner.head })
            .collect();
        demand!(
            !heads.is_empty(),
            "Horizon",
            "{id} answered at {lsn}, below a horizon that it had reported"
        );
        let is_exact = |point| pages.iter().map(|&page| history.page(point, page)).eq(answer);
        let mut meanings = heads.into_iter().flat_map(|head| history.meanings(head, *lsn));
        demand!(
            meanings.any(is_exact),
            "ExactReads",
            "{id} gave wrong bytes for {pages:?} at {lsn}, for generation {named}"
        );
    }
}
