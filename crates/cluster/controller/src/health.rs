//! What the controller has seen of one server lately, and what follows from that.
//!
//! Four things are watched apart, since each can fail alone: its heartbeats arrive, it answers the
//! controller, it reaches the store, and clients reach it. Every verdict follows from when each last
//! worked. A client's report is never a verdict by itself, since any token can make one: a server is
//! clientless only if the controller cannot connect to its port for clients either, or if another
//! server answers there, or if it says itself that its certificate has expired.
//!
//! A verdict lasts for as long as the test behind it keeps failing, and no longer. So each test is
//! one that can be repeated on a server that has lost its tenants.
//!
//! A stalled disk is noted too, but is no verdict: the server goes on without it, and can still take
//! over from one that has failed.
//!
//! A server whose link is full loses packets, and can seem to fail in any of those ways. Moving its
//! load would only fill another link, so an answer that comes late puts every verdict off.
//!
//! A server that crashes as it starts is heard from again and again, and serves nobody. It counts as
//! silent until one of its runs has lasted as long as a failover takes.
//!
//! A plain crash or freeze is judged sooner, by the [`symptoms`].

mod stall;
mod symptoms;

use std::time::Duration;

use tidewell_protocol::control::{HEARTBEAT_PERIOD, HealthReport, StoreReach};
use tidewell_protocol::http::{Health, ServerStatus};
use tokio::time::Instant;

use self::stall::Stall;
use self::symptoms::Absence;
pub(crate) use self::symptoms::{Suspicion, Symptom};
use crate::config::Timing;

/// Rebalancing avoids a server for this long after reports that the controller could not test.
/// That is no verdict: the server still gets new tenants, and those of a server that fails.
const REPORT_MEMORY: Duration = Duration::from_secs(300);
/// A disk that still serves reads is waited for this long. Its server loses little meanwhile, and a
/// file system that is frozen for a snapshot, or a sync behind a neighbour's writes, is back by then.
const STALLED_CHANGES_PATIENCE: Duration = Duration::from_secs(30);
/// Fewer brief runs in a row than this may be an operator's restarts.
const CRASH_LOOP_RUNS: u32 = 3;

/// How a server met the controller's last question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Probed {
    Answered,
    /// It answered, but only after packets had been lost or had queued for long.
    Late,
    /// Its machine said that nothing listens there. So the network works, and the server is dead.
    Refused,
    Unanswered,
}

pub(crate) struct Signs {
    silence: Duration,
    failover: Duration,
    /// When this run was first heard.
    started: Instant,
    /// How many brief runs came just before this one, and when the first of them started.
    brief_runs: (u32, Instant),
    heard: Instant,
    /// From then on it has run, without a gap in its heartbeats, for as long as a failover takes.
    steady_from: Instant,
    absence: Absence,
    answered: Instant,
    probed: Probed,
    answered_late: Option<Instant>,
    /// When a heartbeat last said that some client had been there.
    visited: Option<Instant>,
    /// From when until when, since then, clients have kept saying that they cannot reach it.
    missed: Option<(Instant, Instant)>,
    /// Whether the controller's last probe of its port for clients failed.
    is_client_port_shut: bool,
    /// Whether such a probe bears out the latest report. This outlasts the reports until the port greets.
    is_miss_confirmed: bool,
    /// When that port last greeted the controller.
    greeted: Option<Instant>,
    /// From when until when clients have kept looking up its tenants.
    sought: Option<(Instant, Instant)>,
    /// Since when another server has answered every check of its address for clients.
    wrong_address_since: Option<Instant>,
    /// What it last said of its certificate.
    pub(crate) has_expired_certificate: bool,
    /// Since when that has counted against it.
    expired_since: Option<Instant>,
    store: StoreReach,
    /// Since when heartbeats have said `store`.
    store_since: Instant,
    /// Whether it has said so itself that it has lost the store, and is not just blamed for a stall.
    has_failed_trial: bool,
    pub(crate) stall: Stall,
    is_disk_stalled: bool,
    /// Since when heartbeats have said that.
    disk_since: Instant,
    have_disk_reads_stalled: bool,
    /// It has been well from then until its last sign.
    well_since: Instant,
    /// It has been well, but perhaps for a wrong address, from then until its last sign.
    in_sight_since: Instant,
}

