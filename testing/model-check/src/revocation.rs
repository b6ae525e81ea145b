//! Rules S1 to S7 for one name, in discrete time: once an attachment has opened, no attachment of a
//! lower generation has a running lease.
//!
//! - Every step may be put off for ever, which covers crashes, pauses, cut links and lost answers.
//! - The leader may change any number of times, and the next one starts from any record at all.
//! - The records may lose a revocation at any time. It may leave the store once nobody relies on it.
//! - A request for a lease is judged when it is sent, and its answer may come at any time.
//! - Every lease is measured on the slowest clock, and every wait on the fastest.
//!
//! Only the newest revocation is kept, since older ones only refuse more. An attach and a head check
//! are one step each. The head never goes back, and no two controllers lead at once.

mod flaw;
mod steps;

use stateright::{Model, Property};

pub use self::flaw::Flaw;
pub use self::steps::Step;
use self::steps::Steps;

/// One tick, and one more for drift.
const LEASE_TICKS: u8 = 2;
const WAIT_TICKS: u8 = 2;

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// The number of attachments, and the highest generation. With more than two, every request is
    /// answered at once, which keeps the search small.
    pub attachments: u8,
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    Ordered,
    Confirmed,
    Open,
    #[default]
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum RequestKind {
    Renewal,
    /// A read of the revocations that has found none (S3).
    Extension,
    /// The same read before it takes effect. Only a flaw makes the difference matter.
    UnreadExtension,
    /// The check of S4, after the first of its two reads.
    HalfRestart,
    Restart,
}

/// A request for a lease, whose answer has yet to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Request {
    kind: RequestKind,
    /// What is left of the lease that it earns.
    lease_ticks: u8,
    is_of_this_session: bool,
}

/// The default has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attachment {
    generation: u8,
    phase: Phase,
    is_registered: bool,
    is_checked: bool,
    lease_ticks: u8,
    request: Option<Request>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Revocation {
    highest_covered: u8,
    is_in_store: bool,
    is_in_records: bool,
    /// The leader saves it only once, so records that lose it never get it back.
    has_been_saved: bool,
    wait_ticks: u8,
    is_effective: bool,
    /// Whether the present leader made it, and has not withdrawn it.
    is_relied_on: bool,
}

/// The state of the name. A generation of 0 means none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    head_generation: u8,
    is_head_released: bool,
    /// The generation that the leader has on record, or `None` while nobody leads.
    record: Option<u8>,
    attachments: Vec<Attachment>,
    revocation: Option<Revocation>,
    highest_reported_end: u8,
    highest_opened: u8,
    highest_opened_in_term: u8,
    /// The generation whose attach replaced a released head.
    released_heir: u8,
    hand_over: Option<HandOver>,
}

/// The last index of an owner that has named its successor (rule 20).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct HandOver {
    generation: u8,
    /// What is left of the owner's last lease.
    lease_ticks: u8,
    /// What is left of the successor's wait, once that has attached.
    wait_ticks: Option<u8>,
}

impl Attachment {
    fn ordered(generation: u8) -> Attachment {
        Attachment {
            generation,
            phase: Phase::Ordered,
            is_registered: true,
            is_checked: true,
            ..Attachment::default()
        }
    }
}

impl World {
    /// Forgets what can no longer matter, so that equal states meet.
    fn normalize(&mut self, flaw: Option<Flaw>) {
        self.revocation.take_if(|it| {
            if !it.is_relied_on {
                it.wait_ticks = 0;
                it.has_been_saved = true;
                it.is_effective &= flaw == Some(Flaw::ReliesOnInherited);
            }
            !(it.is_relied_on || it.is_in_store || it.is_in_records || it.is_effective)
        });
        for attachment in &mut self.attachments {
            if attachment.phase == Phase::Ordered && attachment.generation <= self.head_generation {
                *attachment = Attachment::default();
            }
        }
        self.attachments.sort();
        let mut confirmed = self.attachments.iter().filter(|it| it.phase == Phase::Confirmed);
        if confirmed.all(|it| it.generation != self.released_heir) {
            self.released_heir = 0;
        }
    }
}

impl Model for Leases {
    type State = World;
    type Action = (Step, World);

    fn init_states(&self) -> Vec<World> {
        let owner =
            Attachment { phase: Phase::Open, lease_ticks: LEASE_TICKS, ..Attachment::ordered(1) };
        vec![World {
            head_generation: 1,
            record: Some(1),
            attachments: vec![owner],
            highest_opened: 1,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, next: &mut Vec<(Step, World)>) {
        Steps { model: *self, world, next }.add_all();
        if self.attachments > 2 && world.attachments.iter().any(|it| it.request.is_some()) {
            next.retain(|(step, _)| step.is_answer());
        }
    }

    fn next_state(&self, _: &World, (_, next): (Step, World)) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no replaced owner can answer", |model: &Leases, world: &World| {
            let is_limited = model.flaw != Some(Flaw::RenewedAfterHandOver);
            let gone = world.hand_over.filter(|it| it.lease_ticks == 0 && is_limited);
            let mut open = world.attachments.iter().filter(|it| {
                it.phase == Phase::Open && gone.is_none_or(|gone| gone.generation != it.generation)
            });
            open.all(|it| it.lease_ticks == 0 || it.generation >= world.highest_opened)
        })]
    }
}
