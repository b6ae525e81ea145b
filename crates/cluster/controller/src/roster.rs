//! Which servers there are, which run of each is current, and which have failed.
//!
//! A controller that has just started counts every server as just heard, so that its own absence
//! condemns nobody. A server has failed only if others were well all the while that it was not:
//! when all fall silent or lose the store together, the fault is not theirs.

mod burdens;
mod orders;
mod overload;
mod stalls;
mod suspects;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewell_protocol::control::{Heartbeat, Register, Session, StoreReach};
use tidewell_protocol::http::{Duty, Health, ServerStatus};
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use self::burdens::Burden;
use self::suspects::Allowance;
use crate::config::Timing;
use crate::health::{Probed, Signs, Suspicion};
use crate::records::ServerRecord;

const REPLACED_BOOTS_KEPT: usize = 8;

pub(crate) struct Roster {
    timing: Timing,
    servers: BTreeMap<ServerId, Server>,
    unsaved: BTreeSet<ServerId>,
    burdens: BTreeMap<ServerId, Burden>,
    allowance: Allowance,
    lagged_at: Option<Instant>,
}

struct Server {
    record: ServerRecord,
    signs: Signs,
    status: ServerStatus,
    /// Its latest registration with this leader, if it has made any.
    registration: Option<Registration>,
}

#[derive(Clone, Copy)]
struct Registration {
    attempt: u64,
    session: Session,
}

/// One run of a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub(crate) server: ServerId,
    pub(crate) boot: u64,
    pub(crate) url: String,
}

impl Roster {
    pub(crate) fn new(saved: Vec<(ServerId, ServerRecord)>, timing: Timing, now: Instant) -> Self {
        let (servers, unsaved, burdens, allowance, lagged_at) = Default::default();
        let mut roster = Roster { timing, servers, unsaved, burdens, allowance, lagged_at };
        for (id, record) in saved {
            roster.enter(id, record, None, Signs::new(&timing, now));
        }
        roster
    }

    fn enter(
        &mut self,
        id: ServerId,
        record: ServerRecord,
        registration: Option<Registration>,
        signs: Signs,
    ) {
        let status = ServerStatus::default();
        self.servers.insert(id, Server { record, signs, status, registration });
    }

    /// Makes the sender its server's current run, and returns its session. That is the
    /// `offered` one, unless the message is a duplicate.
    ///
    /// A run that was replaced must wait for its replacement to fall silent. Refusing it for ever
    /// would be wrong: the "replacement" may be a late message from a run that died before it.
    pub(crate) fn register(
        &mut self,
        message: &Register,
        offered: Session,
        now: Instant,
        unix_ms: u64,
    ) -> Result<Session, Error> {
        let &Register { server: id, boot, attempt, .. } = message;
        let fresh = Registration { attempt, session: offered };
        let alive = self.servers.get(&id).is_some_and(|server| server.signs.is_heard(now));
        let mut replaced_boots = Vec::new();
        if let Some(Server { record, signs, registration, .. }) = self.servers.get_mut(&id) {
            if record.boot == boot {
                if registration.is_some_and(|it| it.attempt > attempt) {
                    return Err(Error::unavailable(format!("server {id} has registered since")));
                }
                match message.uptime_ms.filter(|_| registration.is_none()) {
                    Some(uptime_ms) => signs.hear_again(Duration::from_millis(uptime_ms), now),
                    None => signs.hear(now),
                }
                signs.note_store(StoreReach::Untested, now);
                if mem::replace(&mut record.profile, message.profile.clone()) != message.profile {
                    self.unsaved.insert(id);
                }
                registration.take_if(|it| it.attempt < attempt);
                return Ok(registration.get_or_insert(fresh).session);
            }
            if alive && record.replaced_boots.contains(&boot) {
                let url = &record.url;
                return Err(Error::unavailable(format!("server {id} is now the process at {url}")));
            }
            replaced_boots.extend(record.replaced_boots.iter().filter(|&&other| other != boot));
            replaced_boots.push(record.boot);
            replaced_boots.drain(..replaced_boots.len().saturating_sub(REPLACED_BOOTS_KEPT));
        }
        let earlier = self.record(id).filter(|it| !is_removal_void(it, message, unix_ms));
        let record = ServerRecord {
            cluster: Some(message.cluster),
            boot,
            replaced_boots,
            address: message.address.clone(),
            url: message.url.clone(),
            profile: message.profile.clone(),
            duty: earlier.map_or(Duty::Serving, |record| record.duty),
            ordered_unix_ms: earlier.and_then(|record| record.ordered_unix_ms),
            is_leaving: earlier.is_some_and(|record| record.is_leaving),
            dismissed_unix_ms: earlier.and_then(|record| record.dismissed_unix_ms),
        };
        let signs = match self.servers.get(&id) {
            Some(earlier) => earlier.signs.after_restart(&self.timing, now),
            None => Signs::new(&self.timing, now),
        };
        if signs.is_in_crash_loop(now) {
            tracing::warn!(server = %id, "a server keeps restarting, and counts as silent");
        }
        let is_readmitted = self.record(id).is_some() && earlier.is_none();
        self.enter(id, record, Some(fresh), signs);
        if is_readmitted {
            self.date_order(id, unix_ms);
        }
        self.unsaved.insert(id);
        Ok(offered)
    }