impl Signs {
    /// The signs of a server that is taken to be well as of `now`.
    pub(crate) fn new(timing: &Timing, now: Instant) -> Signs {
        Signs {
            silence: timing.silence,
            failover: timing.patience(),
            started: now,
            brief_runs: (0, now),
            heard: now,
            steady_from: now + timing.patience(),
            absence: Absence::default(),
            answered: now,
            probed: Probed::Answered,
            answered_late: None,
            visited: None,
            missed: None,
            is_client_port_shut: false,
            is_miss_confirmed: false,
            greeted: None,
            sought: None,
            wrong_address_since: None,
            has_expired_certificate: false,
            expired_since: None,
            store: StoreReach::Untested,
            store_since: now,
            has_failed_trial: false,
            stall: Stall::default(),
            is_disk_stalled: false,
            disk_since: now,
            have_disk_reads_stalled: false,
            well_since: now,
            in_sight_since: now,
        }
    }

    /// The signs of the run that replaces this one. A server that was down for longer than a
    /// failover takes has been judged for that, and starts afresh.
    pub(crate) fn after_restart(&self, timing: &Timing, now: Instant) -> Signs {
        let was_brief = (self.heard - self.started).max(now - self.heard) < self.failover;
        let (count, since) = self.brief_runs;
        let brief_runs = if was_brief { (count.saturating_add(1), since) } else { (0, now) };
        Signs { brief_runs, ..Signs::new(timing, now) }
    }

    pub(crate) fn is_in_crash_loop(&self, now: Instant) -> bool {
        let (count, since) = self.brief_runs;
        count >= CRASH_LOOP_RUNS
            && self.started - since >= self.failover
            && now - self.started < self.failover
    }

    pub(crate) fn is_heard(&self, now: Instant) -> bool {
        now - self.heard < self.silence
    }

    /// Whether it has missed at most a few heartbeats. That is no verdict, and only ranks servers.
    pub(crate) fn is_prompt(&self, now: Instant) -> bool {
        now - self.heard < 3 * HEARTBEAT_PERIOD
    }

    pub(crate) fn hear(&mut self, now: Instant) {
        self.note_any_gap(now);
        // Its own absence explains whatever clients said of it meanwhile.
        if !self.is_heard(now) {
            self.missed = None;
        }
        self.end_absence(now);
        self.heard = now;
    }

    pub(crate) fn note_report(&mut self, report: &HealthReport, now: Instant) {
        // Gaps in its heartbeats and late answers are signs of overload, which makes writes time out too.
        let is_calm = self.steady_from <= now && !self.is_crowded(now);
        self.stall.note_report(report.requests.stalled, is_calm, now);
        let is_stalled = self.stall.is_own_fault();
        self.note_store(if is_stalled { StoreReach::Lost } else { report.store }, now);
        self.has_failed_trial = report.store == StoreReach::Lost;
        self.has_expired_certificate = report.has_expired_certificate;
        self.note_disk(&report.status, now);
        if report.has_clients {
            self.note_visit(now);
        }
    }

    pub(crate) fn note_store(&mut self, store: StoreReach, now: Instant) {
        if store != self.store {
            self.store = store;
            self.store_since = now;
        }
    }

    fn note_disk(&mut self, status: &ServerStatus, now: Instant) {
        self.have_disk_reads_stalled = status.disk_reads_stalled;
        if status.disk_stalled != self.is_disk_stalled {
            (self.is_disk_stalled, self.disk_since) = (status.disk_stalled, now);
        }
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.is_disk_stalled
    }

    /// Whether heartbeats have said for long enough that its disk has stalled.
    pub(crate) fn has_lost_its_disk(&self) -> bool {
        let patience = match self.have_disk_reads_stalled {
            true => self.failover,
            false => self.failover.max(STALLED_CHANGES_PATIENCE),
        };
        self.is_disk_stalled && self.heard - self.disk_since >= patience
    }

    pub(crate) fn probe(&mut self, probed: Probed, now: Instant) {
        self.note_any_gap(now);
        self.note_refusal(probed, now);
        self.probed = probed;
        match probed {
            Probed::Answered => self.answered = now,
            Probed::Late => (self.answered, self.answered_late) = (now, Some(now)),
            Probed::Refused | Probed::Unanswered => {}
        }
    }

    /// Some client has reached it, so whoever cannot is the one that is cut off.
    fn note_visit(&mut self, now: Instant) {
        self.note_any_gap(now);
        (self.visited, self.missed) = (Some(now), None);
    }

