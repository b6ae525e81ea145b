//! One user creates, moves and deletes one name, while calls land late and processes restart.
//!
//! The controller always restarts from its latest record, and never from an older backup.

use proptest::prelude::*;
use proptest::sample::Index;
use tidewell_protocol::http::RouteAnswer;

use super::*;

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
    /// The owner on record checks the index, and reports what it has found.
    CheckOwner,
    /// Sends the call that is due.
    Send,
    /// A server takes an order to delete and ends its attachment, but writes nothing yet.
    Admit(Index),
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
        2 => Just(Event::CheckOwner),
        4 => Just(Event::Send),
        1 => any::<Index>().prop_map(Event::Admit),
        8 => any::<(Index, bool)>().prop_map(|(call, answer)| Event::Land { call, answer }),
    ]
}

/// The controller, the servers and the bucket, and what the user is entitled to expect of them.
struct Scene {
    world: World,
    bucket: Bucket,
    tenant: TenantName,
    saved: Records,
    /// The run of a server that each generation was given to.
    holders: HashMap<Generation, (ServerId, u64)>,
    /// Every call, with how often its server had registered when it was sent.
    sent: Vec<(Call, u32)>,
    registrations: [u32; 3],
    is_registered: [bool; 3],
    /// The generations whose owners have begun a deletion.
    resigned: HashSet<Generation>,
    /// The user's request to delete, while it waits.
    deletion: Option<Deletion>,
    /// Whether the user's last request was for the tenant to exist.
    is_wanted: bool,
    /// Whether the controller has restarted while that request was unanswered.
    may_be_dropped: bool,
    /// Whether a deletion has been ordered, and no route has been confirmed since.
    may_die: bool,
    /// Whether a creation has been asked for since the last tombstone.
    may_be_born: bool,
    /// The incarnations that an order to delete has named.
    condemned: HashSet<Incarnation>,
    /// The incarnations whose deletion has been confirmed are all below this.
    buried_below: Generation,
}

impl Scene {
    fn new() -> Scene {
        let mut world = World::new(3);
        Scene {
            saved: world.placement.take_changed(),
            world,
            bucket: Bucket::default(),
            tenant: name("a"),
            holders: HashMap::new(),
            sent: Vec::new(),
            registrations: [0; 3],
            is_registered: [true; 3],
            resigned: HashSet::new(),
            deletion: None,
            is_wanted: false,
            may_be_dropped: false,
            may_die: false,
            may_be_born: false,
            condemned: HashSet::new(),
            buried_below: Generation(0),
        }
    }

    fn play(&mut self, event: Event, boot: u64) {
        let Scene { world, tenant, .. } = self;
        match event {
            // A creation that finds the tenant there changes nothing, so a deletion may overtake it.
            Event::Create if world.create(tenant, None) && self.deletion.is_none() => {
                self.is_wanted = true;
                let life = world.placement.record(tenant).unwrap().life;
                self.may_be_born |= matches!(life, Life::Creating(_));
                // An old record may be of a tenant that a dropped deletion has deleted after all.
                self.may_be_dropped = !world.placement.is_confirmed(tenant);
            }
            Event::Create => {}
            Event::Delete => {
                self.deletion.get_or_insert(Deletion::new(None, false));
                (self.is_wanted, self.may_be_dropped) = (false, false);
            }
            Event::Migrate { server, force } => {
                _ = world.placement.migrate(tenant, &Migrate { server: ServerId(server), force });
            }
            Event::RestartServer(server) => self.register(server, boot),
            Event::RestartController(back) => self.restart_controller(back),
            Event::OnlyHear(server) => {
                world.now += SILENCE;
                let is_known = world.heartbeat(server, world.boots[server as usize], vec![]);
                assert_eq!(is_known, self.is_registered[server as usize]);
            }
            Event::CheckOwner => self.check_owner(),
            Event::Send => {
                let due = world.next_call(tenant);
                due.into_iter().for_each(|call| self.send(call));
            }
            Event::Admit(call) if !self.sent.is_empty() => _ = self.admit(self.pick(call)),
            Event::Land { call, answer } if !self.sent.is_empty() => {
                self.land(self.pick(call), answer);
            }
            Event::Admit(_) | Event::Land { .. } => {}
        }
        self.observe();
    }

    /// Recent calls are likelier, or little would ever finish.
    fn pick(&self, call: Index) -> usize {
        self.sent.len() - 1 - call.index(self.sent.len()).pow(2) / self.sent.len()
    }

    fn register(&mut self, server: u32, boot: u64) {
        self.is_registered[server as usize] = true;
        self.registrations[server as usize] += 1;
        for Attach { tenant, generation, attempt, intent, .. } in
            self.world.register(server, boot).unwrap()
        {
            let run = Run { server: ServerId(server), boot, url: String::new() };
            self.send(Call { tenant, generation, action: Action::Attach(intent), run, attempt });
        }
    }

    fn restart_controller(&mut self, back: u8) {
        let life = self.world.placement.record(&self.tenant).map(|record| record.life);
        self.may_be_dropped |=
            self.deletion.take().is_some() || matches!(life, Some(Life::Creating(_)));
        let mut latest = self.saved.clone();
        latest.tenants.drain(..latest.tenants.len().saturating_sub(1));
        self.world.restore(latest);
        self.world.take_census(&self.bucket);
        self.is_registered = [false; 3];
        for server in (0..3).filter(|server| back & (1 << server) != 0) {
            self.register(server, self.world.boots[server as usize]);
        }
    }