    /// Notes a heartbeat if it is of its server's present session, and says whether it is.
    pub(crate) fn hear(&mut self, heartbeat: &Heartbeat, now: Instant) -> bool {
        let is_current = self.session(heartbeat.server) == Some(heartbeat.session);
        let Some(server) = self.servers.get_mut(&heartbeat.server).filter(|_| is_current) else {
            return false;
        };
        server.signs.hear(now);
        let Some(health) = &heartbeat.health else { return true };
        server.signs.note_report(health, now);
        server.status = health.status.clone();
        self.compare_requests(heartbeat.server, &health.requests.succeeded, now);
        let counts = health.has_expired_certificate && self.has_enough_valid_certificates(now);
        self.servers
            .entry(heartbeat.server)
            .and_modify(|it| it.signs.judge_certificate(counts, now));
        true
    }

    /// Certificates that were made together expire together, and open connections go on working. So the
    /// tenants stay unless there is a sound server for each one whose certificate has expired.
    fn has_enough_valid_certificates(&self, now: Instant) -> bool {
        let valid = self.takers(now).filter(|id| !self.servers[id].signs.has_expired_certificate);
        let expired = self
            .members()
            .filter(|(_, it)| it.signs.has_expired_certificate && it.signs.is_heard(now));
        valid.count() >= expired.count()
    }

    pub(crate) fn probed(&mut self, run: &Run, probed: Probed, now: Instant) {
        if let Some(server) =
            self.servers.get_mut(&run.server).filter(|it| it.record.boot == run.boot)
        {
            server.signs.probe(probed, now);
        }
    }

    /// The servers' ports for clients, if it is time to probe them: while any server is reported, or
    /// is clientless after such reports.
    pub(crate) fn client_ports_to_probe(&self, now: Instant) -> Vec<(Run, String)> {
        let is_in_doubt =
            |it: &Signs| it.is_reported(now) || it.is_shut_to_clients() && it.is_heard(now);
        if !self.members().any(|(_, server)| is_in_doubt(&server.signs)) {
            return Vec::new();
        }
        let port =
            |(id, server): (_, &Server)| Some((self.run(id)?, server.record.address.clone()));
        self.members().filter_map(port).collect()
    }

    /// A failure counts only if another server has greeted, since a firewall may keep the
    /// controller from all of these ports.
    pub(crate) fn probed_client_port(&mut self, run: &Run, has_greeted: bool, now: Instant) {
        let mut others = self.members().filter(|&(id, _)| id != run.server);
        let counts = has_greeted || others.any(|(_, it)| it.signs.has_greeted_lately(now));
        drop(others);
        let server = self.servers.get_mut(&run.server).filter(|it| it.record.boot == run.boot);
        if let Some(server) = server.filter(|_| counts) {
            server.signs.probe_client_port(has_greeted, now);
        }
    }

    /// The addresses for clients that may lead to another server than their own.
    pub(crate) fn addresses_to_check(&self, now: Instant) -> Vec<(Run, String)> {
        let doubted = self.members().filter(|(_, it)| it.signs.is_address_in_doubt(now));
        doubted.filter_map(|(id, it)| Some((self.run(id)?, it.record.address.clone()))).collect()
    }

    pub(crate) fn checked_address(&mut self, run: &Run, is_wrong: bool, now: Instant) {
        let server = self.servers.get_mut(&run.server).filter(|it| it.record.boot == run.boot);
        if let Some(Server { signs, record, .. }) = server {
            if is_wrong && !signs.is_address_wrong() {
                let (server, address) = (run.server, &record.address);
                tracing::warn!(%server, address, "another server answers at its address for clients");
            }
            signs.check_address(is_wrong, now);
        }
    }

    pub(crate) fn note_lookup(&mut self, id: ServerId, now: Instant) {
        self.servers.entry(id).and_modify(|server| server.signs.note_lookup(now));
    }

