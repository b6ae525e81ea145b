//! The largest appends of the worst shapes are taken, saved, compacted and read within the least
//! `--memory-mb`, by the kernel's high-water mark. Nothing here depends on how long any step takes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use reqwest::Method;
use tidewell_auth::{Scope, Token};
use tidewell_protocol::http::{CreateTenant, MAX_LOG_BODY_BYTES};
use tidewell_protocol::wire::{MAX_APPEND_BYTES, Operation, Request};
use tidewell_types::{Change, Entry, ErrorCode, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::time::{sleep, timeout};

use crate::floods::large_append;
use crate::memory::{BUDGET_MB, next_append, peak_mb};
use crate::rig::{PATIENCE, Rig, SERVER, name};
use crate::wire::{Wire, code};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// What an append that is written through is told if its wait ends during its commit.
const BEING_SAVED: &str = "not confirmed the append's commit";

async fn start() -> Rig {
    Rig::start_with(1, |options| {
        (options.memory_mb, options.disk_mb) = (Some(BUDGET_MB), Some(600))
    })
    .await
}

fn assert_within_budget(rig: &Rig) {
    assert!(peak_mb(rig) <= BUDGET_MB, "{} MB", peak_mb(rig));
}

/// Pages that lie far apart, so that layers cannot compress their numbers. The first is page 0.
fn scattered(number: u64) -> PageNo {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    PageNo((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9))
}

/// The largest append whose entries have so many changes, which `change` gives by their numbers. The
/// first entry is at position 1, and also puts a 7 at the start of page 0.
fn largest<'a>(per_entry: usize, change: impl Fn(u64) -> (PageNo, Change<&'a [u8]>)) -> Bytes {
    let first = (PageNo(0), Change::Patch { offset: 0, data: &[7][..] });
    let (mut log, mut head, mut count) = (Vec::with_capacity(MAX_APPEND_BYTES), 0, per_entry);
    let (mut lsn, mut alone) = (0, Vec::new());
    for change in std::iter::once(first).chain((1..).map(change)) {
        alone.clear();
        Entry { lsn: Lsn(lsn + 1), changes: vec![change] }.encode(&mut alone).unwrap();
        if log.len() + alone.len() > MAX_APPEND_BYTES {
            break;
        }
        if count == per_entry {
            (lsn, head, count) = (lsn + 1, log.len(), 0);
            log.extend_from_slice(&alone[..12]);
        }
        count += 1;
        log.extend_from_slice(&alone[12..]);
        log[head + 8..][..4].copy_from_slice(&(count as u32).to_le_bytes());
    }
    log.into()
}

/// The smallest valid record to each of five million pages.
fn most_pages() -> Bytes {
    largest(usize::MAX, |at| (scattered(at), Change::Patch { offset: 0, data: &[] }))
}

/// Sends the first append of a tenant until it is taken, or a copy of it has been.
async fn send(rig: &Rig, tenant: &str, entries: Bytes) {
    send_with(rig, &rig.token(Scope::Admin), tenant, entries).await;
}

async fn send_with(rig: &Rig, token: &Token, tenant: &str, entries: Bytes) {
    let append = Operation::append(Mark::default(), entries).unwrap();
    let mut append = rig.request(tenant, append).await;
    if let Request::Tenant { wait_ms, .. } = &mut append {
        *wait_ms = 20_000;
    }
    let mut wire = Wire::with(rig, token).await;
    let attempts = async {
        loop {
            let answer = wire.ask(&append).await;
            match code(&answer) {
                None | Some(ErrorCode::Conflict) => return,
                Some(ErrorCode::Unavailable) if format!("{answer:?}").contains(BEING_SAVED) => {}
                Some(ErrorCode::Overloaded) => sleep(RETRY_PAUSE).await,
                Some(other) => panic!("it was refused as {other:?}"),
            }
        }
    };
    timeout(3 * PATIENCE, attempts).await.expect("it was never taken");
}

