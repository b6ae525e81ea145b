//! What is believed of a server that the cached route leads to, and that may have been replaced.

use std::time::Duration;

use tidewell_client::{ClientOptions, Position, ReadConnections};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Operation, Pages, Response};
use tidewell_types::{
    Digest, Error, ErrorCode, Generation, Incarnation, Lsn, Mark, PAGE_BYTES, PageNo,
};

use crate::peers::{Scene, Server, marks, name, route, soon};

const EMPTY: Mark = Mark { lsn: Lsn(0), digest: Digest(0) };
const LATER: Mark = Mark { lsn: Lsn(30), digest: Digest(7) };
const BARE: Position = Position { lsn: Lsn(5), generation: Generation(0) };

/// Answers every request with what `answer` makes, for ever.
async fn repeat(server: &mut Server, answer: impl Fn() -> Response) -> ! {
    loop {
        server.next().await.answer(answer());
    }
}

/// A page that is filled with the number of the generation that serves it.
fn undurable_page(generation: u8) -> Response {
    let slot = [&[Pages::NOT_DURABLE], &[generation; PAGE_BYTES][..]].concat();
    Response::Pages(Pages::new(Generation(generation.into()), slot.into()).unwrap())
}

fn lost() -> Response {
    Response::Refused { error: Error::conflict("lost"), marks: Some(marks(1, EMPTY, EMPTY)) }
}

#[tokio::test]
async fn a_new_handle_asks_the_controller_before_it_asks_for_marks() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    let mut present = Server::start().await;
    scene.controller.set(Route { incarnation: Incarnation(3), ..route("t", &present.address, 3) });
    let handle = scene.client.tenant(&name("t"));
    tokio::select! {
        told = handle.marks() => assert_eq!(told, Ok(marks(3, LATER, LATER))),
        _ = repeat(&mut scene.server, || Response::Marks(marks(1, EMPTY, EMPTY))) => {}
        _ = repeat(&mut present, || Response::Marks(marks(3, LATER, LATER))) => {}
    }
}

#[tokio::test]
async fn a_new_handle_goes_by_its_clients_route_while_the_controller_is_down() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let handle = scene.client.tenant(&name("t"));
    tokio::select! {
        told = soon(handle.marks()) => assert_eq!(told, Ok(marks(1, LATER, LATER))),
        _ = repeat(&mut scene.server, || Response::Marks(marks(1, LATER, LATER))) => {}
    }
}

/// The server answers for ever, as one does whose lease is renewed, and the controller knows no better.
#[tokio::test]
async fn undurable_wal_is_shown_only_if_its_owner_passes_a_head_check() {
    for (is_replaced, is_down) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new().await;
        scene.tenant.route().await.unwrap();
        scene.server.is_replaced.send_replace(is_replaced);
        scene.controller.directory.send_modify(|directory| directory.is_down = is_down);
        let reader = scene.tenant.with_deadline(Duration::from_secs(2));
        let told = tokio::select! {
            told = reader.marks() => told.map(|it| it.ingested).ok(),
            never = repeat(&mut scene.server, || Response::Marks(marks(1, LATER, EMPTY))) => never,
        };
        assert_eq!(told, (!is_replaced).then_some(LATER));
        let is_read = tokio::select! {
            read = reader.read_page(BARE, PageNo(0)) => read.is_ok(),
            never = repeat(&mut scene.server, || undurable_page(1)) => never,
        };
        assert_eq!(is_read, !is_replaced && !is_down);
    }
}

#[tokio::test]
async fn a_conflict_from_a_replaced_owner_is_put_to_the_present_one() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    let mut old = scene.replace_server(2).await;
    tokio::select! {
        saved = scene.tenant.save(LATER) => assert_eq!(saved, Ok(marks(2, LATER, LATER))),
        _ = repeat(&mut old, lost) => {}
        _ = repeat(&mut scene.server, || Response::Marks(marks(2, LATER, LATER))) => {}
    }
}

#[tokio::test]
async fn a_conflict_is_not_final_while_the_controller_cannot_vouch_for_its_server() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let hasty = scene.tenant.with_deadline(Duration::from_millis(300));
    tokio::select! {
        saved = hasty.save(LATER) => assert_eq!(saved.unwrap_err().code, ErrorCode::Unavailable),
        _ = repeat(&mut scene.server, lost) => {}
    }
}

#[tokio::test]
async fn an_undurable_page_at_a_bare_position_is_not_taken_from_a_replaced_owner() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    let mut old = scene.replace_server(2).await;
    tokio::select! {
        read = scene.tenant.read_page(BARE, PageNo(0)) => assert_eq!(read.unwrap().bytes[0], 2),
        _ = repeat(&mut old, || undurable_page(1)) => {}
        _ = repeat(&mut scene.server, || undurable_page(2)) => {}
    }
}

#[tokio::test]
async fn an_undurable_page_at_a_bare_position_is_refused_while_the_controller_is_down() {
    let mut scene = Scene::new().await;
    scene.tenant.route().await.unwrap();
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let hasty = scene.tenant.with_deadline(Duration::from_millis(300));
    let read = tokio::select! {
        read = hasty.read_page(BARE, PageNo(0)) => read,
        never = repeat(&mut scene.server, || undurable_page(1)) => never,
    };
    assert_eq!(read.err().map(|it| it.error.code), Some(ErrorCode::Unavailable));
}

#[tokio::test]
async fn a_part_of_a_long_read_from_log_that_a_later_owner_may_lack_is_read_again() {
    for (flags, again) in [(Pages::NOT_DURABLE, 1), (0, 0)] {
        let read_connections = ReadConnections::PerTenant;
        let mut scene = Scene::with(ClientOptions { read_connections, ..Default::default() }).await;
        let (tenant, pages) = (scene.tenant.clone(), Vec::from_iter((0..=256).map(PageNo)));
        let at = Position { lsn: Lsn(5), generation: Generation(1) };
        let script = async {
            let mut parts = [scene.server.next().await, scene.server.next().await];
            let is_last =
                |it: &Operation| matches!(it, Operation::Read { pages, .. } if pages.len() == 1);
            parts.sort_by_key(|part| is_last(&part.operation));
            parts[0].serve_with(1, flags);
            // One connection carries all reads, so this one ends after the client has taken that part.
            let barrier = async { scene.server.next().await.serve(1) };
            tokio::join!(scene.tenant.read_page(at, PageNo(0)), barrier).0.unwrap();
            parts[1].serve(2);
            loop {
                let asked = scene.server.next().await;
                assert_eq!(asked.target.generation, Generation(2));
                asked.serve(2);
            }
        };
        tokio::select! {
            batch = soon(tenant.read(at, &pages)) => assert_eq!(batch.unwrap().retries, again),
            () = script => {}
        }
    }
}
