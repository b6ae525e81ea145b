//! What is hot passes from each owner to the next, cheaply, and is never more than a hint.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewell_index::testing::{Kind, Logged};
use tidewell_index::{ScrubOptions, keys, read_heat, scrub};
use tidewell_types::{ErrorCode, Generation, Lsn, PageNo};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, refusal};
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, simulate, simulate_for};

/// The first pages of four zones.
pub const PLACES: [u64; 4] = [0, 10_240, 20_480, 30_720];

/// The smallest image layer has two pages, so this gives each place one of its own.
pub fn pages() -> impl Iterator<Item = u64> {
    PLACES.into_iter().flat_map(|place| [place, place + 1])
}

pub fn setup() -> Setup {
    Setup::manual().layers_of(1)
}

pub async fn spread_out(server: &Server, name: &str) -> Checked {
    let mut subject = Checked::create(server, name).await;
    subject.fill(pages()).await;
    subject.compact().await;
    subject
}

async fn read_often(subject: &Checked, page: u64, lsn: Lsn, times: usize) {
    for _ in 0..times {
        subject.try_check(PageNo(page), lsn).await.unwrap();
    }
}

pub async fn make_hot(subject: &Checked, pages: &[u64]) {
    for &page in pages {
        read_often(subject, page, subject.tip(), 100).await;
    }
    subject.tenant.publish_heat().await.unwrap();
}

/// Those of the places that can be read at `lsn` without the store. Asking makes them all so.
pub async fn warm_places(server: &Server, subject: &Checked, lsn: Lsn) -> Vec<u64> {
    let mut warm = Vec::new();
    for page in PLACES {
        server.bucket.take_log();
        subject.try_check(PageNo(page), lsn).await.unwrap();
        warm.extend((!server.bucket.take_log().iter().any(is_layer_read)).then_some(page));
    }
    warm
}

/// Moves the tenant to a server with an empty disk, and lets that prefetch.
async fn take_over(subject: &Checked, from: &Server) -> (Server, Checked) {
    let server = from.neighbour();
    let successor = subject.successor(&server).await;
    successor.tenant.prefetch().await;
    (server, successor)
}

fn is_heat(request: &Logged) -> bool {
    request.key.starts_with(keys::HEAT)
}

#[test]
fn pages_are_preloaded_only_until_the_next_owner_opens_and_count_as_no_reads() {
    simulate(async {
        let server = Server::new(setup());
        let mut subject = spread_out(&server, "a").await;
        let (next, tip) = (server.neighbour(), subject.tip());
        subject.tenant = next.take_over("a", 2).await;
        let ahead_of_the_log = Lsn(tip.0 + 100);
        subject.tenant.preload_until_opened(ahead_of_the_log, &[PageNo(PLACES[1])]).await;
        assert!(!subject.tenant.may_answer(Instant::now()).unwrap());
        next.list("a", Some(2));
        subject.tenant.preload_until_opened(tip, &[PageNo(PLACES[2])]).await;
        assert_eq!(subject.tenant.take_traffic().reads, 0);
        assert_eq!(warm_places(&next, &subject, tip).await, [PLACES[1]]);
    });
}

#[test]
fn the_next_owner_fetches_what_was_hot_and_nothing_else() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &[10_240, 30_720]).await;
        let (second, subject) = take_over(&subject, &first).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [10_240, 30_720]);
    });
}

#[test]
fn an_idle_tenant_that_has_moved_is_read_in_an_outage_a_minute_later_unless_it_was_evicted() {
    for is_evicted in [false, true] {
        simulate(async move {
            let first = Server::new(setup());
            let mut subject = spread_out(&first, "t").await;
            subject.touch(pages()).await;
            subject.flush().await;
            let (second, subject) = take_over(&subject, &first).await;
            second.host.keep_filling_disk();
            if is_evicted {
                subject.tenant.evict().await;
            }
            sleep(MINUTE).await;
            second.bucket.set_down(true);
            for page in pages() {
                let read = subject.try_check(PageNo(page), subject.tip()).await;
                assert_eq!(read.is_ok(), !is_evicted, "page {page}");
            }
        });
    }
}