    /// A client says that it cannot reach it.
    pub(crate) fn note_miss(&mut self, now: Instant) {
        self.is_miss_confirmed &= self.is_reported(now) && self.is_client_port_shut;
        self.missed = Some((self.missed_since(now).unwrap_or(now), now));
    }

    /// Notes whether the controller could itself connect to the port for clients.
    pub(crate) fn probe_client_port(&mut self, has_greeted: bool, now: Instant) {
        self.note_any_gap(now);
        if has_greeted && self.is_miss_confirmed && !self.is_reported(now) {
            (self.missed, self.is_miss_confirmed) = (None, false);
        }
        self.is_client_port_shut = !has_greeted;
        self.is_miss_confirmed |= !has_greeted && (self.is_reported(now) || self.is_missed(now));
        self.greeted = has_greeted.then_some(now).or(self.greeted);
    }

    /// Whether a probe has borne out clients' reports, and nothing has shown since that the port is open.
    pub(crate) fn is_shut_to_clients(&self) -> bool {
        self.is_miss_confirmed && self.has_unrefuted_report()
    }

    /// It takes heartbeats from well after the first report to show that no client has been there.
    fn has_unrefuted_report(&self) -> bool {
        self.missed.is_some_and(|(first, _)| self.heard >= first + self.silence / 2)
    }

    pub(crate) fn note_lookup(&mut self, now: Instant) {
        let spell = self.sought.filter(|&(_, last)| now - last < self.silence);
        self.sought = Some((spell.map_or(now, |(first, _)| first), now));
    }

    /// A client that is led to another server reports nothing. It is told `moved`, and so keeps
    /// looking its tenant up.
    pub(crate) fn is_address_in_doubt(&self, now: Instant) -> bool {
        let lasts = |(first, last)| last - first >= self.silence / 2 && now - last < self.silence;
        self.is_address_wrong() || self.sought.is_some_and(lasts)
    }

    pub(crate) fn is_address_wrong(&self) -> bool {
        self.wrong_address_since.is_some()
    }

    pub(crate) fn check_address(&mut self, is_wrong: bool, now: Instant) {
        self.note_any_gap(now);
        self.wrong_address_since = is_wrong.then(|| self.wrong_address_since.unwrap_or(now));
    }

    /// An expired certificate counts only if other servers could do better.
    pub(crate) fn judge_certificate(&mut self, counts: bool, now: Instant) {
        self.expired_since = counts.then(|| self.expired_since.unwrap_or(now));
    }

    /// Since when it has been certain that no new client can use its address.
    fn unusable_since(&self) -> Option<Instant> {
        self.wrong_address_since.or(self.expired_since)
    }

    pub(crate) fn has_greeted_lately(&self, now: Instant) -> bool {
        self.greeted.is_some_and(|at| now - at < self.silence)
    }

    /// Whether some client is saying that it cannot reach the server.
    pub(crate) fn is_reported(&self, now: Instant) -> bool {
        self.missed_since(now).is_some()
    }

    /// Whether such reports have gone on for as long as a failover takes, with no visit meanwhile.
    pub(crate) fn is_reported_for_long(&self, now: Instant) -> bool {
        self.is_missed(now) && self.missed_since(now).is_some_and(|at| now - at >= self.failover)
    }

    /// Takes an operator's word that the faults are mended which only tenants would show.
    pub(crate) fn forgive(&mut self, now: Instant) {
        self.note_any_gap(now);
        (self.missed, self.stall) = Default::default();
    }

    /// When clients began to miss it, if they still do.
    fn missed_since(&self, now: Instant) -> Option<Instant> {
        self.missed.filter(|&(_, last)| now - last < self.silence).map(|(first, _)| first)
    }

    /// Whether clients have reported the server, now or at length in the last minutes, and no visit
    /// has refuted them.
    pub(crate) fn is_missed(&self, now: Instant) -> bool {
        self.missed.is_some_and(|(first, last)| {
            let lasts = if last - first >= self.silence { REPORT_MEMORY } else { self.silence };
            self.has_unrefuted_report() && now - last < lasts
        })
    }

    fn note_any_gap(&mut self, now: Instant) {
        if self.health(now) != Health::Well {
            self.well_since = now;
            if !self.has_only_a_bad_address(now) && !self.is_only_impaired(now) {
                self.in_sight_since = now;
            }
        }
    }

