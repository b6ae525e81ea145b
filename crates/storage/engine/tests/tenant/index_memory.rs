//! The indexes of attached tenants stay within their memory, and nothing that fits is refused for good.

use std::sync::Arc;

use futures::future::join_all;
use tidewell_engine::{AttachFailure, Tenant, Usage};
use tidewell_index::testing::Logged;
use tidewell_types::{Error, ErrorCode, Generation, NO_ROOM_FOR_TENANT, ThrottleCause};

use crate::checked::{Checked, WAIT};
use crate::server::{SECOND, Server, Setup, settle, simulate};

const MEMORY_BYTES: u64 = 400_000;

/// Each append is flushed, into a layer for every two pages.
fn with_memory(bytes: u64) -> Setup {
    let setup = Setup::manual().layers_of(1).without_disk();
    setup.with(|config| config.index_memory_bytes = bytes)
}

/// Adds layers, `pages` at a time, until the tenant is held.
async fn grow(checked: &mut Checked, pages: u64) {
    for _ in 0..8000 / pages {
        let entries = checked.images(0..pages);
        if let Err(refusal) = checked.try_append(entries, SECOND).await {
            return assert_eq!(refusal.code, ErrorCode::Overloaded);
        }
        checked.flush().await;
    }
}

async fn attach(server: &Server, checked: &Checked, generation: u64) -> Result<Tenant, Error> {
    let name = checked.tenant.namespace().tenant.clone();
    match server.host.attach_alone(name, Generation(generation), None).await {
        Ok(tenant) => Ok(tenant),
        Err(AttachFailure::Failed(error)) => Err(error),
        Err(other) => panic!("{other}"),
    }
}

fn is_lack_of_room<T>(outcome: Result<T, Error>) -> bool {
    outcome.is_err_and(|it| it.code.is_retryable() && it.message.contains(NO_ROOM_FOR_TENANT))
}

/// Each layer of an attached tenant takes at least the size of its description.
#[test]
fn the_indexes_of_attached_tenants_stay_within_the_memory() {
    const MEMORY_BYTES: u64 = 100_000;
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..8 {
            let entries = checked.images(0..400);
            if checked.try_append(entries, SECOND).await.is_ok() {
                checked.flush().await;
            }
        }
        let bytes = checked.tenant.index().map().layer_count() * size_of::<tidewell_layer::Layer>();
        assert!(bytes as u64 <= MEMORY_BYTES, "the index has outgrown the memory");
    });
}

#[test]
fn the_largest_index_is_held_first_and_goes_on_once_its_history_has_expired() {
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut small = Checked::create(&server, "small").await;
        let mut large = Checked::create(&server, "large").await;
        grow(&mut large, 20).await;
        let throttled = [(large.tenant.namespace().tenant.clone(), ThrottleCause::IndexMemory)];
        assert_eq!(server.host.usage().throttled, throttled);
        assert!(server.host.usage().index_memory_bytes > MEMORY_BYTES / 4 * 3);
        small.fill(0..20).await;
        small.flush().await;

        large.tenant.raise_horizon(large.tip(), WAIT).await.unwrap();
        large.tenant.compact(WAIT).await.unwrap();
        assert!(server.host.usage().index_memory_bytes < MEMORY_BYTES / 4);
        large.fill(0..20).await;
        large.check_at(large.tip()).await;
    });
}

#[test]
fn a_tenant_that_does_not_fit_is_refused_before_its_owner_is_fenced_or_its_chunks_are_read() {
    simulate(async {
        let owner = Server::new(with_memory(100 * MEMORY_BYTES));
        let mut checked = Checked::create(&owner, "a").await;
        grow(&mut checked, 400).await;
        let small = owner.neighbour_with(with_memory(MEMORY_BYTES));
        let (name, incarnation) = ("a".parse().unwrap(), checked.tenant.incarnation());
        settle().await;
        small.bucket.take_log();
        assert!(small.host.warm(name, incarnation, WAIT).await.unwrap().is_some(), "it has room");
        for generation in 2..4 {
            assert!(is_lack_of_room(attach(&small, &checked, generation).await));
            settle().await;
        }
        let is_harmless = |it: &Logged| !it.is_write() && !it.key.ends_with(".chunk");
        assert!(small.bucket.take_log().iter().all(is_harmless));
        assert_eq!(small.metric("refused_attaches_total"), 2);
        assert_eq!(small.host.usage().index_memory_bytes, 0);
        checked.fill([0]).await;
        checked.flush().await;
    });
}