#[test]
fn a_heat_map_stays_good_after_every_layer_has_been_replaced() {
    simulate(async {
        let first = Server::new(setup());
        let mut subject = spread_out(&first, "t").await;
        make_hot(&subject, &[20_480]).await;
        let before: Vec<_> = subject.tenant.layers().into_iter().map(|it| it.layer).collect();
        subject.touch(pages()).await;
        subject.flush().await;
        subject.tenant.raise_horizon(subject.tip(), MINUTE).await.unwrap();
        subject.compact().await;
        assert!(subject.tenant.layers().iter().all(|it| !before.contains(&it.layer)));

        let (second, subject) = take_over(&subject, &first).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [20_480]);
    });
}

#[test]
fn reads_of_the_past_warm_the_past() {
    simulate(async {
        let first = Server::new(setup());
        let mut subject = spread_out(&first, "t").await;
        let past = subject.tip();
        subject.fill(pages()).await;
        subject.compact().await;
        read_often(&subject, 10_240, past, 100).await;
        subject.tenant.publish_heat().await.unwrap();

        let (second, subject) = take_over(&subject, &first).await;
        assert_eq!(warm_places(&second, &subject, past).await, [10_240]);
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [0; 0]);
    });
}

#[test]
fn only_the_hot_extents_of_a_large_layer_are_fetched() {
    simulate(async {
        let first = Server::new(Setup { disk_bytes: 200 << 20, ..Setup::manual() });
        let mut subject = Checked::create(&first, "t").await;
        subject.fill(0..6000).await;
        subject.compact().await;
        make_hot(&subject, &[5990]).await;

        let (second, subject) = take_over(&subject, &first).await;
        let image = subject.tenant.layers().pop().unwrap();
        assert!(image.layer.bytes > 17 << 20, "{image:?} should have three extents or more");
        assert!((1..image.layer.bytes - (8 << 20)).contains(&image.local_bytes), "{image:?}");
        second.bucket.take_log();
        for page in [5120, 5999] {
            subject.try_check(PageNo(page), subject.tip()).await.unwrap();
        }
        assert!(!second.bucket.take_log().iter().any(is_layer_read));
    });
}

#[test]
fn a_prefetch_takes_at_most_half_the_link() {
    simulate(async {
        let first =
            Server::new(Setup { disk_bytes: 200 << 20, buffer_bytes: 1, ..Setup::manual() });
        let mut subject = Checked::create(&first, "t").await;
        subject.fill(0..4000).await;
        subject.flush().await;
        make_hot(&subject, &[0, 1024, 2048, 3072]).await;

        let began = Instant::now();
        let (second, _) = take_over(&subject, &first).await;
        let bytes = second.host.usage().disk_bytes as f64;
        let link = second.store.options().link_bytes_per_second as f64;
        assert!(bytes > 10e6 && bytes / began.elapsed().as_secs_f64() <= link / 2.0);
    });
}

#[test]
fn a_server_is_warmed_for_a_tenant_without_attaching_it() {
    simulate(async {
        let first = Server::new(setup());
        let (mut subject, second) = (spread_out(&first, "t").await, first.neighbour());
        make_hot(&subject, &[0, 20_480]).await;
        let namespace = subject.tenant.namespace().clone();
        second.host.warm(namespace.tenant, subject.tenant.incarnation(), MINUTE).await.unwrap();
        assert!(!second.bucket.take_log().iter().any(Logged::is_write));

        subject.reattach(&second).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [0, 20_480]);
    });
}

#[test]
fn a_cold_new_owner_never_overwrites_a_good_heat_map() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &[10_240, 30_720]).await;

        // The new owner has prefetched nothing, and has seen only reads of something else.
        let second = first.neighbour();
        let subject = subject.successor(&second).await;
        subject.tenant.publish_heat().await.unwrap();
        read_often(&subject, 0, subject.tip(), 100).await;
        let unreadable = second.bucket.hold(|it| is_heat(it) && it.kind == Kind::Get);
        assert_eq!(refusal(subject.tenant.publish_heat().await), ErrorCode::Unavailable);
        unreadable.release();
        subject.tenant.publish_heat().await.unwrap();

        let (third, subject) = take_over(&subject, &second).await;
        assert_eq!(warm_places(&third, &subject, subject.tip()).await, [0, 10_240, 30_720]);
    });
}

