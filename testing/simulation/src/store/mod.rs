//! The object store, with every fault that the emulator has.
//!
//! A request that has left its sender takes effect whatever becomes of the sender, however late.

mod client;
mod contents;
mod labels;
mod link;
mod sequence;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::channel::oneshot;
use tidewell_store::{Eras, Failure};

pub use self::client::bucket_of;
pub use self::contents::Backup;
use self::contents::Contents;
pub use self::labels::{WrongBucket, init_bucket};
use self::link::Direction;
pub use self::link::limit_link;
use crate::tally::{count, trace};
use crate::world::{self, Host, Life};
use crate::{dice, network};

/// How often a request that is being kept waiting looks whether it may go on.
const LOOK_AGAIN: u64 = 100;

thread_local!(static STORE: RefCell<Store> = RefCell::default());

#[derive(Default)]
pub struct Store {
    pub contents: Contents,
    /// Those of the label, which give the ending of each key.
    eras: Eras,
    /// What it is like for a server that has no weather of its own.
    pub climate: Weather,
    pub weather: BTreeMap<Host, Weather>,
    pub traps: BTreeMap<Host, Trap>,
    /// Layers that cannot be read, as if a lifecycle rule had archived them.
    pub archived: BTreeSet<String>,
    /// Uploads of layers under these prefixes get no answer.
    pub stuck_prefixes: Vec<String>,
    /// The time by which every write that is stalled or duplicated will have landed.
    pub late_writes_land_by: u64,
    pub is_rolled_back: bool,
    pub ignores_conditions: bool,
    pub ever_ignored_conditions: bool,
}

/// How the store treats one server. The fractions are chances for each request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub longest_delay: u64,
    /// Zero is no limit.
    pub bytes_a_millisecond: u64,
    /// It is refused at once, as when the store is down or throttles.
    pub refusals: f64,
    /// It fails before or after its effect, or part of the way through its body.
    pub errors: f64,
    pub stalls: f64,
    pub longest_stall: u64,
    /// One byte of its body, or of its reply's body, is changed in transit.
    pub garbling: f64,
    /// A gateway answers it with a 404 page of its own.
    pub foreign_404s: f64,
    /// A page of a listing ends early, perhaps before its first entry.
    pub short_pages: f64,
    /// A conditional PUT gets 409, and has no effect.
    pub conflicts: f64,
    /// A PUT lands a second time, much later.
    pub duplicates: f64,
    /// A page of a listing misses the keys that are created or deleted between its request and effect.
    pub non_atomic_listings: f64,
    pub is_full: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    List,
    WriteIndex,
    Write,
    Delete,
}

impl Kind {
    fn is_read(self) -> bool {
        matches!(self, Kind::Read | Kind::List)
    }
}

/// Singles out a server's requests of one kind.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub kind: Kind,
    pub spring: Spring,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spring {
    /// They take effect only once the trap is gone.
    HoldRequests,
    /// They take effect, and are never answered.
    LoseReplies,
    /// The sender dies as it sends one, which lands late.
    Kill,
}

pub fn with<T>(act: impl FnOnce(&mut Store) -> T) -> T {
    STORE.with_borrow_mut(act)
}

fn weather_of(host: Host) -> Weather {
    with(|store| store.weather.get(&host).copied().unwrap_or(store.climate))
}

fn trap_for(host: Host, kind: Kind) -> Option<Spring> {
    with(|store| store.traps.get(&host).filter(|trap| trap.kind == kind).map(|trap| trap.spring))
}

fn happens(chance: f64, fault: &str) -> bool {
    let happens = dice::chance(chance);
    if happens {
        count(fault);
    }
    happens
}

fn expect_write_after(delay: u64) {
    with(|store| store.late_writes_land_by = store.late_writes_land_by.max(world::now() + delay));
}

fn injected<T>() -> Result<T, Failure> {
    Err(Failure::Unsettled("an injected fault".into()))
}

