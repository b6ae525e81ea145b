//! One user creates, moves and deletes one name, while calls land late, servers restart, and leaders
//! start from records of any age.

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

#[derive(Clone, Debug)]
enum Play {
    Create,
    Delete,
    Migrate(u32),
    HandOver(u32),
    RestartServer(u32),
    /// It starts from any backup. The servers of these bits register again at once.
    RestartLeader(Index, u8),
    OnlyHear(u32),
    Check(u32),
    /// Makes the revocation that is due, and waits for it.
    Revoke,
    /// Sends the call that is due.
    Send,
    /// Runs any call that was ever sent, however late and often, and may lose the answer.
    Land {
        call: Index,
        answer: bool,
    },
}

fn play() -> impl Strategy<Value = Play> {
    prop_oneof![
        2 => Just(Play::Create),
        2 => Just(Play::Delete),
        1 => (0..3u32).prop_map(Play::Migrate),
        1 => (0..3u32).prop_map(Play::RestartServer),
        1 => (any::<Index>(), 0..8u8).prop_map(|(backup, back)| Play::RestartLeader(backup, back)),
        1 => (0..3u32).prop_map(Play::OnlyHear),
        2 => (0..3u32).prop_map(Play::Check),
        2 => Just(Play::Revoke),
        2 => (0..3u32).prop_map(Play::HandOver),
        10 => Just(Play::Send),
        16 => (any::<Index>(), prop::bool::weighted(0.8))
            .prop_map(|(call, answer)| Play::Land { call, answer }),
    ]
}

/// The cluster, and what the user is entitled to expect of it.
struct Scene {
    world: World,
    backups: Vec<Records>,
    /// Every call, with its receipts and the seed of its leader's term.
    sent: Vec<(Call, Vec<Receipt>, u64)>,
    /// The generations that have opened, and whose leases an effective revocation has not ended.
    may_answer: BTreeSet<(ServerId, Generation)>,
    deletion: Option<JobId>,
    /// Whether a deletion has been asked for, and the tenant has not been served since.
    may_die: bool,
    /// Whether a creation has been asked for, and no deletion has been confirmed since.
    may_be_born: bool,
}

/// Recent things are likelier, or little would ever finish.
fn pick(index: Index, count: usize) -> usize {
    count - 1 - index.index(count).pow(3) / count.pow(2)
}

impl Scene {
    fn new() -> Scene {
        let world = World::new(3);
        Scene {
            backups: vec![world.records()],
            world,
            sent: Vec::new(),
            may_answer: BTreeSet::new(),
            deletion: None,
            may_die: false,
            may_be_born: false,
        }
    }

    fn play(&mut self, play: Play, boot: u64) {
        let world = &mut self.world;
        match play {
            Play::Create => self.may_be_born |= world.create(&a(), None).is_some(),
            Play::Delete if world.placement.settled_route(&a()).is_some() => {
                self.deletion = Some(world.request(DELETE));
                self.may_die = true;
            }
            Play::Migrate(server) => {
                let request = Migrate { server: ServerId(server), force: false };
                let preparation = world.placement.begin_preparation(&a());
                _ = world.placement.migrate(&a(), &request, &preparation, world.now);
            }
            Play::HandOver(server) => _ = world.hand_over(server),
            Play::RestartServer(server) => _ = world.register(server, boot).unwrap(),
            Play::RestartLeader(backup, back) => {
                world.restore(self.backups[pick(backup, self.backups.len())].clone());
                (0..3).filter(|id| back & (1 << id) != 0).for_each(|id| _ = world.reconnect(id));
                self.deletion = None;
            }
            Play::OnlyHear(server) => {
                world.now += SILENCE;
                world.heartbeat(server);
            }
            Play::Check(server) => world.check(server),
            Play::Revoke => {
                if let Some(revocation) = world.revoke(&a()) {
                    self.may_answer.retain(|&(_, generation)| !revocation.covers(&a(), generation));
                    world.placement.make_effective(revocation.id, world.now);
                }
            }
            Play::Send => {
                let call = world.next_call(&a());
                let Placement { tenants, policy, .. } = &world.placement;
                self.sent.extend(call.map(|call| (call, tenants[&a()].receipts(), policy.seed)));
            }
            Play::Land { call, answer } if !self.sent.is_empty() => {
                self.land(pick(call, self.sent.len()), answer);
            }
            Play::Delete | Play::Land { .. } => {}
        }
        self.observe();
    }

