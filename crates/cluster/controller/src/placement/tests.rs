//! The leader's decisions, with a model in place of the servers and the bucket.

mod balance;
mod deletion;
mod duties;
mod failover;
mod late_calls;
mod leases;
#[path = "../../tests/model/mod.rs"]
mod model;
mod planned;
mod rebuild;
mod receipts;
mod room;
mod sessions;
mod stalls;
mod survey;
mod suspicion;
mod transitions;
mod zones;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewell_protocol::control::{
    Admission, Attach, Change, Commit, DutyOrder, Ended, HealthReport, Heartbeat, HeartbeatReply,
    Obstacle, Outcome, Register, Renewal, Session,
};
use tidewell_protocol::http::{Migrate, ServerProfile};
use tidewell_types::{ClusterId, ErrorCode, Generation, Incarnation, Receipt, Revocation};

use self::model::Model;
use super::*;
use crate::config::Timing;
use crate::tenant::{Action, Expected, JobId, Request};

const SILENCE: Duration = Duration::from_secs(3);
const HOUR: Duration = Duration::from_secs(3600);
const TIMING: Timing = Timing {
    silence: SILENCE,
    failover: Some(Duration::from_millis(4500)),
    hold: HOUR,
    handover: HOUR,
    operation: HOUR,
    rebalance: Duration::from_secs(30),
    second_purge: HOUR,
    scan: Duration::from_hours(24),
    grace: Duration::from_secs(7 * 24 * 3600),
};
const DELETE: Request = Request::Delete { incarnation: None, purge: false, force: false };

/// A leader, its clocks, and what its servers have.
struct World {
    placement: Placement,
    model: Model,
    now: Instant,
    unix_ms: Arc<AtomicU64>,
    /// The latest boot of each server.
    boots: BTreeMap<u32, u64>,
    /// The session that each was last given, and the serial number of its lease list.
    sessions: BTreeMap<u32, (Session, u64)>,
    /// What the last renewal of each run said.
    duties: BTreeMap<(u32, u64), Option<DutyOrder>>,
    registrations: u64,
    profiles: Vec<ServerProfile>,
}

impl World {
    fn new(servers: u32) -> World {
        let now = Instant::now();
        let unix_ms = Arc::new(AtomicU64::new(1_800_000_000_000));
        let clock = unix_ms.clone();
        let policy = Policy {
            timing: TIMING,
            store: None,
            cluster_id: ClusterId(1),
            seed: 0,
            clock: Arc::new(move || clock.load(Relaxed)),
            machine_clocks: tidewell_resources::Clocks::NEVER_SUSPENDED,
        };
        let mut world = World {
            placement: Placement::new(Records::default(), policy, now),
            model: Model::default(),
            now: now + SILENCE,
            unix_ms,
            boots: BTreeMap::new(),
            sessions: BTreeMap::new(),
            duties: BTreeMap::new(),
            registrations: 0,
            profiles: Vec::new(),
        };
        (0..servers).for_each(|server| _ = world.register(server, 100).unwrap());
        world
    }

    /// Servers of which the first serves tenant `a`, in generation 1.
    fn with_a(servers: u32) -> World {
        let mut world = World::new(servers);
        world.create(&a(), None);
        world.converge(&a());
        world
    }

    fn registration(&mut self, server: u32, boot: u64) -> Register {
        self.registrations += 1;
        let has_restarted = self.boots.insert(server, boot) != Some(boot);
        Register {
            cluster: self.placement.policy.cluster_id,
            store: "s3://bucket".into(),
            generation_floor: Generation(0),
            server: ServerId(server),
            boot,
            attempt: self.registrations,
            uptime_ms: None,
            address: String::new(),
            url: format!("http://{server}"),
            profile: self.profiles.get(server as usize).cloned().unwrap_or_default(),
            standing_by: Vec::new(),
            duty: self.duties.get(&(server, boot)).copied().flatten(),
            holding: self.model.register(ServerId(server), has_restarted),
            receipts: Vec::new(),
        }
    }

    fn admit(&mut self, run: &Register) -> Result<Vec<Attach>, Error> {
        match self.placement.register(run, self.now)? {
            Admission::Admitted { session, attach, .. } => {
                self.sessions.insert(run.server.0, (session, 0));
                Ok(attach)
            }
            Admission::Refused { why } => Err(Error::invalid(why)),
        }
    }

    fn register(&mut self, server: u32, boot: u64) -> Result<Vec<Attach>, Error> {
        let run = self.registration(server, boot);
        self.admit(&run)
    }