#[test]
fn a_replaced_owner_cannot_overwrite_its_successors_heat_map() {
    simulate(async {
        let first = Server::new(setup());
        let old = spread_out(&first, "t").await;
        make_hot(&old, &[0]).await;
        let (second, new) = take_over(&old, &first).await;
        make_hot(&new, &[10_240]).await;

        read_often(&old, 30_720, old.tip(), 100).await;
        assert_eq!(refusal(old.tenant.publish_heat().await), ErrorCode::Moved);
        let (third, subject) = take_over(&new, &second).await;
        assert_eq!(warm_places(&third, &subject, subject.tip()).await, [0, 10_240]);
    });
}

#[test]
fn a_missing_or_damaged_heat_map_changes_no_answer_and_is_replaced() {
    for damage in [None, Some(0), Some(9), Some(usize::MAX)] {
        simulate(async {
            let first = Server::new(setup());
            let subject = spread_out(&first, "t").await;
            make_hot(&subject, &[10_240]).await;
            let key = keys::heat(subject.tenant.namespace());
            let mut body = first.bucket.object(&key).unwrap().to_vec();
            first.bucket.lose(&key);
            if let Some(at) = damage {
                body.get_mut(at).map(|byte| *byte ^= 1).unwrap_or_else(|| body.clear());
                first.bucket.plant(&key, body);
            }
            let deep = ScrubOptions { deep: true, tenant: None };
            let report = scrub(&first.store, &deep, |_, _| ()).await.unwrap();
            assert!(report.is_sound() && report.orphans.is_empty(), "{report:?}");

            let (second, subject) = take_over(&subject, &first).await;
            assert_eq!(warm_places(&second, &subject, subject.tip()).await, [0; 0]);
            make_hot(&subject, &[20_480]).await;
            let (third, subject) = take_over(&subject, &second).await;
            assert!(warm_places(&third, &subject, subject.tip()).await.contains(&20_480));
        });
    }
}

#[test]
fn an_eviction_stops_a_prefetch_and_no_later_owner_undoes_it() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &PLACES).await;
        let second = first.neighbour();
        let subject = subject.successor(&second).await;
        let downloads = second.bucket.hold_replies(is_layer_read);
        let prefetch = subject.tenant.prefetch();
        downloads.caught(1).await;

        subject.tenant.evict().await;
        downloads.release();
        prefetch.await;
        subject.tenant.prefetch().await;
        sleep(MINUTE).await;
        assert_eq!(second.local_files().len(), 0);
        let (third, _) = take_over(&subject, &second).await;
        assert_eq!(third.local_files().len(), 0);
    });
}

#[test]
fn an_eviction_during_an_outage_empties_the_heat_map_afterwards() {
    simulate(async {
        let first = Server::new(setup());
        first.host.keep_publishing_heat();
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &PLACES).await;
        first.bucket.set_down(true);
        subject.tenant.evict().await;
        sleep(MINUTE).await;
        first.bucket.set_down(false);
        sleep(MINUTE).await;
        let (second, _) = take_over(&subject, &first).await;
        assert_eq!(second.local_files().len(), 0);
    });
}

#[test]
fn a_detach_leaves_the_heat_map_to_the_next_owner() {
    simulate(async {
        let first = Server::new(setup());
        let subject = spread_out(&first, "t").await;
        make_hot(&subject, &[0]).await;
        first.host.detach(&subject.tenant.namespace().tenant, Generation(1)).await;
        let (second, subject) = take_over(&subject, &first).await;
        assert_eq!(warm_places(&second, &subject, subject.tip()).await, [0]);
    });
}

#[test]
fn a_steady_tenant_publishes_twice_an_hour_and_an_idle_one_never() {
    simulate_for(24 * HOUR, async {
        let server = Server::new(setup());
        server.host.keep_publishing_heat();
        let subject = spread_out(&server, "t").await;
        let mut requests_by_hour = Vec::new();
        for reads_a_minute in [200, 200, 200, 0, 0, 0, 0] {
            for _ in 0..60 {
                read_often(&subject, 0, subject.tip(), reads_a_minute).await;
                sleep(MINUTE).await;
            }
            requests_by_hour.push(server.bucket.take_log().into_iter().filter(is_heat).count());
        }
        assert!(matches!(requests_by_hour[2..], [1..=3, 0, 0, 0, 0]), "{requests_by_hour:?}");

        // Nobody has had to touch the map for it to go cold.
        let (second, _) = take_over(&subject, &server).await;
        assert_eq!(second.local_files().len(), 0);
    });
}

