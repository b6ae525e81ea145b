//! Which bucket a leader takes for the cluster's.

use tidewell_protocol::bucket::{Admission, BucketReport, Evidence, Objection, Registration};

use super::failover::Seems::{Dead, Well};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

impl World {
    fn offer(&mut self, url: &str, id: Option<&str>, evidence: Evidence) -> Option<Objection> {
        self.offer_after(None, url, id, evidence)
    }

    fn offer_after(
        &mut self,
        former_url: Option<&str>,
        url: &str,
        id: Option<&str>,
        evidence: Evidence,
    ) -> Option<Objection> {
        let (address, holding) = <_>::default();
        let (server, boot) = (ServerId(url.len() as u32), 100);
        let run = Register { server, boot, attempt: 1, address, url: "http://a".into(), holding };
        let (id, former_url) = (id.map(String::from), former_url.map(String::from));
        let bucket = Some(BucketReport {
            url: url.into(),
            id,
            evidence,
            former_url,
            endpoint: None,
            challenge: None,
        });
        match self
            .placement
            .admit(&Registration { run, bucket }, Sighting::Unknown, self.now)
            .unwrap()
        {
            Admission::Admitted(_) => None,
            Admission::Withheld(objection) => Some(objection),
        }
    }

    /// A server with the cluster's label starts. It has written a challenge if there is a sighting.
    fn start_at(
        &mut self,
        server: u32,
        endpoint: Option<u32>,
        sighting: Option<Sighting>,
    ) -> Option<Objection> {
        let (server, (address, holding)) = (ServerId(server), <_>::default());
        let run =
            Register { server, boot: 100, attempt: 1, address, url: "http://a".into(), holding };
        let (url, id, challenge) = ("s3://b".into(), Some("1".into()), sighting.map(|_| 7));
        let evidence = if self.placement.roster.bucket().is_some() {
            Evidence::InUse
        } else {
            Evidence::Admitted
        };
        let bucket =
            Some(BucketReport { url, id, evidence, former_url: None, endpoint, challenge });
        let sighting = sighting.unwrap_or(Sighting::Unknown);
        match self.placement.admit(&Registration { run, bucket }, sighting, self.now).unwrap() {
            Admission::Admitted(_) => None,
            Admission::Withheld(objection) => Some(objection),
        }
    }

    fn is_refused(&mut self, url: &str, id: Option<&str>, evidence: Evidence) -> bool {
        matches!(self.offer(url, id, evidence), Some(Objection::Wrong { .. }))
    }
}

#[test]
fn after_lost_records_a_mistyped_server_that_comes_first_does_not_decide() {
    for (evidence, wait) in [(Evidence::Admitted, Duration::ZERO), (Evidence::InUse, 2 * SECOND)] {
        let mut world = World::new(0);
        world.now += wait;
        assert_eq!(world.offer("s3://b/prd", None, Evidence::Empty), Some(Objection::Early));
        assert_eq!(world.offer("s3://b/prod", Some("1"), evidence), None);
        world.now += HOUR;
        assert!(world.is_refused("s3://b/prd", None, Evidence::Empty));
    }
}

#[test]
fn a_bucket_of_the_same_name_in_another_store_is_refused_by_the_next_leader_too() {
    let mut world = World::new(0);
    assert_eq!(world.offer("s3://b", Some("1"), Evidence::Admitted), None);
    world.placement = Placement::new(world.placement.take_changed(), TIMING, world.now);
    assert!(world.is_refused("s3://b", Some("2"), Evidence::InUse));
    assert!(world.is_refused("s3://b", None, Evidence::Empty));
    assert_eq!(world.offer("s3://b", Some("1"), Evidence::InUse), None);
}

#[test]
fn records_from_before_there_were_labels_admit_no_empty_bucket() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    world.now += HOUR;
    assert!(world.is_refused("s3://b/prd", None, Evidence::Empty));
    let objection = world.offer("s3://b/prod", None, Evidence::InUse);
    assert_eq!(objection, Some(Objection::Unlabelled { id: None }));
}

#[test]
fn an_operator_who_names_a_copy_moves_the_cluster_there_and_nowhere_else() {
    let mut world = World::new(0);
    let copy = || Evidence::CopyOf("s3://old".into());
    assert_eq!(world.offer("s3://old", Some("1"), Evidence::Admitted), None);
    assert!(world.is_refused("s3://newer", Some("1"), copy()));
    world.placement.name_bucket(Some("s3://newer/"));
    assert!(world.is_refused("s3://newer", None, Evidence::Empty));
    assert_eq!(world.offer("s3://newer", Some("1"), copy()), None);
    world.placement.name_bucket(None);
    assert!(world.is_refused("s3://old", Some("1"), Evidence::InUse));
}

