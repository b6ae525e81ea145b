//! Reads: routing, generations, retries and deadlines.

use std::collections::HashSet;
use std::time::Duration;

use tidewell_client::{
    Batch, ClientOptions, Position, ReadConnections, ReadError, Tenant, WriterOptions,
};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Operation, Pages, Response};
use tidewell_types::{Error, ErrorCode, Generation, Incarnation, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::task::JoinHandle;

use crate::peers::{Scene, Server, marks, name, route, soon, stop_the_clock_during_stalls};

type Read = JoinHandle<Result<Batch, ReadError>>;

fn read_at(tenant: &Tenant, at: Position, pages: u64) -> Read {
    let (tenant, pages): (_, Vec<_>) = (tenant.clone(), (0..pages).map(PageNo).collect());
    tokio::spawn(async move { tenant.read(at, &pages).await })
}

fn read(tenant: &Tenant) -> Read {
    read_at(tenant, Lsn(5).into(), 1)
}

async fn retries(read: Read) -> u32 {
    read.await.unwrap().unwrap().retries
}

async fn refusal(read: Read) -> ErrorCode {
    read.await.unwrap().unwrap_err().error.code
}

/// Makes one read, so that the route is cached and a connection is open.
async fn warm(scene: &mut Scene) {
    let first = read(&scene.tenant);
    scene.server.next().await.serve(1);
    assert_eq!(retries(first).await, 0);
}

#[tokio::test]
async fn a_long_batch_comes_back_in_order_however_its_parts_are_answered() {
    let mut scene = Scene::new().await;
    let batch = read_at(&scene.tenant, Lsn(5).into(), 600);
    let parts = [scene.server.next().await, scene.server.next().await, scene.server.next().await];
    parts[2].serve(1);
    parts[1].refuse(Error::overloaded("busy"));
    scene.server.next().await.serve(1);
    parts[0].serve(1);

    let batch = batch.await.unwrap().unwrap();
    assert_eq!((batch.pages.len(), batch.retries), (600, 1));
    for (number, page) in batch.pages.iter().enumerate() {
        assert_eq!(page.bytes[..], [number as u8; PAGE_BYTES]);
        assert_eq!(page.waited_on_store, number % 2 == 1);
    }
    assert_eq!(scene.tenant.read(Lsn(5), &[]).await, Ok(Batch::default()));
}

#[tokio::test]
async fn a_read_follows_moved_to_the_new_owner() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let mut old = scene.replace_server(2).await;
    let moving = read(&scene.tenant);
    let asked = loop {
        tokio::select! {
            asked = old.next() => asked.refuse(Error::moved("elsewhere")),
            asked = scene.server.next() => break asked,
        }
    };
    assert_eq!(asked.target.generation, Generation(2));
    asked.serve(2);
    assert!(retries(moving).await >= 1);
}

#[tokio::test]
async fn a_read_leaves_a_frozen_server_for_the_new_owner() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    scene.server.freeze(true);
    let _frozen = scene.replace_server(2).await;
    let stuck = read(&scene.tenant);
    scene.server.next().await.serve(2);
    assert!(retries(stuck).await >= 1);
}

#[tokio::test]
async fn a_read_of_a_lost_server_asks_for_its_lookup_to_be_held_and_backs_off_if_it_is_not() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let mut directory = scene.controller.directory.subscribe();
    let (before, began) = (directory.borrow().lookups, tokio::time::Instant::now());
    drop(scene.server);
    let _stuck = read(&scene.tenant);
    let last = soon(directory.wait_for(|directory| directory.lookups >= before + 8)).await.unwrap();
    assert!(last.query.ends_with("known_generation=1"), "{}", last.query);
    assert!(began.elapsed().as_millis() >= 1400, "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_server_that_thaws_is_used_again() {
    let mut scene = Scene::new().await;
    scene.server.freeze(true);
    let stuck = read(&scene.tenant);
    let mut directory = scene.controller.directory.subscribe();
    // The client has given its connection up by then.
    soon(directory.wait_for(|directory| directory.query.contains("unreachable=0"))).await.unwrap();
    scene.server.freeze(false);
    tokio::spawn(async move {
        loop {
            scene.server.next().await.serve(1);
        }
    });
    assert!(retries(stuck).await >= 1);
}

#[tokio::test]
async fn once_a_generation_is_seen_it_is_named_and_no_lower_one_is_believed() {
    let mut scene = Scene::new().await;
    let (early, overtaken) = (read(&scene.tenant), scene.server.next().await);
    let other_handle = scene.client.tenant(&name("t"));
    let later = read_at(&other_handle, Position { lsn: Lsn(5), generation: Generation(3) }, 1);
    let asked = scene.server.next().await;
    assert_eq!(asked.target.generation, Generation(3));
    asked.serve(4);
    assert_eq!(retries(later).await, 0);

    overtaken.serve(3);
    let again = scene.server.next().await;
    assert_eq!(again.target.generation, Generation(4));
    again.serve(4);
    assert_eq!(retries(early).await, 1);
}

