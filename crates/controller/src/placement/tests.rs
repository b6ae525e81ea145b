mod balance;
mod failover;
mod rebuild;
mod survey;

use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::Index;
use tidewell_protocol::control::{Census, Lost, Outcome, StoreReach};
use tidewell_types::ErrorCode;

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
        let (server, (status, lost, is_sure, has_clients, loads)) =
            (ServerId(server), <_>::default());
        Heartbeat { server, boot, attempt: 0, status, lost, is_sure, store, has_clients, loads }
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

#[derive(Clone, Debug)]
enum Event {
    Create,
    Delete,
    Migrate {
        server: u32,
        force: bool,
    },
    RestartServer(u32),
    /// The servers of these bits register again at once. The others are known only by their records.
    RestartController(u8),
    OnlyHear(u32),
    /// Sends the call that is due.
    Send,
    /// Runs any call that was ever sent, however late and often, and may lose the answer.
    Land {
        call: Index,
        answer: bool,
    },
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        2 => Just(Event::Create),
        1 => Just(Event::Delete),
        1 => (0..3u32, any::<bool>()).prop_map(|(server, force)| Event::Migrate { server, force }),
        1 => (0..3u32).prop_map(Event::RestartServer),
        1 => prop_oneof![Just(0), Just(7), 1..7u8].prop_map(Event::RestartController),
        1 => (0..3u32).prop_map(Event::OnlyHear),
        4 => Just(Event::Send),
        8 => any::<(Index, bool)>().prop_map(|(call, answer)| Event::Land { call, answer }),
    ]
}

/// One name's remote index, by its rules, and the incarnations that have objects.
#[derive(Default)]
struct Bucket {
    generation: Generation,
    tenant: Option<Incarnation>,
    objects: BTreeSet<Incarnation>,
}

impl Bucket {
    fn found(&self) -> Option<Outcome> {
        self.tenant.map(|incarnation| Outcome::Found { incarnation, stored: self.generation })
    }

    fn run(&mut self, call: &Call) -> Option<Outcome> {
        let attach = match call.action {
            Action::Detach => return None,
            Action::Purge { .. } => {
                self.objects.retain(|&incarnation| Some(incarnation) == self.tenant);
                return None;
            }
            Action::Inspect => return Some(self.found().unwrap_or(Outcome::Deleted)),
            Action::Attach(intent) => Some(intent),
            Action::Tombstone(meant) if self.tenant > Some(meant) => return self.found(),
            Action::Tombstone(_) => None,
        };
        if attach.is_none() && call.generation <= self.generation {
            let superseded = Outcome::Superseded { stored: self.generation };
            return Some(if self.tenant.is_some() { superseded } else { Outcome::Deleted });
        }
        if call.generation < self.generation {
            return Some(Outcome::Superseded { stored: self.generation });
        }
        self.tenant = match attach {
            Some(Intent::Existing(tenant)) if self.tenant != Some(tenant) => {
                return Some(Outcome::Deleted);
            }
            Some(_) => self.tenant.or(Some(Incarnation(call.generation.0))),
            None => None,
        };
        self.generation = call.generation;
        self.objects.extend(self.tenant);
        Some(self.tenant.map_or(Outcome::Deleted, |incarnation| Outcome::Attached { incarnation }))
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn late_calls_and_restarts_never_share_a_generation_nor_mix_up_incarnations(
        events in prop::collection::vec(event(), 0..120),
    ) {
        let (mut world, mut bucket, tenant) = (World::new(3), Bucket::default(), name("a"));
        let mut saved = world.placement.take_changed();
        let mut holders = HashMap::new();
        let mut sent: Vec<Call> = Vec::new();
        // While the user wants the tenant: the generation of its create.
        let mut created = None;
        let mut registered = [true; 3];

        for (event, boot) in events.into_iter().zip(1000..) {
            let mut given = None;
            match event {
                Event::Create if world.create(&tenant, None) => {
                    created = created.or(world.placement.record(&tenant).map(|it| it.generation));
                }
                Event::Delete if world.placement.delete(&tenant).is_ok() => created = None,
                Event::Migrate { server, force } => {
                    _ = world.placement.migrate(&tenant, &Migrate { server: ServerId(server), force });
                }
                Event::RestartServer(server) => {
                    registered[server as usize] = true;
                    given = world.register(server, boot).unwrap().pop().map(|attach| Call {
                        tenant: attach.tenant,
                        generation: attach.generation,
                        action: Action::Attach(attach.intent),
                        run: Run { server: ServerId(server), boot, url: String::new() },
                        attempt: attach.attempt,
                    });
                }
                Event::RestartController(back) => {
                    let mut latest = saved.clone();
                    latest.tenants.drain(..latest.tenants.len().saturating_sub(1));
                    world.placement = Placement::new(latest, TIMING, world.now);
                    world.placement.accept_census(&Census::default(), ServerId(0));
                    for (server, boot) in (0..).zip(world.boots.clone()) {
                        registered[server as usize] = back & (1 << server) != 0;
                        if registered[server as usize] {
                            world.register(server, boot).unwrap();
                        }
                    }
                }
                Event::OnlyHear(server) => {
                    world.now += SILENCE;
                    let is_known = world.heartbeat(server, world.boots[server as usize], vec![]);
                    prop_assert_eq!(is_known, registered[server as usize]);
                }
                Event::Send => given = world.next_call(&tenant),
                Event::Land { call, answer } if !sent.is_empty() => {
                    // Recent calls are likelier, or little would ever finish.
                    let call = &sent[sent.len() - 1 - call.index(sent.len()).pow(2) / sent.len()];
                    let outcome = bucket.run(call);
                    if answer {
                        world.placement.answered(call, outcome, world.now);
                    }
                }
                Event::Create | Event::Delete | Event::Land { .. } => {}
            }
            let changed = world.placement.take_changed();
            saved.tenants.extend(changed.tenants);
            saved.servers.extend(changed.servers);

            let writes = |call: &&Call| matches!(call.action, Action::Attach(_) | Action::Tombstone(_));
            if let Some(call) = given.as_ref().filter(writes) {
                // Any server may write a tombstone, but none in a generation that one attaches with.
                let run = (call.run.server, world.boots[call.run.server.0 as usize]);
                prop_assert_eq!(call.run.boot, run.1, "the call is for a run that was replaced");
                let holder = Some(run).filter(|_| !matches!(call.action, Action::Tombstone(_)));
                prop_assert_eq!(*holders.entry(call.generation).or_insert(holder), holder);
            }
            sent.extend(given);
            if let Some(route) = world.placement.route(&tenant) {
                prop_assert_eq!(Some(route.incarnation), bucket.tenant);
                prop_assert!(created.is_some_and(|created| route.incarnation.0 >= created.0));
            }
        }

        for (server, boot) in (0..).zip(world.boots.clone()) {
            if !world.heartbeat(server, boot, vec![]) {
                world.register(server, boot).unwrap();
            }
        }
        for _ in 0..10 {
            if let Some(call) = world.next_call(&tenant) {
                world.placement.answered(&call, bucket.run(&call), world.now);
            }
        }
        prop_assert_eq!(world.placement.unfinished().len(), 0);
        prop_assert_eq!(world.placement.route(&tenant).is_some(), created.is_some());
        prop_assert_eq!(bucket.tenant.is_some(), created.is_some());
        prop_assert_eq!(bucket.objects, bucket.tenant.into_iter().collect());
        let servers = world.placement.roster().describe(world.now);
        let load: u64 = servers.iter().map(|server| server.tenants).sum();
        prop_assert_eq!(load, u64::from(created.is_some()));
    }
}