#[test]
fn many_busy_tenants_share_five_puts_a_second_and_the_widest_goes_first() {
    simulate(async {
        let server = Server::new(setup());
        for number in 0..200 {
            let subject = Checked::create(&server, &format!("t{number}")).await;
            let pages = if number == 123 { &PLACES[..] } else { &PLACES[..1] };
            for &page in pages {
                read_often(&subject, page, Lsn(0), 100).await;
            }
        }
        server.bucket.take_log();
        server.host.keep_publishing_heat();
        sleep(6 * SECOND).await;
        let first_round = server.bucket.take_log();
        assert_eq!(first_round.len(), 25);
        assert!(first_round.iter().any(|request| request.key == "heat/t123/1"));
        sleep(HOUR).await;
        let rest = server.bucket.take_log();
        assert_eq!(rest.len(), 175);
        assert_eq!(rest.iter().map(|it| &it.key).collect::<BTreeSet<_>>().len(), 175);
    });
}

#[test]
fn a_prefetch_takes_at_most_half_the_disk_and_the_hottest_of_all_tenants_first() {
    simulate(async {
        let first = Server::new(Setup { buffer_bytes: 1, ..setup() });
        let mut subjects = Vec::new();
        for number in 0..40 {
            let mut subject = Checked::create(&first, &format!("t{number}")).await;
            subject.fill(0..1).await;
            subject.flush().await;
            read_often(&subject, 0, subject.tip(), 17 * (number + 1)).await;
            subject.tenant.publish_heat().await.unwrap();
            subjects.push(subject);
        }
        let all_bytes = first.host.usage().disk_bytes;
        let small = Setup { disk_bytes: all_bytes, buffer_bytes: 1, ..setup() };
        let second = first.neighbour_with(small);
        let downloads = second.bucket.hold(is_layer_read);
        let mut prefetches = Vec::new();
        for subject in &mut subjects {
            subject.reattach(&second).await;
            prefetches.push(subject.tenant.prefetch());
        }
        sleep(SECOND).await;
        downloads.release();
        futures::future::join_all(prefetches).await;

        assert!((all_bytes / 3..=all_bytes / 2).contains(&second.host.usage().disk_bytes));
        let is_local = |subject: &Checked| subject.tenant.layers()[0].local_bytes > 0;
        assert!(subjects[28..].iter().all(is_local));
        // The first to come had nobody to wait behind.
        assert!(!subjects[1..12].iter().any(is_local));
    });
}

#[test]
fn a_prefetch_displaces_nothing_that_is_being_read() {
    simulate(async {
        let first = Server::new(setup());
        let mut guest = spread_out(&first, "guest").await;
        make_hot(&guest, &PLACES).await;
        let second = first.neighbour_with(Setup { disk_bytes: 60_000, ..setup().without_cache() });
        let mut own = Checked::create(&second, "own").await;
        own.fill(0..20).await;
        own.flush().await;
        own.check_at(own.tip()).await;
        let before: BTreeSet<_> = second.local_files().into_iter().collect();

        guest.reattach(&second).await;
        guest.tenant.prefetch().await;
        assert!(before.is_subset(&second.local_files().into_iter().collect()));
        assert!(guest.tenant.layers().iter().filter(|it| it.local_bytes > 0).count() < 2);
    });
}

#[test]
fn a_reader_does_not_wait_for_a_prefetch_of_its_own_layer() {
    simulate(async {
        let first = Server::new(setup());
        let mut subject = spread_out(&first, "t").await;
        make_hot(&subject, &[0]).await;
        let second = first.neighbour();
        subject.reattach(&second).await;
        let is_first = AtomicBool::new(true);
        let download = second
            .bucket
            .hold(move |request| is_layer_read(request) && is_first.swap(false, Ordering::SeqCst));
        drop(subject.tenant.prefetch());
        download.caught(1).await;
        let asked = Instant::now();
        subject.try_check(PageNo(0), subject.tip()).await.unwrap();
        assert!(asked.elapsed() < SECOND, "it waited for the prefetch to time out");
    });
}