#[tokio::test]
async fn a_generation_that_was_only_ever_in_a_route_goes_when_the_controller_forgets_it() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    for generation in [5, 2] {
        scene.controller.set(route("t", &scene.server.address, generation));
        assert_eq!(scene.tenant.route().await.unwrap().generation, Generation(generation));
        let (waiting, asked) = (read(&scene.tenant), scene.server.next().await);
        assert_eq!(asked.target.generation, Generation(generation));
        if generation == 2 {
            asked.serve(2);
            assert_eq!(retries(waiting).await, 0);
        } else {
            asked.refuse(Error::below_horizon("any final answer that names no generation"));
            assert_eq!(refusal(waiting).await, ErrorCode::BelowHorizon);
        }
    }
    // A server has answered in generation 2, and that is never forgotten.
    scene.controller.set(route("t", &scene.server.address, 1));
    assert_eq!(scene.tenant.route().await.unwrap().generation, Generation(2));
}

#[tokio::test]
async fn an_answer_with_the_wrong_number_of_pages_is_never_returned() {
    let mut scene = Scene::new().await;
    let waiting = read(&scene.tenant);
    let no_pages = Response::Pages(Pages::new(Generation(1), Default::default()).unwrap());
    for misfit in [no_pages, Response::Pong] {
        scene.server.next().await.answer(misfit);
    }
    scene.server.next().await.serve(1);
    assert_eq!(retries(waiting).await, 2);
}

#[tokio::test]
async fn a_refusal_for_good_is_returned_with_the_count_of_retries() {
    let mut scene = Scene::new().await;
    let waiting = read(&scene.tenant);
    scene.server.next().await.refuse(Error::unavailable("the store is down"));
    scene.server.next().await.refuse(Error::below_horizon("too old"));
    let expected = ReadError { error: Error::below_horizon("too old"), retries: 1 };
    assert_eq!(waiting.await.unwrap(), Err(expected));
}

#[tokio::test]
async fn at_the_deadline_the_error_is_the_last_refusal() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let waiting = read(&scene.tenant.with_deadline(Duration::from_secs(2)));
    let first = scene.server.next().await;
    first.refuse(Error::not_yet_ingested("ahead"));
    let never_answered = scene.server.next().await;
    assert!(first.wait_ms <= 1000 && never_answered.wait_ms <= 1950);
    let expected = ReadError { error: Error::not_yet_ingested("ahead"), retries: 1 };
    assert_eq!(waiting.await.unwrap(), Err(expected));
}

#[tokio::test]
async fn cached_routes_work_while_the_controller_is_down() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let (bare, asked) = (read(&scene.tenant), scene.server.next().await);
    asked.serve(1);
    assert_eq!(retries(bare).await, 0);

    let position = Position { lsn: Lsn(5), generation: Generation(1) };
    let waiting = read_at(&scene.client.tenant(&name("t")), position, 1);
    scene.server.next().await.hang_up();
    let retried = scene.server.next().await;
    let mut directory = scene.controller.directory.subscribe();
    soon(directory.wait_for(|directory| directory.lookups >= 2)).await.unwrap();
    retried.refuse(Error::unavailable("attaching"));
    scene.server.next().await.serve(1);
    assert!(retries(waiting).await >= 2);

    // A bare position does not say which tenant of the name is meant, so a new handle must ask.
    let new_handle = scene.client.tenant(&name("t")).with_deadline(Duration::from_millis(100));
    assert_eq!(refusal(read(&new_handle)).await, ErrorCode::Unavailable);
    assert!(!scene.server.has_requests());

    let uncached = scene.client.tenant(&name("u")).with_deadline(Duration::from_millis(100));
    assert_eq!(refusal(read(&uncached)).await, ErrorCode::Unavailable);
}

#[tokio::test]
async fn thousands_of_tenants_are_rerouted_in_a_few_lookups() {
    // Routes are checked again by the clock, so every stall of the process would add lookups.
    let _clock = stop_the_clock_during_stalls();
    let mut scene = Scene::new().await;
    let names: Vec<_> = (0..4000).map(|number| format!("t{number}")).collect();
    names.iter().for_each(|tenant| scene.controller.set(route(tenant, &scene.server.address, 1)));
    let reads: Vec<_> = names.iter().map(|text| read(&scene.client.tenant(&name(text)))).collect();
    for _ in &reads {
        scene.server.next().await;
    }
    let mut restarted = Server::start().await;
    names.iter().for_each(|tenant| scene.controller.set(route(tenant, &restarted.address, 2)));
    drop(scene.server);
    tokio::spawn(async move {
        loop {
            restarted.next().await.serve(2);
        }
    });
    for read in reads {
        assert!(retries(read).await >= 1);
    }
    let lookups = scene.controller.directory.borrow().lookups;
    assert!(lookups < 200, "{lookups} lookups");
}