#[test]
fn a_mistyped_server_does_not_decide_by_starting_first_long_after_the_leader() {
    let mut world = World::new(0);
    world.now += HOUR;
    assert_eq!(world.offer("s3://b/prd", None, Evidence::Empty), Some(Objection::Early));
    world.now += 2 * SECOND;
    assert_eq!(world.offer("s3://b/prd", None, Evidence::Empty), Some(Objection::Early));
    assert_eq!(world.offer("s3://b/prod", Some("1"), Evidence::InUse), None);
    assert!(world.is_refused("s3://b/prd", None, Evidence::Empty));
}

#[test]
fn after_lost_records_an_empty_bucket_of_the_right_name_in_another_store_does_not_decide() {
    let mut world = World::new(0);
    world.placement.name_bucket(Some("s3://b"));
    assert_eq!(
        world.offer("s3://b", None, Evidence::Empty),
        Some(Objection::Early),
        "it was admitted"
    );
    world.now += 2 * SECOND;
    assert_eq!(world.offer("s3://b", Some("1"), Evidence::InUse), None);
    world.now += HOUR;
    assert!(world.is_refused("s3://b", None, Evidence::Empty));
}

#[test]
fn a_server_that_had_another_bucket_decides_only_if_the_operator_names_its_new_one() {
    for (named, former, is_refused) in [
        (None, "s3://a", true),
        (None, "s3://b", true),
        (Some("s3://b"), "s3://b", true),
        (Some("s3://b"), "s3://a", false),
    ] {
        let mut world = World::new(0);
        world.placement.name_bucket(named);
        world.offer_after(Some(former), "s3://b", None, Evidence::Empty);
        world.now += HOUR;
        let objection = world.offer_after(Some(former), "s3://b", None, Evidence::Empty);
        assert_eq!(matches!(objection, Some(Objection::Wrong { .. })), is_refused, "{objection:?}");

        // Once the cluster's bucket is known, a server that has come to it is welcome.
        assert_eq!(world.offer("s3://b", Some("1"), Evidence::Admitted), None);
        assert_eq!(world.offer_after(Some("s3://a"), "s3://b", Some("1"), Evidence::InUse), None);
    }
}

#[test]
fn a_removed_run_that_old_records_never_knew_stays_out_though_it_sends_no_heartbeat_first() {
    let (url, mut world) = ("s3://a", World::new(0));
    let server = ServerId(url.len() as u32);
    let offer = |world: &mut World, boot, evidence| {
        let (address, holding) = <_>::default();
        let run = Register { server, boot, attempt: 1, address, url: "http://a".into(), holding };
        let bucket = Some(BucketReport {
            url: url.into(),
            id: Some("1".into()),
            evidence,
            former_url: None,
            endpoint: None,
            challenge: None,
        });
        let admission =
            world.placement.admit(&Registration { run, bucket }, Sighting::Unknown, world.now);
        assert!(matches!(admission, Ok(Admission::Admitted(_))));
        world.placement.roster.duty(server).is_some()
    };
    assert!(offer(&mut world, 100, Evidence::Admitted));
    let backup = world.placement.take_changed();
    assert!(offer(&mut world, 101, Evidence::InUse));
    world.restore(backup);
    world.now += SILENCE;
    world.placement.dismiss(server).unwrap();
    assert_eq!(world.placement.remove_if_drained(server, world.now), Ok(true));

    assert!(!offer(&mut world, 101, Evidence::Admitted), "it joined without a restart");
    assert!(offer(&mut world, 102, Evidence::InUse));
}

#[test]
fn only_an_endpoint_that_the_records_lack_needs_a_challenge() {
    let mut world = World::new(0);
    assert_eq!(world.start_at(0, None, None), None);
    // A server of an earlier version is no witness.
    assert_eq!(world.start_at(1, Some(10), None), None);
    world.placement = Placement::new(world.placement.take_changed(), TIMING, world.now);
    assert_eq!(world.start_at(2, Some(10), None), None);
    assert_eq!(world.start_at(3, None, None), None);
    assert_eq!(world.start_at(4, Some(11), None), Some(Objection::Unproven));
    assert_eq!(world.start_at(4, Some(11), Some(Sighting::Found)), None);
    assert_eq!(world.start_at(5, Some(11), None), None);
}