#[test]
fn all_that_grew_on_a_server_fits_on_it_again_by_the_second_attempt() {
    simulate(async {
        let mut server = Server::new(with_memory(MEMORY_BYTES));
        let mut tenants = Vec::new();
        for number in 0..4 {
            tenants.push(Checked::create(&server, &format!("t{number}")).await);
        }
        for checked in &mut tenants {
            grow(checked, 10).await;
        }
        let bytes = server.host.usage().index_memory_bytes;
        assert!((MEMORY_BYTES / 8 * 7..=MEMORY_BYTES).contains(&bytes), "{bytes}");
        server.restart().await;
        let mut refused = 0;
        for checked in &tenants {
            if is_lack_of_room(attach(&server, checked, 2).await) {
                attach(&server, checked, 3).await.unwrap();
                refused += 1;
            }
        }
        assert!(refused > 0, "a newcomer may stop the server's writers although others have room");
        assert_eq!(server.host.usage().index_memory_bytes, bytes);
    });
}

#[test]
fn an_index_that_fills_its_server_is_replaced_there_and_leaves_nothing_when_it_is_detached() {
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut checked = Checked::create(&server, "a").await;
        grow(&mut checked, 20).await;
        let Checked { tenant, .. } = checked;
        let name = tenant.namespace().tenant.clone();
        drop(tenant);
        crate::long_jobs::delay_requests(&server, 10);
        server.host.attach_alone(name.clone(), Generation(2), None).await.unwrap();
        server.host.detach(&name, Generation(2)).await;
        settle().await;
        assert_eq!(server.host.usage().index_memory_bytes, 0);
    });
}

/// The disk cache keeps an entry in memory for each of its files.
#[test]
fn tiny_layers_take_no_more_files_than_the_memory_allows_although_the_disk_has_room() {
    simulate(async {
        let server = Server::new(Setup { most_files: 100, ..Setup::manual().layers_of(1) });
        let mut checked = Checked::create(&server, "a").await;
        for flush in 0..20 {
            checked.fill(flush * 20..(flush + 1) * 20).await;
            checked.flush().await;
            settle().await;
        }
        let local = || checked.tenant.layers().iter().filter(|it| it.local_bytes > 0).count();
        assert!((80..=100).contains(&local()), "{} layers are local", local());
        server.cache.set_cache_limits(0, 0);
        checked.check_at(checked.tip()).await;
        settle().await;
        assert!((80..=100).contains(&local()), "{} layers are local", local());
    });
}

/// The old index no longer counts, so the new one may have all of its room.
#[test]
fn an_index_that_is_replaced_is_not_kept_while_its_successor_is_read() {
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES).without_cache());
        let mut checked = Checked::create(&server, "a").await;
        grow(&mut checked, 20).await;
        let Checked { tenant, .. } = checked;
        let (index, namespace) = (tenant.index(), tenant.namespace().clone());
        let tiles = index.map().iter().flat_map(|stratum| stratum.tiles());
        let layers = Vec::from_iter(tiles.map(|tile| Arc::downgrade(&tile.layer)));
        drop((index, tenant));
        crate::long_jobs::delay_requests(&server, 10);
        let _chunks = server.bucket.hold(|request| request.key.ends_with(".chunk"));
        drop(server.host.attach_alone(namespace.tenant, Generation(2), None));
        settle().await;
        assert_eq!(server.metric("refused_attaches_total"), 0);
        let kept = layers.iter().filter(|layer| layer.strong_count() > 0).count();
        assert_eq!(kept, 0, "of {} layers", layers.len());
    });
}

#[test]
fn a_failover_to_a_nearly_full_server_leaves_its_small_tenants_writing() {
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut small = Checked::create(&server, "small").await;
        let mut large = Checked::create(&server, "large").await;
        grow(&mut large, 20).await;
        let failed = server.neighbour_with(with_memory(MEMORY_BYTES));
        let mut newcomer = Checked::create(&failed, "newcomer").await;
        let free_bytes = MEMORY_BYTES / 16 * 15 - server.host.usage().index_memory_bytes;
        while newcomer.tenant.index().memory_bytes() <= free_bytes {
            newcomer.fill(0..20).await;
            newcomer.flush().await;
        }
        assert!(is_lack_of_room(attach(&server, &newcomer, 2).await));
        attach(&server, &newcomer, 3).await.unwrap();
        let entries = small.images(0..1);
        small.try_append(entries, SECOND).await.expect("the newcomer has stopped a small tenant");
    });
}