#[tokio::test]
async fn the_reads_of_a_lost_tenant_probe_in_turns_and_all_resume_when_it_answers() {
    let mut scene = Scene::new().await;
    let reads: Vec<_> = (0..500).map(|_| read(&scene.tenant)).collect();
    let mut asked = Vec::new();
    for _ in &reads {
        asked.push(scene.server.next().await);
    }
    asked.iter().for_each(|asked| asked.refuse(Error::moved("not yet")));
    let started = tokio::time::Instant::now();
    let mut probes = Vec::new();
    for _ in 0..100 {
        probes.push(scene.server.next().await);
    }
    assert!(started.elapsed() >= Duration::from_millis(100), "the probes came all at once");

    probes.iter().for_each(|probe| probe.serve(1));
    for _ in probes.len()..reads.len() {
        scene.server.next().await.serve(1);
    }
    for read in reads {
        assert_eq!(retries(read).await, 1);
    }
}

#[tokio::test]
async fn a_handle_never_follows_its_name_to_a_later_tenant() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let later = Route { incarnation: Incarnation(3), ..route("t", &scene.server.address, 3) };
    scene.controller.set(later);

    // A new handle starts from the stale cached route, but is not bound by it.
    let new = scene.client.tenant(&name("t"));
    let waiting = read_at(&new, Position { lsn: Lsn(5), generation: Generation(3) }, 1);
    scene.server.next().await.refuse(Error::no_such_tenant("not that incarnation"));
    let asked = scene.server.next().await;
    assert_eq!(asked.target.incarnation, Incarnation(3));
    asked.serve(3);
    assert_eq!(retries(waiting).await, 1);

    assert_eq!(refusal(read(&scene.tenant)).await, ErrorCode::NoSuchTenant);
    let earlier = Position { lsn: Lsn(5), generation: Generation(1) };
    assert_eq!(refusal(read_at(&new, earlier, 1)).await, ErrorCode::NoSuchTenant);
    let unused = scene.client.tenant(&name("t"));
    assert_eq!(refusal(read_at(&unused, earlier, 1)).await, ErrorCode::NoSuchTenant);
    assert!(!scene.server.has_requests());
}

#[tokio::test]
async fn a_read_is_repeated_if_only_a_server_says_that_its_tenant_is_deleted() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let waiting = read(&scene.tenant);
    scene.server.next().await.refuse(Error::no_such_tenant("deleted"));
    let serve = async { scene.server.next().await.serve(1) };
    tokio::join!(async { assert_eq!(retries(waiting).await, 1) }, serve);
}

#[tokio::test]
async fn a_tenant_that_did_not_exist_is_found_once_it_does() {
    let mut scene = Scene::new().await;
    let tenant = scene.client.tenant(&name("u"));
    assert_eq!(refusal(read(&tenant)).await, ErrorCode::NoSuchTenant);
    scene.controller.set(route("u", &scene.server.address, 1));
    let waiting = read(&tenant);
    scene.server.next().await.serve(1);
    assert_eq!(retries(waiting).await, 0);
}

/// The connections that six reads of each of three tenants come on, and then a writer's.
async fn connections_used(read_connections: ReadConnections) -> (Vec<HashSet<usize>>, usize) {
    let mut scene = Scene::with(ClientOptions { read_connections, ..Default::default() }).await;
    let mut used = Vec::new();
    for tenant in ["a", "b", "c"] {
        scene.controller.set(route(tenant, &scene.server.address, 1));
        let mut connections = HashSet::new();
        for _ in 0..6 {
            let (waiting, asked) =
                (read(&scene.client.tenant(&name(tenant))), scene.server.next().await);
            asked.serve(1);
            retries(waiting).await;
            connections.insert(asked.connection);
        }
        used.push(connections);
    }
    let (_, log) = tokio::join!(scene.tenant.open_writer(WriterOptions::default()), async {
        let asked = scene.server.next().await;
        asked.answer(Response::Marks(marks(1, Mark::default(), Mark::default())));
        asked.connection
    });
    assert_eq!(scene.client.open_connections(), 4);
    (used, log)
}

#[tokio::test]
async fn reads_use_the_connections_that_were_asked_for_and_log_uses_none_of_them() {
    // Once all are open, the first is enough for one read at a time.
    let shared = vec![HashSet::from([0, 1, 2]), HashSet::from([0]), HashSet::from([0])];
    assert_eq!(connections_used(ReadConnections::PerServer(3)).await, (shared, 3));
    let own = [0, 1, 2].map(|connection| HashSet::from([connection])).to_vec();
    assert_eq!(connections_used(ReadConnections::PerTenant).await, (own, 3));
}