    fn land(&mut self, number: usize, answer: bool) {
        let (call, tested, term) = &self.sent[number];
        let world = &mut self.world;
        let server = call.run.server.0;
        let is_of_other_session = matches!(
            call.action,
            Action::Attach { session, .. } | Action::Stop { session } | Action::Commit { session, .. }
                | Action::HandOver { session, .. }
                if session != world.sessions[&server].0
        );
        if is_of_other_session || call.run.boot != world.boots[&server] {
            return;
        }
        let before = world.model.incarnation(&a());
        let outcome = &world.run(&a(), call, tested);
        match (before, world.model.incarnation(&a())) {
            (Some(_), None) => assert!(self.may_die, "a tenant was deleted unasked"),
            (None, Some(_)) => assert!(self.may_be_born, "a deleted name came back unasked"),
            (before, now) => assert_eq!(before, now),
        }
        if answer && *term == world.placement.policy.seed {
            world.placement.apply(&a(), Event::Answered { call, tested, outcome }, world.now);
        }
    }

    /// Judges what the leader has decided, and takes a backup.
    fn observe(&mut self) {
        let World { placement, model, now, .. } = &mut self.world;
        let generation_on =
            |server| Some(model.attachments.get(&(server, a()))?.head.receipt.generation);
        self.may_answer.retain(|&(server, generation)| generation_on(server) == Some(generation));
        let Some(tenant) = placement.tenant(&a()) else { return };
        let is_serving = matches!(tenant.state(), TenantState::Serving { .. });
        if is_serving || matches!(tenant.state(), TenantState::Committing { .. }) {
            let lower = self.may_answer.iter().find(|&&(_, it)| it < tenant.generation());
            assert_eq!(lower, None, "it may answer beside {:?}", tenant.newest());
        }
        if let Some(owner) = tenant.lease_holder() {
            model.renew(owner.server, &[(a(), Some(owner.generation))]);
            self.may_answer.insert((owner.server, owner.generation));
        }
        if let Some(answer) = placement.route(&a(), *now).filter(|it| !it.unconfirmed) {
            assert_eq!(Some(answer.route.incarnation), model.incarnation(&a()));
        }
        self.may_die &= !is_serving;
        if self.deletion.take_if(|job| self.world.result(*job) == Some(Ok(()))).is_some() {
            assert_eq!(
                self.world.model.incarnation(&a()),
                None,
                "a deletion was confirmed too early"
            );
            self.may_be_born = false;
        }
        self.backups.push(self.world.records());
    }

    /// Every server registers, and every call that is due lands and is answered.
    fn settle(&mut self) {
        self.world.now += RELIANCE;
        for server in 0..3 {
            self.world.reconnect(server);
            self.play(Play::Check(server), 0);
        }
        if let Some(head) = self.world.model.head(&a()) {
            self.world.placement.apply(&a(), Event::Read(Ok(head)), self.world.now);
        }
        for _ in 0..20 {
            let sent = self.sent.len();
            self.world.placement.review(self.world.now);
            self.play(Play::Send, 0);
            if self.sent.len() > sent {
                self.land(sent, true);
            }
            self.play(Play::Revoke, 0);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn late_calls_and_restarts_open_one_owner_at_a_time_and_create_or_delete_only_what_is_asked_for(
        plays in prop::collection::vec(play(), 0..200),
    ) {
        let mut scene = Scene::new();
        plays.into_iter().zip(1000..).for_each(|(play, boot)| scene.play(play, boot));
        scene.settle();
        // What has been confirmed is final, whatever is still on its way.
        let incarnation = scene.world.model.incarnation(&a());
        for number in 0..scene.sent.len() {
            scene.land(number, true);
            scene.observe();
        }
        scene.settle();

        let World { placement, model, now, .. } = scene.world;
        prop_assert_eq!(placement.unfinished().len(), 0);
        prop_assert_eq!(model.incarnation(&a()), incarnation);
        prop_assert_eq!(placement.settled_route(&a()).map(|it| it.incarnation), incarnation);
        let load: u64 = placement.servers(now).iter().map(|server| server.tenants).sum();
        prop_assert_eq!(load, u64::from(incarnation.is_some()));
    }
}