#[test]
fn tenants_that_fail_over_until_none_fits_leave_room_to_write_and_all_fit_again_after_a_restart() {
    const MEMORY_BYTES: u64 = 8 * self::MEMORY_BYTES;
    simulate(async {
        let mut server = Server::new(with_memory(MEMORY_BYTES));
        let mut tenants = vec![Checked::create(&server, "small").await];
        let failed = server.neighbour_with(with_memory(2 * MEMORY_BYTES));
        loop {
            let newcomer = Checked::create(&failed, &format!("t{}", tenants.len())).await;
            if is_lack_of_room(attach(&server, &newcomer, 2).await)
                && is_lack_of_room(attach(&server, &newcomer, 3).await)
            {
                break;
            }
            tenants.push(newcomer);
        }
        assert_eq!(server.host.usage().throttled, [], "the newcomers have stopped small tenants");
        grow(&mut tenants[0], 10).await;
        let bytes = server.host.usage().index_memory_bytes;
        assert!((MEMORY_BYTES / 32 * 31..=MEMORY_BYTES / 64 * 63).contains(&bytes), "{bytes}");
        server.restart().await;
        for checked in &tenants {
            server.host.expect_back(&checked.tenant.namespace().tenant);
            if is_lack_of_room(attach(&server, checked, 4).await) {
                attach(&server, checked, 5).await.unwrap();
            }
        }
        assert_eq!(server.host.usage().index_memory_bytes, bytes);
    });
}

/// Attaches a tenant as the controller does: once more if the first attempt finds no room.
async fn fits(server: &Server, checked: &Checked, generation: u64) -> bool {
    !is_lack_of_room(attach(server, checked, generation).await)
        || !is_lack_of_room(attach(server, checked, generation + 1).await)
}

/// Fails new tenants over to `server`, until three have found no room.
async fn overfill(server: &Server, failed: &Server) -> Vec<Checked> {
    let (mut tenants, mut refused) = (Vec::new(), 0);
    while refused < 3 {
        let newcomer = Checked::create(failed, &format!("t{}", tenants.len())).await;
        refused += u32::from(!fits(server, &newcomer, 2).await);
        tenants.push(newcomer);
    }
    tenants
}

#[test]
fn what_grows_after_a_failover_has_been_undone_fits_on_a_server_as_large() {
    const MEMORY_BYTES: u64 = 8 * self::MEMORY_BYTES;
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut tenants = Vec::new();
        for number in 0..10 {
            tenants.push(Checked::create(&server, &format!("own{number}")).await);
        }
        let failed = server.neighbour_with(with_memory(2 * MEMORY_BYTES));
        for newcomer in overfill(&server, &failed).await {
            server.host.detach(&newcomer.tenant.namespace().tenant, Generation(3)).await;
        }
        for checked in &mut tenants {
            grow(checked, 200).await;
        }
        let other = server.neighbour_with(with_memory(MEMORY_BYTES));
        let bytes = server.host.usage().index_memory_bytes;
        assert!(bytes > MEMORY_BYTES / 8 * 7, "{bytes}");
        for checked in &tenants {
            assert!(fits(&other, checked, 2).await, "{bytes} bytes do not fit");
        }
    });
}

#[test]
fn what_grows_after_a_failover_fits_elsewhere_although_the_server_was_over_seven_eighths_before() {
    const MEMORY_BYTES: u64 = 8 * self::MEMORY_BYTES;
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut tenants = Vec::new();
        for number in 0..40 {
            tenants.push(Checked::create(&server, &format!("own{number}")).await);
        }
        for turn in
            (0..).take_while(|_| server.host.usage().index_memory_bytes < MEMORY_BYTES / 64 * 58)
        {
            tenants[turn % 40].fill(0..200).await;
            tenants[turn % 40].flush().await;
        }
        let failed = server.neighbour_with(with_memory(2 * MEMORY_BYTES));
        for newcomer in overfill(&server, &failed).await {
            server.host.detach(&newcomer.tenant.namespace().tenant, Generation(3)).await;
        }
        for checked in &mut tenants {
            grow(checked, 100).await;
        }
        let other = server.neighbour_with(with_memory(MEMORY_BYTES));
        let bytes = server.host.usage().index_memory_bytes;
        assert!(bytes > MEMORY_BYTES / 64 * 59, "{bytes}");
        for checked in &tenants {
            assert!(fits(&other, checked, 2).await, "{bytes} bytes do not fit");
        }
    });
}