    fn check_owner(&mut self) {
        let Some(&TenantRecord { life: Life::Attached(_), server, generation, .. }) =
            self.world.placement.record(&self.tenant)
        else {
            return;
        };
        let stored = self.bucket.generation;
        let is_owner = stored == generation
            && self.bucket.tenant.is_some()
            && !self.resigned.contains(&generation);
        let lost = (!is_owner).then(|| Lost { tenant: self.tenant.clone(), generation, stored });
        let (lost, plain) = (Vec::from_iter(lost), self.world.plain_heartbeat(server.0));
        self.world.placement.heartbeat(&Heartbeat { is_sure: true, lost, ..plain }, self.world.now);
    }

    fn send(&mut self, call: Call) {
        let server = call.run.server;
        if matches!(call.action, Action::Attach(_) | Action::Delete(_)) {
            // Only the run that a generation was given to may attach with it, or delete from it.
            let run = (server, self.world.boots[server.0 as usize]);
            assert_eq!(call.run.boot, run.1, "the call is for a run that was replaced");
            assert_eq!(*self.holders.entry(call.generation).or_insert(run), run);
        }
        if let Action::Delete(meant) = call.action {
            assert!(self.deletion.is_some(), "nobody has asked this leader for a deletion");
            self.may_die = true;
            self.condemned.insert(meant);
        }
        self.sent.push((call, self.registrations[server.0 as usize]));
    }

    /// A server refuses an order to delete once it has registered again, unless it has begun.
    fn admit(&mut self, number: usize) -> bool {
        let (call, registrations) = &self.sent[number];
        let Action::Delete(_) = call.action else { return true };
        if *registrations == self.registrations[call.run.server.0 as usize] {
            self.resigned.insert(call.generation);
        }
        self.resigned.contains(&call.generation)
    }

    fn land(&mut self, number: usize, answer: bool) {
        if !self.admit(number) {
            return;
        }
        let (call, before) = (&self.sent[number].0, self.bucket.tenant);
        let outcome = self.bucket.run(call);
        match (before, self.bucket.tenant) {
            (Some(_), None) => {
                assert!(self.may_die, "a tenant was deleted that nobody was asking to delete");
                self.may_be_born = false;
            }
            (None, Some(_)) => assert!(self.may_be_born, "a deleted name came back unasked"),
            (before, now) => assert_eq!(before, now),
        }
        if answer {
            self.world.placement.answered(call, outcome, self.world.now);
        }
    }

    /// Lets the waiting request go on, saves the records, and judges what a client would be told.
    fn observe(&mut self) {
        let Scene { world: World { placement, .. }, tenant, bucket, .. } = self;
        if let Some(request) = &mut self.deletion {
            match placement.delete(tenant, request) {
                Ok(false) => {}
                Ok(true) => {
                    assert_eq!(bucket.tenant, None, "a deletion was confirmed too early");
                    (self.deletion, self.buried_below) = (None, bucket.generation);
                }
                Err(refusal) => {
                    // A creation that a restart dropped may land at any time, and is not served.
                    assert_eq!(refusal.code, ErrorCode::NoSuchTenant);
                    (self.deletion, self.may_be_dropped) = (None, self.may_be_born);
                    assert!(bucket.tenant.is_none() || self.may_be_born);
                }
            }
        }
        let changed = placement.take_changed();
        self.saved.tenants.extend(changed.tenants);
        self.saved.servers.extend(changed.servers);

        if let Some(RouteAnswer { route, unconfirmed }) = placement.answer(tenant) {
            let may_be_dead = unconfirmed && self.condemned.contains(&route.incarnation);
            assert!(may_be_dead || Some(route.incarnation) == bucket.tenant, "{route:?} is wrong");
            assert!(route.incarnation.0 >= self.buried_below.0, "{route:?} is back");
            self.may_die &= unconfirmed;
            // From now on the tenant may not be taken for one whose creation was dropped.
            self.may_be_born &= unconfirmed;
        }
    }

    /// Every server is in touch, and every call that is due lands and is answered.
    fn settle(&mut self) {
        for (server, boot) in (0..).zip(self.world.boots.clone()) {
            if !self.world.heartbeat(server, boot, vec![]) {
                self.register(server, boot);
            }
        }
        for _ in 0..15 {
            if let Some(call) = self.world.next_call(&self.tenant) {
                self.send(call);
                self.land(self.sent.len() - 1, true);
            } else {
                self.check_owner();
            }
            self.observe();
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn late_calls_and_restarts_share_no_generation_and_create_or_delete_only_what_is_asked_for(
        events in prop::collection::vec(event(), 0..120),
    ) {
        let mut scene = Scene::new();
        events.into_iter().zip(1000..).for_each(|(event, boot)| scene.play(event, boot));
        scene.settle();
        // A request is repeated only if a restart may have dropped it. A creation that was dropped
        // is finished before its tenant is deleted, since it could otherwise land afterwards.
        let is_wanted = scene.is_wanted;
        if scene.may_be_dropped {
            if is_wanted || scene.may_be_born {
                scene.play(Event::Create, 0);
                scene.settle();
            }
            if !is_wanted {
                scene.play(Event::Delete, 0);
                scene.settle();
            }
        }
        // What has been confirmed is final, whatever is still on its way.
        (0..scene.sent.len()).for_each(|number| scene.land(number, true));
        scene.settle();

        let Scene { world, bucket, tenant, .. } = scene;
        prop_assert_eq!(world.placement.unfinished().len(), 0);
        prop_assert_eq!(world.placement.route(&tenant).is_some(), is_wanted);
        prop_assert_eq!(bucket.tenant.is_some(), is_wanted);
        prop_assert_eq!(bucket.objects, bucket.tenant.into_iter().collect());
        let servers = world.placement.roster().describe(world.now);
        let load: u64 = servers.iter().map(|server| server.tenants).sum();
        prop_assert_eq!(load, u64::from(is_wanted));
    }
}