type Effect<T> = Box<dyn FnOnce(&mut Contents, &Life) -> Result<T, Failure> + Send>;

struct Request<T> {
    from: Life,
    kind: Kind,
    effect: Effect<T>,
    /// `None` if the sender has been told that it failed.
    reply: Option<oneshot::Sender<Result<T, Failure>>>,
}

async fn request<T: Send + 'static>(
    from: &Life,
    kind: Kind,
    bytes: usize,
    effect: Effect<T>,
) -> Result<T, Failure> {
    link::carry(from.host, Direction::ToStore, bytes).await;
    let weather = weather_of(from.host);
    let mut delay = dice::scale(weather.longest_delay) + weather.transfer_time(bytes);
    if from.is_over()
        || happens(
            f64::from(network::is_cut(from.host, Host::Store)) * 0.8,
            "fault: store: a request lost",
        )
    {
        return std::future::pending().await;
    }
    if happens(weather.foreign_404s, "fault: store: a gateway's 404") {
        world::wait(from.host, delay).await;
        return Err(Failure::of_reply(404, "404 page not found"));
    }
    let is_too_much = weather.is_full && matches!(kind, Kind::Write | Kind::WriteIndex);
    if happens(is_too_much.into(), "fault: store: a write found it full")
        || happens(weather.refusals, "fault: store: a request refused")
        || happens(weather.errors / 2.0, "fault: store: an error before the effect")
    {
        world::wait(from.host, delay).await;
        return injected();
    }
    if happens(weather.stalls, "fault: store: a request stalled") {
        delay += dice::scale(weather.longest_stall);
    }
    if trap_for(from.host, kind) == Some(Spring::Kill) {
        from.end();
        delay += dice::scale(8000);
    }
    let (reply, replied) = oneshot::channel();
    let is_disowned = !kind.is_read()
        && happens(weather.errors / 2.0, "fault: store: an error, and the effect all the same");
    let (reply, lateness) = if is_disowned { (None, dice::scale(4000)) } else { (Some(reply), 0) };
    if !kind.is_read() {
        expect_write_after(delay + lateness);
    }
    let request = Request { from: from.clone(), kind, effect, reply };
    world::after(Host::Store, delay + lateness, || request.arrive());
    if is_disowned {
        world::wait(from.host, delay + dice::number(0..20)).await;
        return injected();
    }
    match replied.await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}

impl<T: 'static> Request<T> {
    fn arrive(self) {
        let (host, spring) = (self.from.host, trap_for(self.from.host, self.kind));
        if network::is_cut(host, Host::Store) || spring == Some(Spring::HoldRequests) {
            return world::after(Host::Store, dice::scale(4 * LOOK_AGAIN) + LOOK_AGAIN, || {
                self.arrive()
            });
        }
        let Request { from, kind, effect, reply } = self;
        let result = with(|store| effect(&mut store.contents, &from));
        if !kind.is_read()
            && result.is_ok()
            && (from.is_over() || reply.as_ref().is_none_or(|it| it.is_canceled()))
        {
            trace!("a late {kind:?} of {host:?} has landed");
            count(match kind {
                Kind::WriteIndex => "reached: an index write landed after its sender had given up",
                Kind::Delete => "reached: a deletion landed after its sender had given up",
                _ => "reached: an upload landed after its sender had given up",
            });
        }
        let is_lost = spring == Some(Spring::LoseReplies) || network::is_cut(Host::Store, host);
        if let Some(reply) =
            reply.filter(|_| !happens(is_lost.into(), "fault: store: a reply lost"))
        {
            world::after(host, dice::scale(weather_of(host).longest_delay), || {
                drop(reply.send(result))
            });
        }
    }
}

impl Weather {
    fn transfer_time(self, bytes: usize) -> u64 {
        (bytes as u64).checked_div(self.bytes_a_millisecond).unwrap_or(0)
    }
}