    /// Whether clients have lately reported the server, and no client has reached it since.
    pub(crate) fn is_missed(&self, id: ServerId, now: Instant) -> bool {
        self.servers.get(&id).is_some_and(|server| server.signs.is_missed(now))
    }

    /// Whether the server is well as far as the controller can see, though clients have reported it
    /// for as long as a failover takes.
    pub(crate) fn is_well_but_reported(&self, id: ServerId, now: Instant) -> bool {
        self.is_well(id, now) && self.servers[&id].signs.is_reported_for_long(now)
    }

    /// The servers that may be given tenants, and that clients are reaching.
    pub(crate) fn visited_takers(&self, now: Instant) -> impl Iterator<Item = ServerId> {
        let is_visited =
            move |id: &_| self.servers[id].signs.is_witness_to(Health::Clientless, now);
        self.takers(now).filter(is_visited)
    }

    /// Notes that a client cannot reach the server.
    pub(crate) fn note_miss(&mut self, id: ServerId, now: Instant) {
        self.servers.entry(id).and_modify(|server| server.signs.note_miss(now));
    }

    pub(crate) fn forgive(&mut self, id: ServerId, now: Instant) {
        self.servers.entry(id).and_modify(|server| server.signs.forgive(now));
    }

    pub(crate) fn run(&self, server: ServerId) -> Option<Run> {
        self.record(server).map(|record| Run { server, boot: record.boot, url: record.url.clone() })
    }

    /// Its current run's session, if that run has told this leader what it holds.
    pub(crate) fn session(&self, id: ServerId) -> Option<Session> {
        Some(self.servers.get(&id)?.registration?.session)
    }

    /// Whether it is sending heartbeats to this leader, even if it has been removed.
    pub(crate) fn is_running(&self, id: ServerId, now: Instant) -> bool {
        self.session(id).is_some() && self.servers[&id].signs.is_heard(now)
    }

    pub(crate) fn size(&self) -> usize {
        self.members().count()
    }

    pub(crate) fn runs(&self) -> Vec<Run> {
        self.members().filter_map(|(id, _)| self.run(id)).collect()
    }

    pub(crate) fn record(&self, id: ServerId) -> Option<&ServerRecord> {
        self.servers.get(&id).map(|server| &server.record)
    }

    /// Every server that has not been removed.
    fn members(&self) -> impl Iterator<Item = (ServerId, &Server)> {
        let all = self.servers.iter().map(|(&id, server)| (id, server));
        all.filter(|(_, server)| server.record.duty != Duty::Removed)
    }

    /// `None` if there is no such server, or it has been removed.
    pub(crate) fn duty(&self, id: ServerId) -> Option<Duty> {
        self.record(id).map(|record| record.duty).filter(|&duty| duty != Duty::Removed)
    }

    pub(crate) fn with_duty(&self, duty: Duty) -> Vec<ServerId> {
        self.members().filter(|(_, it)| it.record.duty == duty).map(|(id, _)| id).collect()
    }

    pub(crate) fn set_duty(&mut self, id: ServerId, duty: Duty) {
        if let Some(server) = self.servers.get_mut(&id).filter(|it| it.record.duty != duty) {
            tracing::info!(server = %id, ?duty, "a server's duty changes");
            server.record.duty = duty;
            server.record.is_leaving = false;
            self.unsaved.insert(id);
        }
    }

    /// Notes whether a drain is to end in a removal. Any change of duty calls that off.
    pub(crate) fn set_leaving(&mut self, id: ServerId, is_leaving: bool) {
        let server = self.servers.get_mut(&id).filter(|it| it.record.is_leaving != is_leaving);
        if let Some(server) = server {
            server.record.is_leaving = is_leaving;
            self.unsaved.insert(id);
        }
    }

    /// Has a drain end in the removal of the server's present run, which the records may not know.
    pub(crate) fn dismiss(&mut self, id: ServerId, unix_ms: u64) {
        if let Some(Server { record, registration, .. }) = self.servers.get_mut(&id) {
            record.is_leaving = true;
            record.dismissed_unix_ms = registration.is_none().then_some(unix_ms);
            self.unsaved.insert(id);
        }
    }

    pub(crate) fn leaving(&self) -> Vec<ServerId> {
        self.members().filter(|(_, it)| it.record.is_leaving).map(|(id, _)| id).collect()
    }

    /// Fails unless a user may put a tenant on this server.
    pub(crate) fn check_open(&self, id: ServerId) -> Result<(), Error> {
        self.check_registered(id)?;
        if self.duty(id) == Some(Duty::Draining) {
            return Err(Error::conflict(format!("server {id} is drained, until it is filled")));
        }
        Ok(())
    }

