//! A standby keeps another server's hot data on its disk, at no cost to its own tenants' data.

use std::collections::BTreeSet;

use tidewell_index::testing::Logged;
use tidewell_protocol::control::Standby;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_read, simulate};
use crate::warming::{PLACES, make_hot, pages, setup, spread_out, warm_places};

async fn stand_by(server: &Server, subjects: &[&Checked]) {
    let order = |subject: &&Checked| Standby {
        tenant: subject.tenant.namespace().tenant.clone(),
        incarnation: subject.tenant.incarnation(),
    };
    server.host.stand_by_for(&Vec::from_iter(subjects.iter().map(order)));
    sleep(5 * SECOND).await;
}

#[test]
fn a_standby_follows_flushes_and_compactions_without_writing_and_takes_over_warm() {
    simulate(async {
        let first = Server::new(setup());
        let mut subject = spread_out(&first, "t").await;
        make_hot(&subject, &[10_240, 30_720]).await;
        let second = first.neighbour();
        first.bucket.take_log();
        stand_by(&second, &[&subject]).await;
        assert!(!first.bucket.take_log().iter().any(Logged::is_write));
        assert!(second.host.tenants().is_empty());
        let files = second.local_files().len();

        subject.touch(pages()).await;
        subject.compact().await;
        sleep(3 * MINUTE).await;
        assert_eq!((files, second.local_files().len()), (2, 2), "the old images must go");
        subject.touch(pages()).await;
        subject.flush().await;
        sleep(3 * SECOND).await;

        // The leader takes it off the list before the attach arrives.
        second.host.stand_by_for(&[]);
        sleep(SECOND).await;
        let subject = subject.successor(&second).await;
        sleep(MINUTE).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [10_240, 30_720]);
    });
}

#[test]
fn a_standby_drops_its_files_when_the_tenant_is_evicted_or_no_longer_listed() {
    for is_evicted in [false, true] {
        simulate(async {
            let first = Server::new(setup());
            let subject = spread_out(&first, "t").await;
            make_hot(&subject, &PLACES).await;
            let second = first.neighbour();
            stand_by(&second, &[&subject]).await;
            assert_eq!(second.local_files().len(), PLACES.len());
            match is_evicted {
                true => subject.tenant.evict().await,
                false => second.host.stand_by_for(&[]),
            }
            sleep(5 * MINUTE).await;
            assert_eq!(second.host.usage().disk_bytes, 0);
        });
    }
}

#[test]
fn a_standby_gives_its_room_to_the_servers_own_tenants_and_does_not_fetch_it_again() {
    simulate(async {
        let first = Server::new(setup());
        let guest = spread_out(&first, "guest").await;
        make_hot(&guest, &PLACES).await;
        let second = first.neighbour_with(Setup { disk_bytes: 100_000, ..setup().without_cache() });
        stand_by(&second, &[&guest]).await;
        let of_guest = BTreeSet::from_iter(second.local_files());
        assert!(of_guest.len() >= 3);

        let mut own = Checked::create(&second, "own").await;
        own.fill(0..40).await;
        own.flush().await;
        own.check_at(own.tip()).await;
        sleep(SECOND).await;
        let of_own = BTreeSet::from_iter(second.local_files());
        assert!(of_own.is_disjoint(&of_guest));
        second.bucket.take_log();
        sleep(5 * MINUTE).await;
        assert!(!second.bucket.take_log().iter().any(is_layer_read));
        assert_eq!(BTreeSet::from_iter(second.local_files()), of_own);
    });
}

#[test]
fn standbys_that_do_not_all_fit_do_not_displace_each_other_and_make_few_requests() {
    simulate(async {
        let first = Server::new(setup());
        let mut guests = Vec::new();
        for number in 0..50 {
            guests.push(spread_out(&first, &format!("t{number}")).await);
            make_hot(&guests[number], &[0]).await;
        }
        let second = first.neighbour_with(Setup { disk_bytes: 200_000, ..setup() });
        stand_by(&second, &Vec::from_iter(&guests)).await;
        sleep(5 * MINUTE).await;
        assert!(second.host.usage().disk_bytes > 150_000);
        second.bucket.take_log();
        sleep(MINUTE).await;
        let requests = second.bucket.take_log();
        assert!(!requests.iter().any(is_layer_read));
        assert!(requests.len() < 30 * 60, "{}", requests.len());
    });
}