    pub(crate) fn health(&self, now: Instant) -> Health {
        let answers = matches!(self.probed, Probed::Answered | Probed::Late);
        if !self.is_heard(now) || self.is_in_crash_loop(now) || self.suspicion().is_some() {
            Health::Silent
        } else if !answers && now - self.answered >= self.silence {
            Health::Unreachable
        } else if self.store == StoreReach::Lost {
            Health::Storeless
        } else if self.unusable_since().is_some() || self.is_shut_to_clients() {
            Health::Clientless
        } else {
            Health::Well
        }
    }

    /// What it suffers from, if that has lasted long enough for its tenants to leave.
    pub(crate) fn failure(&self, now: Instant) -> Option<Health> {
        let health = self.health(now);
        let lasted = match health {
            Health::Well => return None,
            Health::Silent if self.is_in_crash_loop(now) => now - self.brief_runs.1,
            Health::Silent => now - self.heard,
            // It is running, and may only be very busy.
            Health::Unreachable => (now - self.answered) / 2,
            Health::Storeless => now - self.store_since,
            Health::Clientless => match self.unusable_since() {
                Some(since) => now - since,
                None => {
                    let reported = self.missed_since(now)?;
                    now - self.greeted.map_or(reported, |greeted| greeted.max(reported))
                }
            },
        };
        Some(health).filter(|_| lasted >= self.failover && !self.is_crowded(now))
    }

    fn is_crowded(&self, now: Instant) -> bool {
        self.probed != Probed::Refused
            && self.answered_late.is_some_and(|at| now - at < 2 * self.failover)
    }

    /// Whether all that ails it is that its address for clients leads to another server, or to an
    /// expired certificate.
    pub(crate) fn has_only_a_bad_address(&self, now: Instant) -> bool {
        self.unusable_since().is_some() && self.health(now) == Health::Clientless
    }

    /// Whether it is not well, but would still serve some clients or some requests.
    fn is_only_impaired(&self, now: Instant) -> bool {
        matches!(self.health(now), Health::Storeless | Health::Clientless)
            && !self.has_failed_trial
            && !self.is_address_wrong()
    }

    /// Whether it is impaired, and has been no worse for as long as a failover takes. A silent
    /// server's tenants are then better off here.
    pub(crate) fn is_last_resort(&self, now: Instant) -> bool {
        self.is_only_impaired(now) && now - self.in_sight_since >= self.failover
    }

    pub(crate) fn is_surely_dead(&self, now: Instant) -> bool {
        self.probed == Probed::Refused && self.health(now) == Health::Silent
    }

    /// For how long it has been well without a break.
    pub(crate) fn well_for(&self, now: Instant) -> Option<Duration> {
        (self.health(now) == Health::Well).then(|| now - self.well_since)
    }

    /// For how long it has been well, and its disk has answered, without a break.
    pub(crate) fn sound_for(&self, now: Instant) -> Option<Duration> {
        let well_for = self.well_for(now).filter(|_| !self.is_disk_stalled)?;
        Some(well_for.min(now - self.disk_since))
    }

    /// Whether it could take over from a server that has lost its disk.
    pub(crate) fn has_a_proven_disk(&self, now: Instant) -> bool {
        self.sound_for(now) >= Some(self.failover)
    }

    /// Whether it has had, for as long as a failover takes, what a server with `failure` lacks.
    pub(crate) fn is_witness_to(&self, failure: Health, now: Instant) -> bool {
        self.has_what_is_lacking(failure, now) && self.well_for(now) >= Some(self.failover)
    }

    /// Whether it is such a witness, or would be one if its address for clients were right.
    pub(crate) fn is_in_sight_as_witness_to(&self, failure: Health, now: Instant) -> bool {
        let is_in_sight = self.health(now) == Health::Well || self.has_only_a_bad_address(now);
        is_in_sight
            && now - self.in_sight_since >= self.failover
            && self.has_what_is_lacking(failure, now)
    }

    fn has_what_is_lacking(&self, failure: Health, now: Instant) -> bool {
        match failure {
            Health::Storeless => {
                self.store == StoreReach::Proved && now - self.store_since >= self.failover
            }
            Health::Clientless => self.visited.is_some_and(|at| now - at < self.silence / 2),
            Health::Well | Health::Silent | Health::Unreachable => true,
        }
    }
}