#[test]
fn what_grows_while_a_failover_is_being_undone_fits_on_a_server_as_large() {
    const MEMORY_BYTES: u64 = 8 * self::MEMORY_BYTES;
    simulate(async {
        let server = Server::new(with_memory(MEMORY_BYTES));
        let mut tenants = Vec::new();
        for number in 0..40 {
            tenants.push(Checked::create(&server, &format!("own{number}")).await);
        }
        for turn in
            (0..).take_while(|_| server.host.usage().index_memory_bytes < MEMORY_BYTES / 64 * 58)
        {
            tenants[turn % 40].fill(0..200).await;
            tenants[turn % 40].flush().await;
        }
        let failed = server.neighbour_with(with_memory(2 * MEMORY_BYTES));
        for newcomer in overfill(&server, &failed).await {
            for checked in &mut tenants {
                grow(checked, 20).await;
            }
            server.host.detach(&newcomer.tenant.namespace().tenant, Generation(3)).await;
        }
        let other = server.neighbour_with(with_memory(MEMORY_BYTES));
        for checked in &tenants {
            assert!(fits(&other, checked, 2).await, "the server has outgrown one as large");
        }
    });
}

/// Still open: a server that starts cannot tell the tenants that it had from those that were waiting for it.
/// The controller leaves those out, unless no server has refused them yet, or its records are lost.
#[test]
#[should_panic(expected = "the restart has stopped small tenants")]
fn a_restart_beside_tenants_that_fit_nowhere_leaves_room_to_write() {
    const MEMORY_BYTES: u64 = 4 * self::MEMORY_BYTES;
    simulate(async {
        let mut server = Server::new(with_memory(MEMORY_BYTES));
        let failed = server.neighbour_with(with_memory(2 * MEMORY_BYTES));
        let tenants = overfill(&server, &failed).await;
        assert_eq!(server.host.usage().throttled, []);
        server.restart().await;
        for checked in &tenants {
            server.host.expect_back(&checked.tenant.namespace().tenant);
            fits(&server, checked, 4).await;
        }
        assert!(server.host.usage().throttled.is_empty(), "the restart has stopped small tenants");
    });
}

/// The cut of a process that is out of memory comes too late for log that has been admitted.
#[test]
fn the_log_is_not_admitted_to_memory_that_indexes_have_taken() {
    const SHARED_BYTES: u64 = 1_000_000;
    const INDEX_BYTES: u64 = 900_000;
    simulate(async {
        let server = Server::new(with_memory(INDEX_BYTES).with(|config| {
            config.shared_memory_bytes = SHARED_BYTES;
            config.log_memory_bytes = SHARED_BYTES / 5 * 3;
        }));
        let mut writers = Vec::new();
        for number in 0..8 {
            writers.push(Checked::create(&server, &format!("t{number}")).await);
        }
        grow(&mut Checked::create(&server, "large").await, 2).await;
        settle().await;
        server.bucket.set_down(true);
        for _ in 0..20 {
            for writer in &mut writers {
                let entries = writer.images(0..1);
                drop(writer.try_append(entries, SECOND).await);
            }
        }
        let Usage { index_memory_bytes, log_memory_bytes, .. } = server.host.usage();
        assert!(index_memory_bytes > INDEX_BYTES / 4 * 3 && log_memory_bytes > 0);
        assert!(
            index_memory_bytes + log_memory_bytes <= SHARED_BYTES,
            "{log_memory_bytes} bytes of log beside {index_memory_bytes} of indexes"
        );
    });
}

/// The limit on indexes is so small that the log has only about a third of its budget.
#[test]
fn writers_do_not_wait_for_the_timer_when_the_log_has_given_way_to_indexes() {
    for count in [1, 3, 9, 12] {
        simulate(async {
            let server = Server::new(with_memory(3_000_000).with(|config| {
                config.shared_memory_bytes = 40_000_000;
                config.log_memory_bytes = 3_000_000;
                config.max_undurable_age = 100_000 * SECOND;
                config.layer_bytes = 64 << 20;
            }));
            let write = async |number| {
                let mut writer = Checked::create(&server, &format!("t{number}")).await;
                for page in 0..300 {
                    let entries = writer.images([page]);
                    writer.try_append(entries, 5 * SECOND).await.unwrap();
                }
            };
            join_all((0..count).map(write)).await;
        });
    }
}