    /// Registers a server's present run again.
    fn reconnect(&mut self, server: u32) -> Vec<Attach> {
        self.register(server, self.boots[&server]).unwrap()
    }

    fn plain_heartbeat(&self, server: u32) -> Heartbeat {
        let (session, serial) = self.sessions[&server];
        Heartbeat {
            server: ServerId(server),
            session,
            serial,
            checked: Vec::new(),
            ended: Vec::new(),
            receipts: Vec::new(),
            health: None,
        }
    }

    fn send(&mut self, heartbeat: Heartbeat) -> Option<Renewal> {
        let HeartbeatReply::Renewed(renewal) = self.placement.heartbeat(&heartbeat, self.now)
        else {
            return None;
        };
        self.sessions.insert(heartbeat.server.0, (heartbeat.session, renewal.serial));
        self.duties.insert((heartbeat.server.0, self.boots[&heartbeat.server.0]), renewal.duty);
        self.model.renew(heartbeat.server, &renewal.changes);
        Some(renewal)
    }

    fn heartbeat(&mut self, server: u32) -> bool {
        self.send(self.plain_heartbeat(server)).is_some()
    }

    fn report(&mut self, server: u32, health: HealthReport) {
        self.send(Heartbeat { health: Some(Box::new(health)), ..self.plain_heartbeat(server) });
    }

    /// Has a server end its attachment by itself, and report that.
    fn lose(&mut self, server: u32, name: &TenantName) {
        let lost = self.model.attachments.remove(&(ServerId(server), name.clone())).unwrap();
        let generation = lost.head.receipt.generation;
        let ended = vec![Ended {
            tenant: name.clone(),
            generation,
            had_opened: lost.has_opened,
            was_stopped: false,
        }];
        self.send(Heartbeat { ended, ..self.plain_heartbeat(server) });
    }

    /// Has a server check the head of `a`, if it has opened that, and report the result.
    fn check(&mut self, server: u32) {
        let own = self.model.attachments.get(&(ServerId(server), a())).filter(|it| it.has_opened);
        let Some(generation) = own.map(|it| it.head.receipt.generation) else { return };
        if self.model.own_head(ServerId(server), &a(), generation).is_some() {
            self.send(Heartbeat {
                checked: vec![(a(), generation)],
                ..self.plain_heartbeat(server)
            });
        } else {
            self.lose(server, &a());
        }
    }

