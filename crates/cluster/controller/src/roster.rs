//! Which servers there are, which run of each is current, and which have failed.
//!
//! A controller that has just started counts every server as just heard, so that its own absence
//! condemns nobody. A server has failed only if others were well all the while that it was not:
//! when all fall silent or lose the store together, the fault is not theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewell_protocol::control::{Heartbeat, Register, StoreReach};
use tidewell_protocol::http::{Duty, Health, ServerInfo, ServerStatus};
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use crate::config::Timing;
use crate::health::{Probed, Signs};
use crate::records::{BucketRecord, ServerRecord};
use crate::weight::{IDLE, Weight};

const REPLACED_BOOTS_KEPT: usize = 8;

pub(crate) struct Roster {
    timing: Timing,
    servers: BTreeMap<ServerId, Server>,
    unsaved: BTreeSet<ServerId>,
    burdens: BTreeMap<ServerId, Burden>,
}

struct Server {
    record: ServerRecord,
    signs: Signs,
    status: ServerStatus,
    /// The attempt in which it told this controller what it holds, if it has.
    registration: Option<u64>,
}

/// What a server is to own.
#[derive(Clone, Copy, Default)]
pub(crate) struct Burden {
    pub(crate) tenants: u64,
    pub(crate) weight: Weight,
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
        let (servers, unsaved, burdens) = Default::default();
        let mut roster = Roster { timing, servers, unsaved, burdens };
        for (id, record) in saved {
            roster.enter(id, record, None, Signs::new(&timing, now));
        }
        roster
    }

    fn enter(
        &mut self,
        id: ServerId,
        record: ServerRecord,
        registration: Option<u64>,
        signs: Signs,
    ) {
        let status = ServerStatus::default();
        self.servers.insert(id, Server { record, signs, status, registration });
    }

    /// Makes the sender its server's current run, and says whether it was not that already.
    ///
    /// A run that was replaced must wait for its replacement to fall silent. Refusing it for ever
    /// would be wrong: the "replacement" may be a late message from a run that died before it.
    pub(crate) fn register(&mut self, message: &Register, now: Instant) -> Result<bool, Error> {
        let &Register { server: id, boot, attempt, ref address, ref url, .. } = message;
        let alive = self.servers.get(&id).is_some_and(|server| server.signs.is_heard(now));
        let mut replaced_boots = Vec::new();
        if let Some(Server { record, signs, registration, .. }) = self.servers.get_mut(&id) {
            if record.boot == boot {
                signs.hear(StoreReach::Untested, now);
                *registration = Some(attempt);
                return Ok(false);
            }
            if alive && record.replaced_boots.contains(&boot) {
                let url = &record.url;
                return Err(Error::unavailable(format!("server {id} is now the process at {url}")));
            }
            replaced_boots.extend(record.replaced_boots.iter().filter(|&&other| other != boot));
            replaced_boots.push(record.boot);
            replaced_boots.drain(..replaced_boots.len().saturating_sub(REPLACED_BOOTS_KEPT));
        }
        let (address, url) = (address.clone(), url.clone());
        // Only a run that is new ends a removal.
        let earlier = self.record(id).filter(|record| record.replaced_boots.contains(&boot));
        let duty = earlier.map(|record| record.duty).or(self.duty(id)).unwrap_or(Duty::Serving);
        let is_leaving = self.record(id).is_some_and(|record| record.is_leaving);
        let record = ServerRecord {
            boot,
            replaced_boots,
            address,
            url,
            duty,
            is_leaving,
            was_removed_unseen: false,
            bucket: self.bucket().cloned(),
            endpoint: None,
        };
        let signs = match self.servers.get(&id) {
            Some(earlier) => earlier.signs.after_restart(&self.timing, now),
            None => Signs::new(&self.timing, now),
        };
        if signs.is_in_crash_loop(now) {
            tracing::warn!(server = %id, "a server keeps restarting, and counts as silent");
        }
        self.enter(id, record, Some(attempt), signs);
        self.unsaved.insert(id);
        Ok(true)
    }

    /// The cluster's bucket, if any server has been admitted that said which it has.
    pub(crate) fn bucket(&self) -> Option<&BucketRecord> {
        self.servers.values().find_map(|server| server.record.bucket.as_ref())
    }

    pub(crate) fn set_bucket(&mut self, bucket: BucketRecord) {
        for (&id, Server { record, .. }) in &mut self.servers {
            if record.bucket.replace(bucket.clone()).as_ref() != Some(&bucket) {
                self.unsaved.insert(id);
            }
        }
    }

    pub(crate) fn set_endpoint(&mut self, id: ServerId, endpoint: Option<u32>) {
        if let Some(server) = self.servers.get_mut(&id).filter(|it| it.record.endpoint != endpoint)
        {
            server.record.endpoint = endpoint;
            self.unsaved.insert(id);
        }
    }

    /// The runs that have said which endpoint they have, whether or not they still run.
    pub(crate) fn endpoints(&self) -> impl Iterator<Item = (Run, u32)> {
        self.members().filter_map(|(id, it)| Some((self.run(id)?, it.record.endpoint?)))
    }

    /// Notes a heartbeat if it comes from a current run, and says whether that has registered here.
    pub(crate) fn hear(&mut self, heartbeat: &Heartbeat, now: Instant) -> bool {
        match self.servers.get_mut(&heartbeat.server) {
            Some(server) if server.record.boot == heartbeat.boot => {
                server.signs.hear(heartbeat.store, now);
                server.signs.note_disk(&heartbeat.status, now);
                if heartbeat.has_clients {
                    server.signs.note_visit(now);
                }
                server.status = heartbeat.status.clone();
                server.registration == Some(heartbeat.attempt)
            }
            // A run sends heartbeats only once it has registered.
            _ => {
                self.note_earlier_registration(heartbeat.server, heartbeat.boot);
                false
            }
        }
    }

    /// Notes that a run has registered with some leader. If its server is removed, the run is older
    /// than the removal, which a later registration would have ended. The records may lack it.
    pub(crate) fn note_earlier_registration(&mut self, id: ServerId, boot: u64) {
        if let Some(Server { record, .. }) = self.servers.get_mut(&id)
            && record.was_removed_unseen
            && record.boot != boot
            && !record.replaced_boots.contains(&boot)
        {
            let boots = &mut record.replaced_boots;
            boots.push(boot);
            boots.drain(..boots.len().saturating_sub(REPLACED_BOOTS_KEPT));
            self.unsaved.insert(id);
        }
    }

    pub(crate) fn probed(&mut self, run: &Run, probed: Probed, now: Instant) {
        if let Some(server) =
            self.servers.get_mut(&run.server).filter(|it| it.record.boot == run.boot)
        {
            server.signs.probe(probed, now);
        }
    }

    /// The servers' ports for clients, if it is time to probe them: while any server is reported.
    pub(crate) fn client_ports_to_probe(&self, now: Instant) -> Vec<(Run, String)> {
        if !self.members().any(|(_, server)| server.signs.is_reported(now)) {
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

    pub(crate) fn forget_misses(&mut self, id: ServerId, now: Instant) {
        self.servers.entry(id).and_modify(|server| server.signs.forget_misses(now));
    }

    pub(crate) fn run(&self, server: ServerId) -> Option<Run> {
        self.record(server).map(|record| Run { server, boot: record.boot, url: record.url.clone() })
    }

    /// The attempt in which it registered here, or 0, which no server makes.
    pub(crate) fn attempt(&self, id: ServerId) -> u64 {
        self.servers.get(&id).and_then(|server| server.registration).unwrap_or(0)
    }

    /// Whether its current run has told this leader what it holds.
    pub(crate) fn has_registered(&self, id: ServerId) -> bool {
        self.servers.get(&id).is_some_and(|server| server.registration.is_some())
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
            (server.record.duty, server.record.is_leaving) = (duty, false);
            server.record.was_removed_unseen =
                duty == Duty::Removed && server.registration.is_none();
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
    /// If more servers are out of sight than in sight, it is likelier that the controller is on the
    /// wrong side of a cut, and those that it sees could not carry the rest anyway. A cut does not
    /// explain a refused connection or another server's answer, so those need only one server that is well.
    /// A server with a wrong address is in sight, but cannot be the only witness, since it takes no tenants.
    pub(crate) fn failed(&self, now: Instant) -> BTreeMap<ServerId, Health> {
        let is_proven = |it: &Signs| it.is_surely_dead(now) || it.is_only_misaddressed(now);
        let is_doubtful = |signs: &Signs| signs.well_for(now).is_none() && !is_proven(signs);
        let doubtful = self.owners().filter(|(_, signs)| is_doubtful(signs)).count();
        let verdict = |(id, signs): (ServerId, &Signs)| {
            let failure = signs.failure(now)?;
            let (lack, needed) =
                if is_proven(signs) { (Health::Well, 1) } else { (failure, doubtful) };
            let all = || self.members().map(|(_, server)| &server.signs);
            let in_sight = all().filter(|it| it.is_in_sight_as_witness_to(lack, now)).count();
            let is_any_well = all().any(|it| it.is_witness_to(lack, now));
            (is_any_well && in_sight >= needed).then_some((id, failure))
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

    /// Whether a tenant that is put on this server would be failed over again for its disk.
    pub(crate) fn is_too_stalled_to_take(&self, id: ServerId, now: Instant) -> bool {
        let is_sound = |id| self.servers[&id].signs.has_a_proven_disk(now);
        self.servers[&id].signs.has_lost_its_disk() && self.takers(now).any(is_sound)
    }

    fn owners(&self) -> impl Iterator<Item = (ServerId, &Signs)> {
        let all = self.members().map(|(id, server)| (id, &server.signs));
        all.filter(|&(id, _)| self.burden(id).tenants > 0)
    }

    /// The servers that are well.
    pub(crate) fn helpers(&self, now: Instant) -> impl Iterator<Item = ServerId> {
        self.members().map(|(id, _)| id).filter(move |&id| self.is_well(id, now))
    }

    /// Those of them that may be given tenants. One whose disk has stalled is the last resort.
    pub(crate) fn takers(&self, now: Instant) -> impl Iterator<Item = ServerId> {
        let open = move || self.helpers(now).filter(|&id| self.duty(id) != Some(Duty::Draining));
        let is_any_sound = open().any(|id| !self.is_disk_stalled(id));
        open().filter(move |&id| !(is_any_sound && self.is_disk_stalled(id)))
    }

    fn is_disk_stalled(&self, id: ServerId) -> bool {
        self.servers[&id].signs.is_disk_stalled()
    }

    pub(crate) fn lightest_taker(&self, now: Instant) -> Option<ServerId> {
        self.takers(now).min_by_key(|&id| self.burden(id).weight)
    }

    /// Where a tenant goes that has no owner. A server that is not well may recover, but one that
    /// is drained may be stopped at any moment, so it is never chosen.
    pub(crate) fn first_owner(&self, now: Instant) -> Option<ServerId> {
        let open = self.members().filter(|(_, it)| it.record.duty != Duty::Draining);
        open.map(|(id, _)| id).min_by_key(|&id| {
            (!self.is_well(id, now), self.is_disk_stalled(id), self.burden(id).weight)
        })
    }

    pub(crate) fn has_been_well(&self, id: ServerId, time: Duration, now: Instant) -> bool {
        self.servers.get(&id).is_some_and(|server| server.signs.sound_for(now) >= Some(time))
    }

    /// Whether every tenant is on a server that is well.
    pub(crate) fn is_calm(&self, now: Instant) -> bool {
        self.owners().all(|(id, _)| self.is_well(id, now))
    }

    pub(crate) fn burden(&self, id: ServerId) -> Burden {
        self.burdens.get(&id).copied().unwrap_or_default()
    }

    /// Old records may call a server removed that proves to have tenants. Nobody watches a removed
    /// server or moves anything off it, so its removal begins again.
    pub(crate) fn add_tenant(&mut self, id: ServerId, weight: Weight) {
        if self.record(id).is_some_and(|record| record.duty == Duty::Removed) {
            self.set_duty(id, Duty::Draining);
            self.set_leaving(id, true);
        }
        let burden = self.burdens.entry(id).or_default();
        *burden = Burden { tenants: burden.tenants + 1, weight: burden.weight + weight };
    }

    pub(crate) fn remove_tenant(&mut self, id: ServerId, weight: Weight) {
        let burden = self.burdens.entry(id).or_default();
        *burden = Burden { tenants: burden.tenants - 1, weight: burden.weight - weight };
    }

    pub(crate) fn describe(&self, now: Instant) -> Vec<ServerInfo> {
        let describe = |(id, server): (ServerId, &Server)| ServerInfo {
            server: id,
            address: server.record.address.clone(),
            url: server.record.url.clone(),
            alive: server.signs.health(now) != Health::Silent,
            health: server.signs.health(now),
            duty: server.record.duty,
            tenants: self.burden(id).tenants,
            weight: self.burden(id).weight / IDLE,
            status: server.status.clone(),
        };
        self.members().map(describe).collect()
    }

    /// The records that changed since the last call.
    pub(crate) fn take_changed(&mut self) -> Vec<(ServerId, ServerRecord)> {
        let changed = mem::take(&mut self.unsaved).into_iter();
        changed.filter_map(|id| Some((id, self.record(id)?.clone()))).collect()
    }
}