/// Its disk cache still remembers that these extents were read.
#[test]
fn a_former_owner_drops_what_it_has_fetched_as_a_standby() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &PLACES).await;
        let second = first.neighbour();
        let moved = subject.successor(&second).await;
        first.host.detach(&subject.tenant.namespace().tenant, subject.tenant.generation()).await;
        sleep(5 * MINUTE).await;
        assert!(first.local_files().is_empty());

        stand_by(&first, &[&moved]).await;
        assert_eq!(first.local_files().len(), PLACES.len());
        first.host.stand_by_for(&[]);
        sleep(5 * MINUTE).await;
        assert_eq!(first.host.usage().disk_bytes, 0);
    });
}

#[test]
fn a_standby_that_has_restarted_keeps_its_files_only_while_the_tenant_is_listed() {
    for is_listed_again in [true, false] {
        simulate(async {
            let first = Server::new(setup());
            let guest = spread_out(&first, "guest").await;
            make_hot(&guest, &PLACES).await;
            let mut second = first.neighbour();
            let mut own = spread_out(&second, "own").await;
            sleep(3 * MINUTE).await;
            let of_own = BTreeSet::from_iter(second.local_files());
            stand_by(&second, &[&guest]).await;
            second.restart().await;
            own.reattach(&second).await;
            if is_listed_again {
                for _ in 0..150 {
                    stand_by(&second, &[&guest]).await;
                }
                assert_eq!(second.local_files().len(), of_own.len() + PLACES.len());
                assert_eq!(second.metric("standby_bytes_total"), 0);
            }
            for _ in 0..150 {
                stand_by(&second, &[]).await;
            }
            assert_eq!(BTreeSet::from_iter(second.local_files()), of_own);
        });
    }
}

/// It has downloaded nothing since the restart.
#[test]
fn a_standby_that_has_restarted_takes_over_warm() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &PLACES).await;
        let mut second = first.neighbour();
        stand_by(&second, &[&subject]).await;
        second.restart().await;
        stand_by(&second, &[&subject]).await;
        second.host.stand_by_for(&[]);
        let subject = subject.successor(&second).await;
        sleep(MINUTE).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, PLACES);
    });
}

#[test]
fn a_standby_whose_files_are_erased_fetches_them_again() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &PLACES).await;
        let second = first.neighbour();
        stand_by(&second, &[&subject]).await;
        let files = BTreeSet::from_iter(second.local_files());
        assert_eq!(files.len(), PLACES.len());
        files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
        sleep(MINUTE + 5 * SECOND).await;
        assert_eq!(BTreeSet::from_iter(second.local_files()), files);
    });
}

#[test]
fn a_standby_a_move_and_their_attach_download_each_chunk_of_the_index_once() {
    for is_standby in [true, false] {
        simulate(async {
            let first = Server::new(setup());
            let mut subject = Checked::create(&first, "t").await;
            subject.fill(0..600).await;
            subject.compact().await;
            make_hot(&subject, &[0]).await;
            let second = first.neighbour();
            let (name, incarnation) =
                (subject.tenant.namespace().tenant.clone(), subject.tenant.incarnation());
            for _ in 0..3 {
                match is_standby {
                    true => stand_by(&second, &[&subject]).await,
                    false => _ = second.host.warm(name.clone(), incarnation, MINUTE).await.unwrap(),
                }
                subject.touch(0..2).await;
                subject.flush().await;
            }
            let subject = subject.successor(&second).await;
            let requests = second.bucket.take_log().into_iter();
            let reads = requests.filter(|it| !it.is_write() && it.key.ends_with(".chunk"));
            let keys = Vec::from_iter(reads.map(|it| it.key));
            assert!(!keys.is_empty());
            assert_eq!(keys.len(), BTreeSet::from_iter(&keys).len(), "{keys:?}");
            subject.check_at(subject.tip()).await;
        });
    }
}