#[tokio::test]
async fn a_refused_read_backs_off_even_while_other_reads_of_its_tenant_succeed() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let tenant = scene.tenant.clone();
    tokio::spawn(async move { while tenant.read_page(Lsn(5), PageNo(0)).await.is_ok() {} });
    let started = tokio::time::Instant::now();
    let _cold = read_at(&scene.tenant, Lsn(1).into(), 1);
    let mut refusals = 0;
    while refusals < 10 {
        let asked = scene.server.next().await;
        if let Operation::Read { lsn: Lsn(1), .. } = asked.operation {
            asked.refuse(Error::unavailable("the store is down"));
            refusals += 1;
        } else {
            asked.serve(1);
        }
    }
    assert!(started.elapsed() >= Duration::from_millis(300), "it did not pause");
}

#[tokio::test]
async fn reads_pass_over_a_connection_that_is_held_up() {
    let read_connections = ReadConnections::PerServer(2);
    let mut scene = Scene::with(ClientOptions { read_connections, ..Default::default() }).await;
    let (mut held, mut served) = (Vec::new(), 0);
    for _ in 0..30 {
        let (waiting, asked) = (read(&scene.tenant), scene.server.next().await);
        if asked.connection == 0 && served > 1 {
            held.push((waiting, asked));
        } else {
            asked.serve(1);
            retries(waiting).await;
            served += 1;
        }
    }
    assert_eq!((held.len(), served), (16, 14));
}

#[tokio::test]
async fn reads_leave_the_shared_connections_while_their_tenant_has_many_unanswered() {
    let options =
        ClientOptions { read_connections: ReadConnections::PerServer(1), ..Default::default() };
    let mut scene = Scene::with(options).await;
    let many = read_at(&scene.tenant, Lsn(5).into(), 64);
    let first = scene.server.next().await;
    let behind = read(&scene.tenant);
    let (second, shared) = (scene.server.next().await, first.connection);
    assert_ne!(second.connection, shared);
    [first, second].into_iter().for_each(|request| request.serve(1));
    assert_eq!([retries(many).await, retries(behind).await], [0, 0]);
    let _calm = read(&scene.tenant);
    assert_eq!(scene.server.next().await.connection, shared);
}

/// The old owner answers pings, as one does that is cut off from the store alone.
#[tokio::test]
async fn a_read_that_a_replaced_owner_never_answers_goes_to_the_new_owner() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let (stuck, _never_answered) = (read(&scene.tenant), scene.server.next().await);
    let _cut_off = scene.replace_server(2).await;
    scene.server.next().await.serve(2);
    assert_eq!(retries(stuck).await, 1);
}

#[tokio::test]
async fn a_slow_read_is_not_sent_again_while_its_route_stands() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let mut directory = scene.controller.directory.subscribe();
    let lookups = directory.borrow().lookups;
    let (slow, asked) = (read(&scene.tenant), scene.server.next().await);
    soon(directory.wait_for(|directory| directory.lookups >= lookups + 2)).await.unwrap();
    asked.serve(1);
    assert_eq!(retries(slow).await, 0);
}

#[tokio::test]
async fn another_tenants_position_is_refused_and_stops_no_other_request() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    let foreign = Position { lsn: Lsn(5), generation: Generation(3) };
    let serve = async {
        loop {
            match scene.server.next().await {
                asked if asked.target.generation == Generation(1) => asked.serve(1),
                asked => asked.refuse(Error::moved("t has generation 1 here")),
            }
        }
    };
    let calls = async {
        let _clock = crate::peers::stop_the_clock_during_stalls();
        let hasty = scene.tenant.with_deadline(Duration::from_millis(500));
        let (refused, beside) = (read_at(&hasty, foreign, 1), read(&scene.tenant));
        assert_eq!(retries(beside).await, 0);
        assert_eq!(refusal(refused).await, ErrorCode::Moved);
        let listed = hasty.changed_pages(Lsn(0), foreign).await;
        assert_eq!(listed.unwrap_err().code, ErrorCode::Moved);
        assert_eq!(retries(read(&scene.tenant)).await, 0);
    };
    tokio::select! { () = soon(calls) => {} () = serve => {} }
}

#[tokio::test]
async fn a_position_that_is_newer_than_the_route_takes_no_older_answer_and_needs_no_controller() {
    let mut scene = Scene::new().await;
    warm(&mut scene).await;
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let waiting = read_at(&scene.tenant, Position { lsn: Lsn(5), generation: Generation(3) }, 1);
    scene.server.next().await.serve(2);
    scene.server.next().await.refuse(Error::moved("it is being attached again"));
    scene.server.next().await.serve(4);
    assert_eq!(retries(waiting).await, 2);
}