#[test]
fn a_heat_map_goes_with_its_tenant_even_if_it_lands_late() {
    simulate(async {
        let server = Server::new(setup());
        let old = spread_out(&server, "t").await;
        make_hot(&old, &[0]).await;
        let (namespace, bucket) = (old.tenant.namespace().clone(), &server.bucket);
        let (key, name) = (keys::heat(&namespace), &namespace.tenant);
        let body = bucket.object(&key).unwrap();
        old.tenant.sweep().await.unwrap();
        assert_eq!(read_heat(&server.store, &namespace).await.unwrap().1.zones.len(), 1);

        let other_keys = || {
            Vec::from_iter(bucket.keys().into_iter().filter(|key| !key.starts_with(keys::INDEXES)))
        };
        server.purge(name).await;
        assert_eq!(other_keys(), ["indexes/t"]);

        let new = Checked::create_in(&server, "t", Generation(3)).await;
        make_hot(&new, &[0]).await;
        sleep(MINUTE).await;
        bucket.plant(&key, body);
        let report = scrub(&server.store, &ScrubOptions::default(), |_, _| ()).await.unwrap();
        let orphans: Vec<_> = report.orphans.iter().map(|it| (&it.key, it.garbage)).collect();
        assert_eq!(orphans, [(&key, true)]);
        new.tenant.sweep().await.unwrap();
        assert_eq!(other_keys(), ["heat/t/3", "indexes/t"]);
    });
}

/// Each flushed layer begins with a time list, so its blocks do not begin where its file does.
#[test]
fn the_first_read_after_a_restart_takes_tiny_layers_with_their_blocks_a_bundle_at_a_time() {
    simulate(async {
        let mut server = Server::new(Setup::manual().without_inline_layers());
        let mut subject = Checked::create(&server, "t").await;
        for round in 0..40 {
            subject.touch([round % 2]).await;
            subject.flush().await;
            subject.tenant.finish_disk_writes().await;
        }
        server.restart().await;
        subject.reattach(&server).await;
        for page in [1, 0] {
            subject.try_check(PageNo(page), subject.tip()).await.unwrap();
        }
        let reads = server.metric("disk_reads_total");
        assert!((1..=5).contains(&reads), "{reads}");
    });
}

#[test]
fn warmed_files_stay_only_on_the_server_to_which_the_tenant_moves() {
    simulate(async {
        let first = Server::new(setup());
        let mut subject = spread_out(&first, "t").await;
        make_hot(&subject, &[0, 20_480]).await;
        let (passed_over, target) = (first.neighbour(), first.neighbour());
        for server in [&passed_over, &target] {
            let name = subject.tenant.namespace().tenant.clone();
            server.host.warm(name, subject.tenant.incarnation(), MINUTE).await.unwrap();
        }
        sleep(MINUTE).await;
        let layers = subject.tenant.index();
        let local_bytes = || -> u64 {
            let tiles = layers.map().iter().flat_map(|stratum| stratum.tiles());
            tiles.map(|tile| passed_over.cache.local_bytes(&tile.layer)).sum()
        };
        assert!(local_bytes() > 0);
        subject.reattach(&target).await;
        sleep(2 * MINUTE).await;
        assert_eq!(local_bytes(), 0);
        assert_eq!(warm_places(&target, &subject, subject.tip()).await, [0, 20_480]);
    });
}

#[test]
fn only_what_has_been_read_lately_counts_as_hot() {
    simulate_for(6 * HOUR, async {
        let server = Server::new(setup());
        let subject = spread_out(&server, "t").await;
        assert_eq!(subject.tenant.hot_bytes(), 0);
        assert!(subject.tenant.take_traffic().compacted_bytes > 0);
        make_hot(&subject, &PLACES).await;
        let images = subject.tenant.index().map().iter().next_back().unwrap().bytes();
        assert_eq!(subject.tenant.hot_bytes(), images);
        server.host.keep_publishing_heat();
        sleep(2 * HOUR).await;
        assert_eq!(subject.tenant.hot_bytes(), 0);
    });
}
