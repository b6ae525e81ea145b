//! The largest appends of the worst shapes are taken, saved, compacted and read within the least
//! `--memory-mb`, by the kernel's high-water mark. Nothing here depends on how long any step takes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};
use tidewell_auth::{Scope, Token};
use tidewell_client::{LargeEntry, WriterOptions};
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

#[tokio::test]
async fn an_entry_of_more_than_the_servers_memory_is_taken_in_the_largest_parts_within_the_budget()
{
    const PAGES: u64 = 70_000;
    let rig = start().await;
    let tenant = rig.client.create_tenant(&name("large"), &CreateTenant::default()).await.unwrap();
    let tenant = tenant.with_deadline(3 * PATIENCE);
    let image = |page| {
        let mut data = vec![0; PAGE_BYTES];
        fastrand::Rng::with_seed(page).fill(&mut data[..PAGE_BYTES / 4]);
        data
    };
    let changes = || (0..PAGES).map(|page| Ok((PageNo(page), Change::Image { data: image(page) })));
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    let entry = LargeEntry { part_bytes: 63 << 20, ..LargeEntry::new(Lsn(9)) };
    let descending = writer.append_in_parts(entry, || changes().rev()).await;
    assert_eq!(descending.unwrap_err().code, ErrorCode::Invalid);
    let append = async { writer.append_in_parts(entry, changes).await.unwrap() };
    beside_small_appends(&rig, append).await;
    let zeros = Change::Image { data: vec![0; PAGE_BYTES] };
    writer.append(&Entry { lsn: Lsn(10), changes: vec![(PageNo(0), zeros)] }).await.unwrap();
    assert_eq!(writer.flush().await.unwrap().lsn, Lsn(10));
    for page in (0..PAGES).step_by(997).chain([PAGES - 1]) {
        assert!(tenant.read_page(Lsn(9), PageNo(page)).await.unwrap().bytes == image(page));
    }
    assert_within_budget(&rig);
}

#[tokio::test]
async fn an_entry_in_parts_over_http_appears_with_its_last_part() {
    let rig = start().await;
    let tenant = rig.client.create_tenant(&name("json"), &CreateTenant::default()).await.unwrap();
    let url = format!("{}/v1/tenants/json/log", rig.cluster.url_of(SERVER));
    let (digest, token) =
        (tenant.state().await.unwrap().digest, rig.token(Scope::Write(name("json"))));
    let send = async |part: Value, page: u64| {
        let changes = [json!({"kind": "add", "page": page, "offset": 0, "value": 7})];
        let entries = [json!({"lsn": 5, "changes": changes})];
        let body = json!({"prev_lsn": 0, "prev_digest": digest, "part": part, "entries": entries});
        let request = rig.http.request(Method::POST, &url).bearer_auth(token.expose());
        let answer = rig.http.send(request.body(body.to_string())).await.unwrap();
        let status = answer.status().as_u16();
        (status, serde_json::from_str::<Value>(&answer.text().await.unwrap()).unwrap())
    };
    let (status, first) = send(json!({"number": 0}), 3).await;
    assert_eq!((status, &first["ingested_lsn"]), (200, &json!(0)));
    let last = json!({"number": 1, "after": first["part_digest"], "last": true});
    assert_eq!(send(json!({"number": 1, "last": true}), 4).await.0, 400);
    assert_eq!(send(json!({"number": 1, "after": digest, "last": true}), 4).await.0, 409);
    assert_eq!(send(last.clone(), 3).await.0, 400);
    let (status, state) = send(last, 4).await;
    assert_eq!((status, &state["durable_lsn"]), (200, &json!(5)));
    assert_eq!(state["durable_digest"], state["part_digest"]);
    for page in [3, 4] {
        assert_eq!(tenant.read_page(Lsn(5), PageNo(page)).await.unwrap().bytes[0], 7);
    }
}
