//! Connections that behave as TCP's do: in order, late, in any pieces, and never with a gap.
//!
//! A partition loses nothing. It holds bytes until it heals, so a request can arrive long after its
//! sender has given up. A killed process's connections are closed, a paused one's stay open and new
//! ones are still accepted, and a machine without power says nothing until it is back.

mod http;
mod interface;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::task::{Poll, Waker};

use bytes::BytesMut;
use futures::channel::mpsc;

pub use self::interface::network_of;
use crate::dice;
use crate::tally::{count, witness};
use crate::world::{self, Host, Life};

/// How long bytes that were lost wait to be sent again.
const RETRANSMIT: u64 = 300;

thread_local!(static WIRES: RefCell<Wires> = RefCell::default());

/// What the network is like between any two machines.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quality {
    pub longest_delay: u64,
    /// The chance that bytes are lost once, and so come much later.
    pub loss: f64,
    /// The most that may be unread on one connection.
    pub window_bytes: usize,
}

#[derive(Default)]
struct Wires {
    quality: Quality,
    /// Ends come in pairs, so each one's peer is its number with the last bit flipped.
    ends: Vec<End>,
    ports: BTreeMap<(Host, u16), (Life, mpsc::UnboundedSender<usize>)>,
    /// From whom to whom nothing passes. A pair is here once for each fault that parts it.
    cuts: Vec<(Host, Host)>,
    /// Pairs between which a proxy refuses every connection, though both machines run.
    refusals: Vec<(Host, Host)>,
    powerless: Vec<Host>,
}

