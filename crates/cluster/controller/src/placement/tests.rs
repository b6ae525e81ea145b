mod balance;
mod bucket;
mod deletion;
mod failover;
mod floors;
mod late_calls;
mod rebuild;
mod restores;
mod room;
mod survey;
mod tombstones;

use std::time::Duration;

use tidewell_protocol::control::{Census, Lost, Outcome, StoreReach};
use tidewell_types::{ErrorCode, Incarnation};

use super::*;

const SILENCE: Duration = Duration::from_secs(3);
const HOUR: Duration = Duration::from_secs(3600);
const TIMING: Timing = Timing {
    silence: SILENCE,
    failover: Duration::from_millis(4500),
    hold: HOUR,
    handover: HOUR,
    operation: HOUR,
    rebalance: Duration::from_secs(30),
    second_purge: HOUR,
};

/// A placement, a clock, and the latest boot of each server.
struct World {
    placement: Placement,
    now: Instant,
    boots: Vec<u64>,
}

impl World {
    fn new(servers: u32) -> World {
        let now = Instant::now();
        let placement = Placement::new(Records::default(), TIMING, now);
        let mut world = World { placement, now, boots: vec![0; servers as usize] };
        (0..servers).for_each(|server| _ = world.register(server, 100).unwrap());
        world.placement.accept_census(&Census::default(), ServerId(0));
        world
    }

    fn register(&mut self, server: u32, boot: u64) -> Result<Vec<Attach>, Error> {
        let (address, url) = (String::new(), format!("http://{server}"));
        let run =
            Register { server: ServerId(server), boot, attempt: 0, address, url, holding: vec![] };
        let assignments = self.placement.register(&run, self.now)?;
        self.boots[server as usize] = boot;
        Ok(assignments.tenants)
    }

    fn heartbeat(&mut self, server: u32, boot: u64, lost: Vec<Lost>) -> bool {
        let heartbeat = Heartbeat { boot, lost, ..self.plain_heartbeat(server) };
        self.placement.heartbeat(&heartbeat, self.now).registered
    }

    fn plain_heartbeat(&self, server: u32) -> Heartbeat {
        let (boot, store) = (self.boots[server as usize], StoreReach::Untested);
        let (server, (status, lost, is_sure, unchecked, has_clients, loads)) =
            (ServerId(server), <_>::default());
        Heartbeat {
            server,
            boot,
            attempt: 0,
            status,
            lost,
            is_sure,
            unchecked,
            store,
            has_clients,
            loads,
        }
    }

    fn create(&mut self, name: &TenantName, server: Option<u32>) -> bool {
        let request = CreateTenant { server: server.map(ServerId), ..<_>::default() };
        self.placement.create(name, &request, self.now).unwrap()
    }

    fn next_call(&mut self, name: &TenantName) -> Option<Call> {
        self.placement.hand_over_if_stuck(name, self.now);
        self.placement.next_call(name, self.now)
    }

    fn attach(&mut self, name: &TenantName) -> Call {
        let call = self.next_call(name).unwrap();
        self.placement.answered(
            &call,
            Some(Outcome::Attached { incarnation: Incarnation(1) }),
            self.now,
        );
        call
    }
}

fn name(text: &str) -> TenantName {
    text.parse().unwrap()
}

#[test]
fn tenants_go_to_the_least_loaded_live_server() {
    let mut world = World::new(3);
    world.create(&name("pinned"), Some(0));
    world.now += SILENCE;
    assert!(world.heartbeat(0, 100, vec![]) && world.heartbeat(2, 100, vec![]));
    let owners = ["a", "b", "c"].map(|tenant| {
        world.create(&name(tenant), None);
        world.attach(&name(tenant)).run.server.0
    });
    assert_eq!(owners, [2, 0, 2]);
}

#[test]
fn a_create_leaves_a_silent_server_unless_it_is_pinned_there() {
    let mut world = World::new(2);
    world.create(&name("free"), None);
    world.create(&name("pinned"), Some(0));
    world.now += SILENCE;
    world.heartbeat(1, 100, vec![]);
    let mut whither = |tenant| {
        world.next_call(&name(tenant)).map(|call| (call.run.server.0, call.generation.0)).unwrap()
    };
    assert_eq!([whither("free"), whither("pinned")], [(1, 2), (0, 1)]);
}

#[test]
fn only_a_new_run_raises_generations() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    let generations = [100, 7, 7, 8].map(|boot| world.register(0, boot).unwrap()[0].generation.0);
    assert_eq!(generations, [1, 2, 2, 3]);
}

#[test]
fn a_replaced_run_cannot_disturb_its_living_replacement() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    world.register(0, 7).unwrap();
    let before = world.placement.routes();

    assert_eq!(world.register(0, 100).unwrap_err().code, ErrorCode::Unavailable);
    let lost = Lost { tenant: name("a"), generation: Generation(2), stored: Generation(9) };
    assert!(!world.heartbeat(0, 100, vec![lost]));
    assert_eq!(world.placement.routes(), before);
    assert!(world.heartbeat(0, 7, vec![]));
}