    /// Fails until this server has registered.
    ///
    /// The error is always retryable. A controller cannot tell that its records are old or lost, so
    /// it cannot tell a mistyped number from a server that is cut off, however long it has led.
    pub(crate) fn check_registered(&self, id: ServerId) -> Result<(), Error> {
        match self.duty(id) {
            Some(_) => Ok(()),
            None => Err(Error::unavailable(format!(
                "there is no server {id} among those that have registered; \
                 the number is wrong, or that server is starting or cut off"
            ))),
        }
    }

    pub(crate) fn health(&self, id: ServerId, now: Instant) -> Health {
        self.servers.get(&id).map_or(Health::Silent, |server| server.signs.health(now))
    }

    /// Whether calls to it can be expected to arrive.
    pub(crate) fn is_in_touch(&self, id: ServerId, now: Instant) -> bool {
        matches!(self.health(id, now), Health::Well | Health::Storeless | Health::Clientless)
    }

    /// Whether a call is worth trying. A server in a crash loop is not waited for, but its present
    /// run may be the one that lasts.
    pub(crate) fn may_take_calls(&self, id: ServerId, now: Instant) -> bool {
        let is_back = |it: &Server| it.signs.is_in_crash_loop(now) && it.signs.is_heard(now);
        self.is_in_touch(id, now) || self.servers.get(&id).is_some_and(is_back)
    }

    pub(crate) fn is_in_crash_loop(&self, id: ServerId, now: Instant) -> bool {
        self.servers.get(&id).is_some_and(|server| server.signs.is_in_crash_loop(now))
    }

    pub(crate) fn is_well(&self, id: ServerId, now: Instant) -> bool {
        self.health(id, now) == Health::Well
    }

    /// Whether the others should show that they can reach the store.
    pub(crate) fn wants_store_tried(&self, now: Instant) -> bool {
        self.owners().any(|(_, signs)| signs.health(now) == Health::Storeless)
    }

    /// The servers whose tenants should go to the others.
    ///
    /// If more votes are out of sight than in sight, it is likelier that the controller is on the
    /// wrong side of a cut, and those that it sees could not carry the rest anyway. A cut does not
    /// explain a refused connection or another server's answer, so those need only one server that is well.
    /// A server with a wrong address is in sight, but cannot be the only witness, since it takes no tenants.
    /// A server that is a last resort is a witness to another's silence, and to nothing else.
    pub(crate) fn failed(&self, now: Instant) -> BTreeMap<ServerId, Health> {
        let is_proven = |it: &Signs| it.is_surely_dead(now) || it.has_only_a_bad_address(now);
        let is_doubtful = |signs: &Signs| signs.well_for(now).is_none() && !is_proven(signs);
        let (votes, signs_of) = (self.votes(now), |id| &self.servers[&id].signs);
        let verdict = |(id, signs): (ServerId, &Signs)| {
            if signs.suspicion() == Some(Suspicion::Condemned) {
                return Some((id, Health::Silent));
            }
            let failure = signs.failure(now).filter(|&it| !self.may_be_overload(signs, it, now))?;
            let is_better = |it: &Signs| failure == Health::Silent && it.is_last_resort(now);
            let doubtful = votes.count(|id| {
                self.burden(id).tenants > 0 && is_doubtful(signs_of(id)) && !is_better(signs_of(id))
            });
            let (lack, needed) =
                if is_proven(signs) { (Health::Well, 1) } else { (failure, doubtful) };
            let in_sight = votes.count(|id| {
                signs_of(id).is_in_sight_as_witness_to(lack, now) || is_better(signs_of(id))
            });
            let can_serve = |it: &Signs| it.is_witness_to(lack, now) || is_better(it);
            (self.members().any(|(_, it)| can_serve(&it.signs)) && in_sight >= needed)
                .then_some((id, failure))
        };
        self.owners().filter_map(verdict).collect()
    }

    /// The servers that are well but have lost their disks, if their tenants would be better off elsewhere.
    ///
    /// They still serve, from the store. So they keep their tenants unless there is a sound server for
    /// each of them, or one fault of a shared volume would crowd the whole cluster onto a few machines.
    pub(crate) fn diskless(&self, now: Instant) -> Vec<ServerId> {
        let stalled = || self.owners().filter(|(_, signs)| signs.is_disk_stalled());
        let sound = self.takers(now).filter(|id| self.servers[id].signs.has_a_proven_disk(now));
        let has_room = sound.count() >= stalled().count();
        let is_due = |signs: &Signs| signs.has_lost_its_disk() && signs.well_for(now).is_some();
        stalled().filter(|(_, signs)| has_room && is_due(signs)).map(|(id, _)| id).collect()
    }