struct End {
    life: Life,
    unsent: VecDeque<u8>,
    received: BytesMut,
    is_sending: bool,
    stalled_until: u64,
    /// It will write no more, and its peer has been told so.
    finished: (bool, bool),
    is_closed: bool,
    is_reset: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl End {
    fn new(life: Life) -> End {
        End {
            life,
            unsent: VecDeque::new(),
            received: BytesMut::new(),
            is_sending: false,
            stalled_until: 0,
            finished: (false, false),
            is_closed: false,
            is_reset: false,
            reader: None,
            writer: None,
        }
    }

    fn wake(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

fn with<T>(act: impl FnOnce(&mut Wires) -> T) -> T {
    WIRES.with_borrow_mut(act)
}

pub fn set_quality(quality: Quality) {
    with(|wires| wires.quality = quality);
}

pub fn cut(from: Host, to: Host) {
    with(|wires| wires.cuts.push((from, to)));
}

pub fn mend(from: Host, to: Host) {
    with(|wires| {
        wires.cuts.iter().position(|&cut| cut == (from, to)).map(|at| wires.cuts.remove(at))
    });
}

/// Breaks the connections between two machines, and refuses new ones until [`admit`]. To each of
/// them the other seems to have crashed.
pub fn refuse(one: Host, other: Host) {
    with(|wires| {
        wires.refusals.push((one, other));
        for end in 0..wires.ends.len() {
            let hosts = (wires.ends[end].life.host, wires.ends[end ^ 1].life.host);
            if hosts == (one, other) && !wires.ends[end].is_closed {
                wires.reset_soon(end);
                wires.reset_soon(end ^ 1);
            }
        }
    });
}

pub fn admit(one: Host, other: Host) {
    with(|wires| wires.refusals.retain(|&pair| pair != (one, other)));
}

pub fn is_cut(from: Host, to: Host) -> bool {
    with(|wires| wires.is_cut(from, to))
}

pub fn power_on(host: Host) {
    with(|wires| wires.powerless.retain(|&other| other != host));
}

/// What the machine had yet to send is lost, and its peers learn nothing until they send to it.
pub fn power_off(host: Host) {
    with(|wires| {
        wires.powerless.push(host);
        for end in wires.ends.iter_mut().filter(|end| end.life.host == host) {
            (end.unsent, end.is_closed, end.is_reset) = (VecDeque::new(), true, true);
        }
    });
}

/// Closes what a process had open, as its kernel would.
pub fn close_all(life: &Life) {
    with(|wires| {
        wires.ports.retain(|_, (owner, _)| owner != life);
        for end in 0..wires.ends.len() {
            if wires.ends[end].life == *life {
                wires.close(end);
            }
        }
    });
}

/// Breaks every connection of a machine, as a firewall that forgot them would.
pub fn reset_all(host: Host) {
    with(|wires| {
        for end in 0..wires.ends.len() {
            if wires.ends[end].life.host == host && !wires.ends[end].is_closed {
                wires.reset_soon(end);
                wires.reset_soon(end ^ 1);
            }
        }
    });
}

/// Holds what is sent on some connections of a machine while new ones work, as one bad path would.
pub fn stall_some(host: Host, duration: u64) {
    with(|wires| {
        for end in wires.ends.iter_mut().filter(|end| end.life.host == host && dice::chance(0.5)) {
            end.stalled_until = world::now() + dice::number(0..=duration);
        }
    });
}

impl Wires {
    fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.contains(&(from, to)) || self.powerless.contains(&to)
    }

    fn delay(&self) -> u64 {
        let is_lost = dice::chance(self.quality.loss);
        if is_lost {
            count("fault: network: bytes sent again");
        }
        dice::scale(self.quality.longest_delay) + u64::from(is_lost) * dice::scale(8 * RETRANSMIT)
    }

    /// The caller's end of a new connection. `None` if the machine cannot be reached.
    fn connect(&mut self, from: &Life, host: Host, port: u16) -> Option<io::Result<usize>> {
        if from.is_over() || self.is_cut(from.host, host) || self.is_cut(host, from.host) {
            return None;
        }
        let pairs = [(from.host, host), (host, from.host)];
        let is_refused = pairs.iter().any(|pair| self.refusals.contains(pair));
        let listener = self.ports.get(&(host, port)).filter(|_| !is_refused);
        let Some((owner, backlog)) = listener.cloned() else {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        };
        let near = self.ends.len();
        self.ends.extend([End::new(from.clone()), End::new(owner)]);
        world::after(host, self.delay(), move || {
            if backlog.unbounded_send(near + 1).is_err() {
                with(|wires| wires.close(near + 1));
            }
        });
        Some(Ok(near))
    }

    fn write(&mut self, end: usize, bytes: &[u8], waker: &Waker) -> Poll<io::Result<usize>> {
        let unread = self.ends[end].unsent.len() + self.ends[end ^ 1].received.len();
        let (near, room) = (&mut self.ends[end], self.quality.window_bytes.saturating_sub(unread));
        if near.is_reset || near.finished.0 {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if room == 0 || near.life.is_over() {
            near.writer = Some(waker.clone());
            return Poll::Pending;
        }
        let taken = bytes.len().min(room);
        near.unsent.extend(&bytes[..taken]);
        // Not the bytes themselves, since HTTP's headers have the real date in them.
        witness(&[end.to_le_bytes(), taken.to_le_bytes()].concat());
        self.send_soon(end, self.delay());
        Poll::Ready(Ok(taken))
    }

    fn read(&mut self, end: usize, most: usize, waker: &Waker) -> Poll<io::Result<BytesMut>> {
        let (has_ended, near) = (self.ends[end ^ 1].finished.1, &mut self.ends[end]);
        if near.received.is_empty() && !has_ended {
            near.reader = Some(waker.clone());
            return if near.is_reset {
                Poll::Ready(Err(ErrorKind::ConnectionReset.into()))
            } else {
                Poll::Pending
            };
        }
        let bytes = near.received.split_to(most.min(near.received.len()));
        let far = &mut self.ends[end ^ 1];
        if let Some(writer) = far.writer.take() {
            world::after(far.life.host, 1, || writer.wake());
        }
        Poll::Ready(Ok(bytes))
    }

    fn finish(&mut self, end: usize) {
        if !std::mem::replace(&mut self.ends[end].finished.0, true) {
            self.send_soon(end, self.delay());
        }
    }

    fn close(&mut self, end: usize) {
        let near = &mut self.ends[end];
        if std::mem::replace(&mut near.is_closed, true) {
            return;
        }
        if !std::mem::take(&mut near.received).is_empty() {
            near.is_reset = true;
            self.reset_soon(end ^ 1);
        }
        self.finish(end);
    }

    fn reset_soon(&mut self, end: usize) {
        world::after(self.ends[end].life.host, self.delay(), move || {
            with(|wires| {
                wires.ends[end].is_reset = true;
                wires.ends[end].wake();
            });
        });
    }

    fn send_soon(&mut self, end: usize, delay: u64) {
        if !std::mem::replace(&mut self.ends[end].is_sending, true) {
            world::after(self.ends[end ^ 1].life.host, delay, move || {
                with(|wires| wires.deliver(end))
            });
        }
    }

    fn deliver(&mut self, end: usize) {
        self.ends[end].is_sending = false;
        if self.ends[end].is_reset {
            return;
        }
        let is_stalled = world::now() < self.ends[end].stalled_until;
        if is_stalled || self.is_cut(self.ends[end].life.host, self.ends[end ^ 1].life.host) {
            return self.send_soon(end, dice::number(RETRANSMIT..4 * RETRANSMIT));
        }
        let [near, far] = self.ends.get_disjoint_mut([end, end ^ 1]).expect("they are a pair");
        if far.is_closed || far.is_reset {
            return self.reset_soon(end);
        }
        let waiting = near.unsent.make_contiguous();
        let piece = if dice::chance(0.05) { dice::index(..=waiting.len()) } else { waiting.len() };
        far.received.extend_from_slice(&waiting[..piece]);
        near.unsent.drain(..piece);
        far.reader.take().into_iter().for_each(Waker::wake);
        // A request that arrives together with its sender's farewell is seldom acted on.
        let is_farewell_late = near.finished.0 && piece > 0 && dice::chance(0.5);
        match near.unsent.is_empty() && !is_farewell_late {
            true => near.finished.1 = near.finished.0,
            false => self.send_soon(end, self.delay()),
        }
    }
}