#[test]
fn a_late_register_of_an_unknown_dead_run_does_not_lock_out_the_living_one() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.register(0, 99).unwrap();
    assert!(!world.heartbeat(0, 100, vec![]));
    world.now += SILENCE;
    assert_eq!(world.register(0, 100).unwrap()[0].generation, Generation(3));
    assert!(world.heartbeat(0, 100, vec![]));
}

#[test]
fn a_lost_attachment_is_made_again_above_the_index_and_only_once() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    let lost = Lost { tenant: name("a"), generation: Generation(1), stored: Generation(40) };
    world.heartbeat(0, 100, vec![lost.clone()]);
    assert_eq!(world.placement.served_route(&name("a")), Ok(None));
    assert_eq!(world.attach(&name("a")).generation, Generation(41));
    world.heartbeat(0, 100, vec![lost]);
    assert_eq!(world.next_call(&name("a")), None);
}

#[test]
fn the_loss_of_a_generation_that_old_records_never_knew_is_made_good_too() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    let lost = Lost { tenant: name("a"), generation: Generation(5), stored: Generation(6) };
    world.heartbeat(0, 100, vec![lost.clone()]);
    assert_eq!(world.attach(&name("a")).generation, Generation(7));
    world.heartbeat(0, 100, vec![lost]);
    assert_eq!(world.next_call(&name("a")), None);
}

#[test]
fn a_former_owner_is_told_when_it_comes_back() {
    let mut world = World::new(2);
    world.create(&name("a"), Some(0));
    world.attach(&name("a"));
    world.now += SILENCE;
    world.placement.migrate(&name("a"), &Migrate { server: ServerId(1), force: false }).unwrap();
    world.attach(&name("a"));
    assert_eq!(world.next_call(&name("a")), None);
    world.heartbeat(0, 100, vec![]);
    let call = world.next_call(&name("a")).unwrap();
    assert_eq!((call.action, call.run.server.0, call.generation.0), (Action::Detach, 0, 1));
}

/// One name's remote index, by its rules, and the incarnations that have objects.
#[derive(Default)]
struct Bucket {
    generation: Generation,
    tenant: Option<Incarnation>,
    objects: BTreeSet<Incarnation>,
}

impl Bucket {
    fn inspect(&self) -> Outcome {
        let stored = self.generation;
        let found = |incarnation| Outcome::Found { incarnation, stored };
        self.tenant.map_or(Outcome::Deleted { stored }, found)
    }

    fn run(&mut self, call: &Call) -> Option<Outcome> {
        let stored = self.generation;
        Some(match call.action {
            Action::Detach => return None,
            Action::Purge { .. } => {
                self.objects.retain(|&incarnation| Some(incarnation) == self.tenant);
                return None;
            }
            Action::Inspect { fence: true } if self.tenant.is_none() => {
                self.generation = stored.max(call.generation);
                self.inspect()
            }
            Action::Inspect { .. } | Action::ForceDelete(_) => self.inspect(),
            Action::Delete(meant) if self.tenant != Some(meant) => self.inspect(),
            Action::Delete(_) if call.generation != stored => Outcome::Superseded { stored },
            Action::Delete(_) => {
                (self.tenant, self.generation) = (None, after(stored));
                self.inspect()
            }
            Action::Attach(Intent::Existing(tenant)) if self.tenant != Some(tenant) => {
                Outcome::Deleted { stored }
            }
            Action::Attach(Intent::Create { seen, .. })
                if self.tenant.is_none() && stored > seen =>
            {
                Outcome::Deleted { stored }
            }
            Action::Attach(_) if call.generation < stored => Outcome::Superseded { stored },
            Action::Attach(_) => {
                let incarnation = *self.tenant.get_or_insert(Incarnation(call.generation.0));
                self.generation = call.generation;
                self.objects.insert(incarnation);
                Outcome::Attached { incarnation }
            }
        })
    }
}

impl World {
    /// Starts the controller again on these records, as a storage gives them back.
    fn restore(&mut self, Records { tenants, servers }: Records) {
        let tenants = serde_json::from_value(serde_json::to_value(tenants).unwrap()).unwrap();
        self.placement = Placement::new(Records { tenants, servers }, TIMING, self.now);
    }

    fn converge(&mut self, bucket: &mut Bucket) {
        while let Some(call) = self.next_call(&name("a")) {
            self.placement.answered(&call, bucket.run(&call), self.now);
        }
    }

    fn take_census(&mut self, bucket: &Bucket) {
        let mut census = Census::default();
        if bucket.tenant.is_some() { &mut census.living } else { &mut census.deleted }
            .push(name("a"));
        self.placement.accept_census(&census, ServerId(0));
    }

    /// Takes the first step of a request that names no incarnation.
    fn delete(&mut self, name: &TenantName) -> Result<bool, Error> {
        self.placement.delete(name, &mut Deletion::new(None, false))
    }
}