/// The same over HTTP, with the smallest changes that JSON has, all in one entry.
async fn send_json(rig: &Rig, tenant: &str) {
    let first = r#"{"kind":"patch","page":0,"offset":0,"data":"Bw=="}"#;
    let mut body = format!(r#"{{"prev_lsn":0,"entries":[{{"lsn":1,"changes":[{first}"#);
    for page in 1.. {
        if body.len() + 100 > MAX_LOG_BODY_BYTES {
            break;
        }
        body += &format!(r#",{{"kind":"add","page":{page},"offset":0,"value":1}}"#);
    }
    body += "]}]}";
    let url = format!("{}/v1/tenants/{tenant}/log", rig.cluster.url_of(SERVER));
    let (body, token) = (Bytes::from(body), rig.token(Scope::Admin));
    let attempts = async {
        loop {
            let request = rig.http.request(Method::POST, &url).bearer_auth(token.expose());
            // A client that is refused while it still sends may see a broken pipe, and not the answer.
            if let Ok(answer) = rig.http.send(request.body(body.clone())).await {
                if matches!(answer.status().as_u16(), 200 | 409) {
                    return;
                }
                let refusal = answer.text().await.unwrap_or("overloaded".into());
                assert!(
                    refusal.contains("overloaded") || refusal.contains(BEING_SAVED),
                    "{refusal}"
                );
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    timeout(3 * PATIENCE, attempts).await.expect("it was never taken");
}

/// Creates a tenant, lets `append` write to it, and then saves and reads what it wrote.
async fn life(rig: &Rig, tenant: &str, append: impl Future) {
    let handle = rig.client.create_tenant(&name(tenant), &CreateTenant::default()).await.unwrap();
    append.await;
    let tip = handle.flush().await.unwrap().durable_lsn;
    assert_eq!(handle.read_page(tip, PageNo(0)).await.unwrap().bytes[0], 7);
}

/// Runs `work` while `shop` appends without pause, and is never refused.
async fn beside_small_appends(rig: &Rig, work: impl Future) {
    let small = async {
        let mut wire = Wire::with(rig, &rig.token(Scope::Write(name("shop")))).await;
        loop {
            assert_eq!(code(&wire.ask(&next_append(rig, "shop", 1).await).await), None);
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = work => {}
        () = small => {}
    }
}

#[tokio::test]
async fn the_largest_appends_of_several_tenants_at_once_keep_the_server_within_its_budget() {
    let (rig, entries) = (start().await, most_pages());
    let copies = join_all((0..2).map(|_| send(&rig, "resent", entries.clone())));
    let lives = async {
        tokio::join!(
            life(&rig, "once", send(&rig, "once", entries.clone())),
            life(&rig, "resent", copies)
        )
    };
    beside_small_appends(&rig, lives).await;
    rig.client.tenant(&name("once")).compact().await.unwrap();
    assert_within_budget(&rig);
}

#[tokio::test]
async fn the_largest_append_over_http_beside_a_binary_one_keeps_the_server_within_its_budget() {
    let (rig, entries) = (start().await, most_pages());
    life(&rig, "binary", async {
        send(&rig, "binary", entries).await;
        life(&rig, "json", send_json(&rig, "json")).await;
    })
    .await;
    assert_within_budget(&rig);
}

#[tokio::test]
async fn the_largest_appends_of_other_shapes_keep_the_server_within_its_budget() {
    send_other_shapes(start().await).await;
}

#[tokio::test]
async fn the_largest_appends_of_other_shapes_are_written_through_within_the_budget() {
    let rig = Rig::start_with(1, |options| {
        (options.memory_mb, options.disk_mb) = (Some(BUDGET_MB), Some(600));
        options.servers[0].args.push("--max-undurable-mb=40".into());
    });
    send_other_shapes(rig.await).await;
}

async fn send_other_shapes(rig: Rig) {
    let patch = |bytes| Change::Patch { offset: 1, data: &[1; 8][..bytes] };
    for (tenant, entries) in [
        ("most-entries", largest(1, |at| (scattered(at), patch(0)))),
        ("one-page", largest(usize::MAX, |_| (PageNo(0), patch(0)))),
        ("most-cuts", largest(112, |at| (scattered(at / 112), patch(1)))),
        ("two-a-page", largest(usize::MAX, |at| (scattered(at / 2), patch(5)))),
        ("zeros", largest(1, |at| (scattered(at), Change::Image { data: &[0; PAGE_BYTES] }))),
    ] {
        life(&rig, tenant, send(&rig, tenant, entries)).await;
        rig.client.tenant(&name(tenant)).compact().await.unwrap();
        assert_within_budget(&rig);
    }
}

#[tokio::test]
async fn the_largest_append_gets_in_beside_frames_that_leave_no_room_for_its_memtable() {
    let rig = start().await;
    let mut unfinished = Vec::new();
    for mebibytes in [63, 32] {
        let frame = large_append(&rig, mebibytes << 20).await;
        let mut wire = Wire::with(&rig, &rig.token(Scope::Write(name("shop")))).await;
        wire.send(&frame[..frame.len() - 1000]).await;
        unfinished.push(wire);
    }
    let trickle = async {
        loop {
            join_all(unfinished.iter_mut().map(|wire| wire.send(&[0]))).await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let append = async {
        let token = rig.token(Scope::Write(name("large")));
        send_with(&rig, &token, "large", most_pages()).await;
    };
    tokio::select! {
        () = life(&rig, "large", append) => {}
        () = trickle => {}
    }
    assert_within_budget(&rig);
}