#[test]
fn a_refused_endpoint_waits_a_minute_for_a_witness_and_shuts_out_no_known_one_afterwards() {
    let (mut world, missed) = (World::new(0), Some(Sighting::MissedBy(ServerId(0))));
    assert_eq!(world.start_at(0, Some(10), None), None);
    for endpoint in [11, 12] {
        assert!(matches!(world.start_at(1, Some(endpoint), missed), Some(Objection::Wrong { .. })));
    }
    world.now += 59 * SECOND;
    assert_eq!(world.start_at(1, Some(11), Some(Sighting::Unknown)), Some(Objection::Early));
    assert_eq!(world.start_at(2, Some(12), Some(Sighting::Found)), None);
    assert_eq!(world.start_at(3, Some(13), Some(Sighting::Unknown)), None);
    world.now += SECOND;
    assert_eq!(world.start_at(1, Some(11), Some(Sighting::Unknown)), None);
    assert_eq!(world.start_at(0, Some(10), None), None);
}

#[test]
fn a_new_endpoint_waits_for_a_slow_witness_only_while_that_is_well_and_at_most_ten_seconds() {
    for (is_heard, seconds) in [(true, 10), (false, TIMING.silence.as_secs())] {
        let mut world = World::new(0);
        assert_eq!(world.start_at(0, Some(10), None), None);
        for _ in 0..seconds {
            assert_eq!(world.start_at(1, Some(11), Some(Sighting::Late)), Some(Objection::Early));
            world.now += SECOND;
            if is_heard {
                world.start_at(0, Some(10), None);
            }
        }
        assert_eq!(world.start_at(1, Some(11), Some(Sighting::Late)), None);
    }
}

/// Server 0 has a tenant and has ended 3 s ago. Server 1 is well, and is a witness.
fn with_an_ended_owner() -> World {
    let mut world = World::with_tenants(&[1, 0], true);
    assert_eq!([0, 1].map(|id| world.start_at(id, Some(10), None)), [None, None]);
    world.pass(10, &[Well, Well]);
    world.pass(3, &[Dead, Well]);
    world
}

/// Given up: it is then admitted unconfirmed, and might keep them on a replica.
#[test]
#[should_panic(expected = "it was failed over")]
fn a_restarted_server_keeps_its_tenants_while_it_waits_for_a_slow_witness() {
    let mut world = with_an_ended_owner();
    assert_eq!(world.start_at(0, Some(11), None), Some(Objection::Unproven));
    for _ in 0..5 {
        world.pass(2, &[Dead, Well]);
        assert_eq!(world.start_at(0, Some(11), Some(Sighting::Late)), Some(Objection::Early));
    }
    world.pass(2, &[Dead, Well]);
    assert_eq!(world.start_at(0, Some(11), Some(Sighting::Late)), None);
    world.pass(10, &[Well, Well]);
    assert_eq!(world.counts(), [1, 0], "it was failed over");
}

#[test]
fn a_challenge_that_fails_or_never_ends_does_not_prevent_a_failover() {
    // The new run is refused, and its supervisor starts it again.
    let mut world = with_an_ended_owner();
    for sighting in [None, Some(Sighting::MissedBy(ServerId(1))), None] {
        assert!(world.start_at(0, Some(11), sighting).is_some());
    }
    world.pass(1, &[Dead, Well]);
    assert_eq!(world.counts(), [0, 1]);

    // It ends while it waits, once or again and again.
    for (starts, seconds) in [(1, 5), (17, 1)] {
        let mut world = with_an_ended_owner();
        for _ in 0..starts {
            assert_eq!(world.start_at(0, Some(11), None), Some(Objection::Unproven));
            world.pass(seconds, &[Dead, Well]);
        }
        assert_eq!(world.counts(), [0, 1]);
    }
}

/// A server reports the same of a restored label as of another cluster's bucket with the same name.
#[test]
#[should_panic(expected = "it was refused")]
fn a_server_is_admitted_although_a_restore_brought_back_an_earlier_label() {
    let mut world = World::new(0);
    assert_eq!(world.offer("s3://b", Some("new"), Evidence::Admitted), None);
    // The way round is to delete the label.
    let objection = world.offer("s3://b", None, Evidence::InUse);
    assert_eq!(objection, Some(Objection::Unlabelled { id: Some("new".into()) }));
    assert!(!world.is_refused("s3://b", Some("earlier"), Evidence::InUse), "it was refused");
}