    /// Lets time pass on both clocks, with every server heard at its end.
    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.unix_ms.fetch_add(time.as_millis() as u64, Relaxed);
        Vec::from_iter(self.sessions.keys().copied())
            .into_iter()
            .for_each(|id| _ = self.heartbeat(id));
        self.placement.review(self.now);
    }

    fn create(&mut self, name: &TenantName, server: Option<u32>) -> Option<JobId> {
        let version = self.model.head(name).map_or(0, |head| head.version);
        self.placement.create(name, &creation(), server.map(ServerId), version, self.now).unwrap()
    }

    /// Begins a change to `a` that names its present version.
    fn request(&mut self, request: Request) -> JobId {
        assert!(self.placement.is_ready_for_job(&a()));
        let version = self.model.head(&a()).map_or(0, |head| head.version);
        self.placement.begin_job(&a(), request, Expected::Version(version), self.now).unwrap()
    }

    fn result(&self, job: JobId) -> Option<Result<(), ErrorCode>> {
        Some(self.placement.job_result(&a(), job)?.map(drop).map_err(|why| why.code))
    }

    /// Orders the attach of a move at once, as if the owner had handed over.
    fn migrate(&mut self, server: u32) {
        let request = Migrate { server: ServerId(server), force: false };
        let preparation = self.placement.begin_preparation(&a());
        self.placement.migrate(&a(), &request, &preparation, self.now).unwrap();
    }

    /// Asks for a move whose owner has flushed. Unless it is admitted, it does nothing.
    fn hand_over(&mut self, server: u32) -> Result<Option<u64>, Error> {
        let request = Migrate { server: ServerId(server), force: false };
        let mut preparation = self.placement.begin_preparation(&a());
        let owner = self.placement.movable(&a())?.newest();
        let expected_in = self.sessions[&server].0;
        preparation.flushed = Some(Flushed { owner, expected_in, can_commit: true });
        if !self.placement.admit_move(&a(), &request, &preparation, self.now)? {
            return Ok(None);
        }
        self.placement.migrate(&a(), &request, &preparation, self.now)
    }

    fn make(&mut self, planned: &Move) -> bool {
        let preparation = self.placement.begin_preparation(&planned.tenant);
        self.placement.make(planned, &preparation, self.now)
    }

    fn next_call(&mut self, name: &TenantName) -> Option<Call> {
        self.placement.hand_over_if_stuck(name, self.now);
        self.placement.next_call(name, self.now)
    }

    /// Has a call's server carry it out.
    fn run(&mut self, name: &TenantName, call: &Call, receipts: &[Receipt]) -> Outcome {
        let &Call { generation, ref run, .. } = call;
        let tenant = name.clone();
        match call.action.clone() {
            Action::Inspect => self.model.inspect(name, receipts),
            Action::Attach { session, purpose, force, restores, last_root } => {
                let receipts = receipts.to_vec();
                self.model.attach(
                    run.server,
                    &Attach {
                        tenant,
                        generation,
                        session,
                        purpose,
                        receipts,
                        force,
                        restores,
                        last_root,
                    },
                )
            }
            Action::Detach | Action::Stop { .. } => self.model.detach(run.server, name, generation),
            Action::Commit { session, change } => {
                let unix_ms = self.placement.unix_ms();
                self.model
                    .commit(run.server, &Commit { tenant, generation, session, change, unix_ms })
            }
            Action::HandOver { .. } => self.model.hand_over(run.server, name, generation),
            Action::Purge => self.model.purge(run.server, name, generation),
        }
    }

    /// Answers the next call with `outcome`, or else as the model does.
    fn answer(&mut self, name: &TenantName, outcome: Option<Outcome>) -> Call {
        let call = self.next_call(name).expect("no call is due");
        let tested = self.placement.tenants[name].receipts();
        let outcome = &outcome.unwrap_or_else(|| self.run(name, &call, &tested));
        self.placement.answered(name, &call, &tested, outcome, self.now);
        if let Some(owner) = self.placement.tenants[name].lease_holder() {
            self.model.renew(owner.server, &[(name.clone(), Some(owner.generation))]);
        }
        call
    }

    fn obey(&mut self, name: &TenantName) -> Call {
        self.answer(name, None)
    }

    fn revoke(&mut self, name: &TenantName) -> Option<Revocation> {
        self.placement.make_revocations(std::slice::from_ref(name), self.now).pop()
    }

    /// Makes every call and revocation that is due, and returns the calls.
    fn converge(&mut self, name: &TenantName) -> Vec<Call> {
        let mut calls = Vec::new();
        while calls.len() < 100 {
            if self.next_call(name).is_some() {
                calls.push(self.obey(name));
            } else if let Some(revocation) = self.revoke(name) {
                self.placement.make_effective(revocation.id, self.now);
                self.placement.withdraw_revocation(revocation.id);
                self.heartbeat(self.placement.tenants[name].server().0);
            } else {
                return calls;
            }
        }
        panic!("the calls never end: {:?}", &calls[90..]);
    }

    /// Converges, and returns the last attach of that.
    fn attach(&mut self, name: &TenantName) -> Call {
        let mut calls = self.converge(name).into_iter();
        calls.rfind(|call| matches!(call.action, Action::Attach { .. })).expect("no attach was due")
    }

    /// Every record, as a backup would have it now.
    fn records(&self) -> Records {
        let Placement { tenants, roster, policy, .. } = &self.placement;
        let tenants = tenants.iter().map(|(name, it)| (name.clone(), it.record(policy.cluster_id)));
        let ids = self.boots.keys().map(|&id| ServerId(id));
        let servers = ids.filter_map(|id| Some((id, roster.record(id)?.clone())));
        Records { tenants: tenants.collect(), servers: servers.collect(), ..Records::default() }
    }

    /// Starts another term on these records, as a storage gives them back.
    fn restore(&mut self, mut records: Records) {
        records.tenants = serde_json::from_value(serde_json::json!(records.tenants)).unwrap();
        let mut policy = self.placement.policy.clone();
        policy.seed += 1;
        self.placement = Placement::new(records, policy, self.now);
    }

    /// The server and generation in which the leader renews `a`.
    fn lease(&self) -> Option<(u32, u64)> {
        let owner = self.placement.tenant(&a())?.lease_holder()?;
        Some((owner.server.0, owner.generation.0))
    }

    fn is_confirmed(&self) -> bool {
        self.placement.route(&a(), self.now).is_some_and(|answer| !answer.unconfirmed)
    }
}

fn name(text: &str) -> TenantName {
    text.parse().unwrap()
}

fn a() -> TenantName {
    name("a")
}

fn corrupt() -> Option<Outcome> {
    Some(Outcome::Blocked(Obstacle::Corrupt { why: "it is damaged".into(), etag: "e".into() }))
}

fn creation() -> Request {
    Request::Create(Default::default())
}
