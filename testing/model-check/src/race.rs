//! Rule 6: an attach wins against an owner that commits without pause and cannot hear the leader.
//!
//! A revocation stands from the start. Time is discrete, and every choice of request times and of
//! order within a tick is tried. Left out are failed requests, a withdrawn revocation and a second
//! attach.

use std::ops::RangeInclusive;

use stateright::{Model, Property};

const LEASE_TICKS: u8 = 8;
const SLOWEST_REQUEST_TICKS: u8 = 3;
const REQUEST_TICKS: RangeInclusive<u8> = 1..=SLOWEST_REQUEST_TICKS;

/// A way to break rule 6.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The owner commits without a lease.
    IgnoresTheLease,
    /// The owner's check reads the head, and not the revocations.
    ChecksOnlyTheHead,
    /// The owner ignores the revocation, but pauses for four of its fastest round trips now and then.
    OnlyPauses,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Race {
    /// The attach must win within the lease and this many of the slowest round trips.
    pub round_trips: u16,
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    List,
    Get,
    Put,
    Pause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Owner {
    request: Request,
    ticks_left: u8,
    lease_ticks: u8,
    commits_in_a_row: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attach {
    request: Request,
    ticks_left: u8,
    /// Whether nothing has been committed since its listing began.
    is_fresh: bool,
}

/// A moment at which the attach has not won yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Moment {
    tick: u16,
    owner: Owner,
    attach: Attach,
}

impl Owner {
    /// All that it may be doing one tick later.
    fn after_a_tick(mut self, flaw: Option<Flaw>) -> Vec<Owner> {
        self.lease_ticks = self.lease_ticks.saturating_sub(1);
        if self.ticks_left > 1 {
            return vec![Owner { ticks_left: self.ticks_left - 1, ..self }];
        }
        let commit = Owner { request: Request::Put, ..self };
        let next = match (flaw, self.request) {
            (Some(Flaw::ChecksOnlyTheHead), Request::List) => {
                Owner { lease_ticks: LEASE_TICKS, ..commit }
            }
            (Some(Flaw::OnlyPauses), _) if self.commits_in_a_row == 4 => {
                return vec![Owner {
                    request: Request::Pause,
                    ticks_left: 4,
                    commits_in_a_row: 0,
                    ..self
                }];
            }
            (Some(Flaw::OnlyPauses), _) => {
                Owner { commits_in_a_row: self.commits_in_a_row + 1, ..commit }
            }
            (Some(Flaw::IgnoresTheLease), _) => commit,
            _ if self.lease_ticks > 0 => commit,
            _ => Owner { request: Request::List, ..self },
        };
        REQUEST_TICKS.map(|ticks_left| Owner { ticks_left, ..next }).collect()
    }
}

impl Attach {
    fn sending(request: Request, is_fresh: bool) -> Vec<Attach> {
        REQUEST_TICKS.map(|ticks_left| Attach { request, ticks_left, is_fresh }).collect()
    }

    /// All that it may be doing one tick later, other than having won.
    fn after_a_tick(self, owner_commits: bool) -> Vec<Attach> {
        let is_fresh = self.is_fresh && !owner_commits;
        match self.request {
            _ if self.ticks_left > 1 => {
                vec![Attach { ticks_left: self.ticks_left - 1, is_fresh, ..self }]
            }
            Request::List => Attach::sending(Request::Get, is_fresh),
            Request::Get => Attach::sending(Request::Put, is_fresh),
            _ if is_fresh => Vec::new(),
            // The next listing may begin before or after a commit in the same tick.
            _ => [true, !owner_commits]
                .map(|is_fresh| Attach::sending(Request::List, is_fresh))
                .concat(),
        }
    }
}

fn moments(tick: u16, owners: &[Owner], attaches: &[Attach]) -> Vec<Moment> {
    let with_owner =
        |&owner: &Owner| attaches.iter().map(move |&attach| Moment { tick, owner, attach });
    owners.iter().flat_map(with_owner).collect()
}

impl Model for Race {
    type State = Moment;
    type Action = Moment;

    fn init_states(&self) -> Vec<Moment> {
        let committing = |ticks_left| Owner {
            request: Request::Put,
            ticks_left,
            lease_ticks: LEASE_TICKS,
            commits_in_a_row: 0,
        };
        moments(
            0,
            &Vec::from_iter(REQUEST_TICKS.map(committing)),
            &Attach::sending(Request::List, true),
        )
    }

    fn actions(&self, &Moment { tick, owner, attach }: &Moment, next: &mut Vec<Moment>) {
        let commits = owner.request == Request::Put && owner.ticks_left == 1;
        next.extend(moments(
            tick + 1,
            &owner.after_a_tick(self.flaw),
            &attach.after_a_tick(commits),
        ));
    }

    fn next_state(&self, _: &Moment, next: Moment) -> Option<Moment> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("in time", |race: &Race, moment: &Moment| {
            moment.tick
                < u16::from(LEASE_TICKS) + race.round_trips * u16::from(SLOWEST_REQUEST_TICKS)
        })]
    }
}