    /// Whether a tenant that is put on this server would be moved away again for its disk.
    pub(crate) fn is_too_stalled_to_take(&self, id: ServerId, now: Instant) -> bool {
        let is_sound = |id| self.servers[&id].signs.has_a_proven_disk(now);
        self.servers[&id].signs.has_lost_its_disk() && self.takers(now).any(is_sound)
    }

    fn owners(&self) -> impl Iterator<Item = (ServerId, &Signs)> {
        let all = self.members().map(|(id, server)| (id, &server.signs));
        all.filter(|&(id, _)| self.burden(id).tenants > 0)
    }

    /// The runs that can be asked to read or write the bucket for the leader, the likeliest first.
    pub(crate) fn errand_runs(&self, now: Instant) -> Vec<Run> {
        let mut runs = self.runs();
        runs.retain(|it| self.session(it.server).is_some() && self.may_take_calls(it.server, now));
        // The neighbours of a server that has just gone missing may have gone with it.
        let missing = self.members().filter(|(_, it)| it.signs.is_overdue(now));
        let stricken = BTreeSet::from_iter(missing.filter_map(|(id, _)| self.zone(id)));
        runs.sort_by_cached_key(|&Run { server, .. }| {
            let is_stricken = self.zone(server).is_some_and(|zone| stricken.contains(zone));
            (!self.is_well(server, now), !self.servers[&server].signs.is_prompt(now), is_stricken)
        });
        runs
    }

    /// One of those. A caller whose errand has failed takes the next `turn`.
    pub(crate) fn errand_run(&self, turn: usize, now: Instant) -> Result<Run, Error> {
        let runs = self.errand_runs(now);
        let run = runs.get(turn % runs.len().max(1)).cloned();
        run.ok_or_else(|| Error::unavailable("no server is in touch with this controller"))
    }

    /// The servers that are well and may be given tenants. One whose disk has stalled is the last resort.
    pub(crate) fn takers(&self, now: Instant) -> impl Iterator<Item = ServerId> {
        let open = move || self.open_servers().filter(move |&id| self.is_well(id, now));
        let is_any_sound = open().any(|id| !self.is_disk_stalled(id));
        open().filter(move |&id| !(is_any_sound && self.is_disk_stalled(id)))
    }

    /// The servers for tenants that nobody serves: the takers, or else those that are only impaired.
    pub(crate) fn rescuers(&self, now: Instant) -> impl Iterator<Item = ServerId> {
        let has_no_taker = self.takers(now).next().is_none();
        let is_needed = move |id: &_| has_no_taker && self.servers[id].signs.is_last_resort(now);
        self.takers(now).chain(self.open_servers().filter(is_needed))
    }

    fn is_disk_stalled(&self, id: ServerId) -> bool {
        self.servers[&id].signs.is_disk_stalled()
    }

    /// The servers that are neither drained nor removed.
    pub(crate) fn open_servers(&self) -> impl Iterator<Item = ServerId> {
        self.members().filter(|(_, it)| it.record.duty != Duty::Draining).map(|(id, _)| id)
    }

    pub(crate) fn has_been_well(&self, id: ServerId, time: Duration, now: Instant) -> bool {
        self.servers.get(&id).is_some_and(|server| server.signs.sound_for(now) >= Some(time))
    }

    /// Whether every tenant is on a server that is well.
    pub(crate) fn is_calm(&self, now: Instant) -> bool {
        self.owners().all(|(id, _)| self.is_well(id, now))
    }

    /// The records that changed since the last call.
    pub(crate) fn take_changed(&mut self) -> Vec<(ServerId, ServerRecord)> {
        let changed = mem::take(&mut self.unsaved).into_iter();
        changed.filter_map(|id| Some((id, self.record(id)?.clone()))).collect()
    }
}

/// Whether the record, which is of another run, has a removal that was not meant for this `run`.
/// A run that has never been admitted counts as new, whatever the clocks say.
fn is_removal_void(record: &ServerRecord, run: &Register, unix_ms: u64) -> bool {
    let started = run.uptime_ms.map(|uptime| unix_ms.saturating_sub(uptime));
    let times = started.zip(record.dismissed_unix_ms);
    let was_meant = times.is_some_and(|(started, dismissed)| started < dismissed);
    (record.duty == Duty::Removed || record.is_leaving) && !was_meant
}
