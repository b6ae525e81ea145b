//! The true time, the machines that there are, and what is due to happen on each.
//!
//! Time is in milliseconds. Nothing passes between machines except as an event on this agenda, and
//! none is due sooner than a millisecond after it was set.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use futures::channel::oneshot;

/// What a correct wall clock says when a run begins.
const START_SECONDS: u64 = 1_800_000_000;

pub type Event = Box<dyn FnOnce()>;

thread_local! {
    static NOW: Cell<u64> = const { Cell::new(0) };
    static EVENTS_SET: Cell<u64> = const { Cell::new(0) };
    static AGENDA: RefCell<BTreeMap<(u64, u64), (Host, Event)>> = RefCell::default();
    static RUNNING: RefCell<Option<Life>> = const { RefCell::new(None) };
}

/// A machine, which runs at most one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Server(u8),
    Controller(u8),
    Client(u8),
    Etcd,
    Store,
}

impl Host {
    pub fn ip(self) -> [u8; 4] {
        match self {
            Host::Server(number) => [10, 0, 1, number],
            Host::Controller(number) => [10, 0, 2, number],
            Host::Client(number) => [10, 0, 3, number],
            Host::Etcd => [10, 0, 4, 0],
            Host::Store => [10, 0, 5, 0],
        }
    }

    pub fn at(ip: [u8; 4]) -> Host {
        let [.., kind, number] = ip;
        let hosts =
            [Host::Server(number), Host::Controller(number), Host::Client(number), Host::Etcd];
        hosts[usize::from(kind) - 1]
    }
}

/// One run of a process. From the instant that it ends, nothing that it does has any effect.
#[derive(Clone, Debug)]
pub struct Life {
    pub host: Host,
    is_over: Arc<AtomicBool>,
}

impl Life {
    pub fn begin(host: Host) -> Life {
        Life { host, is_over: Arc::default() }
    }

    pub fn end(&self) {
        self.is_over.store(true, Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }
}

impl PartialEq for Life {
    fn eq(&self, other: &Life) -> bool {
        Arc::ptr_eq(&self.is_over, &other.is_over)
    }
}

pub fn now() -> u64 {
    NOW.get()
}

/// What a wall clock says that is this many seconds ahead.
pub fn wall_seconds(skew: i64) -> u64 {
    (START_SECONDS + now() / 1000).saturating_add_signed(skew)
}

/// The same, with the fraction of the second.
pub fn wall_time(skew: i64) -> std::time::Duration {
    std::time::Duration::from_millis(1000 * wall_seconds(skew) + now() % 1000)
}

/// What a correct wall clock says, in milliseconds.
pub fn unix_ms() -> u64 {
    START_SECONDS * 1000 + now()
}

/// Has `event` happen later, and then lets the host's process see what it did.
pub fn after(host: Host, delay: u64, event: impl FnOnce() + 'static) {
    let order = EVENTS_SET.replace(EVENTS_SET.get() + 1);
    let key = (now() + delay.max(1), order);
    AGENDA.with_borrow_mut(|agenda| agenda.insert(key, (host, Box::new(event))));
}

/// Waits by the true time.
pub fn wait(host: Host, delay: u64) -> impl Future<Output = ()> + Send + use<> {
    let (wake, woken) = oneshot::channel::<()>();
    after(host, delay, || drop(wake));
    woken.map(drop)
}

/// Moves time on to the next events, but not beyond `limit`, and takes those off the agenda.
pub fn advance(limit: u64) -> Vec<(Host, Event)> {
    AGENDA.with_borrow_mut(|agenda| {
        NOW.set(agenda.first_key_value().map_or(limit, |(&(due, _), _)| due.min(limit)));
        agenda.extract_if(..(now() + 1, 0), |_, _| true).map(|(_, event)| event).collect()
    })
}

/// Runs `turn` as the work of this process.
pub fn as_process<T>(life: &Life, turn: impl FnOnce() -> T) -> T {
    RUNNING.set(Some(life.clone()));
    let result = turn();
    RUNNING.set(None);
    result
}

/// The process whose turn it is.
pub fn running() -> Option<Life> {
    RUNNING.with_borrow(Clone::clone)
}

/// The time and the process, to begin a line with.
pub fn stamp() -> impl fmt::Display {
    let host = running().map(|life| format!("{:?}", life.host)).unwrap_or_default();
    format!("{:3}.{:03} {host:13}", now() / 1000, now() % 1000)
}
