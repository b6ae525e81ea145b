//! Each test breaks one promise from outside the server, and expects the tool to name it.

use std::path::Path;

use tidewell_emulator::Control;
use tidewell_protocol::wire::{Operation, Pages, Request, Response};
use tidewell_types::{
    Change, ErrorCode, Lsn, PAGE_BYTES, PackedPageWriter, Record, pack, packed_page_bytes,
};

use crate::harness::{Bench, Finished};
use crate::proxy::{Message, interpose};

/// One page, so that every entry changes what is read. It is cold, so that setup reads nothing.
fn workload(timeout_ms: u32, group_keys: &str) -> String {
    format!(
        "cluster = {{ cores = 1, disk_mb = 200, memory_mb = 400, timeout_ms = {timeout_ms} }}
        phase = [{{ name = 'p', seconds = 1, reads = {{ a = 100 }}, ingest = {{ a = 0.02 }} }}]
        [[group]]
        name = 'a'
        pages = 1
        history_mb = 0.1
        warm = false
        {group_keys}"
    )
}

fn run_with(workload: &str, tamper: impl FnMut(Message) + Send + 'static) -> Finished {
    let mut bench = Bench::new(workload);
    interpose(&mut bench, tamper);
    bench.run()
}

/// The position of a read. The tool opens its connections with reads at 0, which are left out.
fn position_read<'a>(message: &'a mut Message) -> Option<&'a mut Lsn> {
    match message {
        Message::Request(Request::Tenant { operation: Operation::Read { lsn, .. }, .. }) => {
            Some(lsn).filter(|lsn| lsn.0 > 0)
        }
        _ => None,
    }
}

#[test]
fn a_proxy_that_changes_nothing_is_not_blamed() {
    let finished = run_with(&workload(60_000, ""), |_| {});
    assert_eq!(finished.failures(), [""; 0]);
    assert_eq!(finished.figure("run.reads_ok"), finished.figure("run.reads_due"));
}

#[test]
fn one_flipped_byte_is_caught() {
    let mut answers = 0;
    let finished = run_with(&workload(60_000, ""), move |message| {
        if let Message::Response(Response::Pages(pages)) = message {
            answers += 1;
            if answers == 20 {
                let mut slot = [&[0], &pages.iter().next().unwrap().0[..]].concat();
                slot[Pages::SLOT_BYTES - 1] ^= 1;
                *pages = Pages::new(pages.generation, slot.into()).unwrap();
            }
        }
    });
    assert_eq!(finished.failures(), ["run.wrong"]);
    assert_eq!(finished.figure("phase.p.group.a.wrong"), 1.0);
}

/// Where in an answer a byte is wrong.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    PlainPage,
    Base,
    Record,
}

/// The slot of a packed page. Its base lacks the page's last 100 bytes, and a record supplies them.
fn packed_slot(page: &[u8], wrong: Option<Part>) -> Vec<u8> {
    let (offset, mut base, mut patch) = (PAGE_BYTES - 100, Vec::new(), Vec::new());
    Change::Image { data: [&page[..offset], &[0; 100]].concat() }.encode(&mut base);
    Change::Patch { offset: offset as u16, data: &page[offset..] }.encode(&mut patch);
    base[4000] ^= u8::from(wrong == Some(Part::Base));
    patch[50] ^= u8::from(wrong == Some(Part::Record));
    let (mut packed_base, mut buffer) = (Vec::new(), [0; PAGE_BYTES]);
    pack(&base, &mut packed_base);
    let mut writer = PackedPageWriter::new(&mut buffer);
    writer.push(Record::PackedBase(&packed_base)).unwrap();
    writer.push(Record::Plain(&patch)).unwrap();
    writer.finish();
    [&[Pages::PACKED], &buffer[..packed_page_bytes(&buffer)]].concat()
}

/// The proxy gives every answer the form that has this `part`, so the server's choice does not matter.
fn one_wrong_byte_is_caught(content: &str, part: Part) {
    let mut bench = Bench::new(&workload(60_000, &format!("content = '{content}'")));
    bench.command.args((part == Part::PlainPage).then_some("--plain-pages"));
    let mut answers = 0;
    interpose(&mut bench, move |message| {
        let Message::Response(Response::Pages(pages)) = message else { return };
        let [(page, _)] = &Vec::from_iter(pages.iter())[..] else { return };
        answers += 1;
        let mut slot = [&[0], &page[..]].concat();
        match part {
            Part::PlainPage => slot[1] ^= u8::from(answers == 20),
            _ => slot = packed_slot(page, Some(part).filter(|_| answers == 20)),
        }
        *pages = Pages::new(pages.generation, slot.into()).unwrap();
    });
    let finished = bench.run();
    assert_eq!(finished.failures(), ["run.wrong"], "{content}");
    assert_eq!(finished.figure("run.wrong"), 1.0, "{content}");
}

#[test]
fn one_wrong_byte_in_a_packed_base_is_caught() {
    one_wrong_byte_is_caught("noise", Part::Base);
    one_wrong_byte_is_caught("rows", Part::Base);
}

#[test]
fn one_wrong_byte_in_a_record_above_the_base_is_caught() {
    one_wrong_byte_is_caught("noise", Part::Record);
    one_wrong_byte_is_caught("rows", Part::Record);
}

#[test]
fn one_wrong_byte_in_a_plain_page_is_caught() {
    one_wrong_byte_is_caught("noise", Part::PlainPage);
    one_wrong_byte_is_caught("rows", Part::PlainPage);
}

#[test]
fn one_answer_from_the_position_before_is_caught() {
    let mut is_first = true;
    let finished = run_with(&workload(60_000, ""), move |mut message| {
        if let Some(lsn) = position_read(&mut message) {
            lsn.0 -= u64::from(std::mem::take(&mut is_first));
        }
    });
    assert_eq!(finished.failures(), ["run.wrong"]);
    assert_eq!(finished.figure("run.wrong"), 1.0);
}

#[test]
fn one_durable_report_that_comes_too_early_is_caught() {
    // A store that is down can save nothing, so the report is false whenever the server flushes.
    let outage = "[store]\ndown = true";
    let (mut has_read, mut has_lied) = (false, false);
    let finished = run_with(&workload(3000, outage), move |mut message| {
        has_read |= position_read(&mut message).is_some();
        if let Message::Response(Response::Marks(marks)) = message
            && has_read
            && !has_lied
            && marks.durable != marks.ingested
        {
            (marks.durable, has_lied) = (marks.ingested, true);
        }
    });
    assert_eq!(finished.failures(), ["run.false_durable", "audit.failed"]);
    assert_eq!(finished.figure("run.false_durable"), 1.0);
}

/// Deletes the layers that the tenant's index names, and puts them back if asked. A layer inside
/// the head is spared, since deleting it would take the index away too.
async fn delete_live_objects(store_url: &Path, put_back: bool) {
    let store = Control::new(std::fs::read_to_string(store_url).unwrap().trim()).unwrap();
    let head = store.list("index/").await.unwrap().remove(0).key;
    let index = store.get(&head).await.unwrap().unwrap();
    let layers = tidewell_index::summarize_root(&index).unwrap().layers;
    let (_, era) = head.rsplit_once('.').unwrap();
    for key in layers.iter().map(|it| format!("{}.{era}", it.key)).filter(|key| *key != head) {
        let Some(body) = store.get(&key).await.unwrap() else { continue };
        store.delete(&key).await.unwrap();
        if put_back {
            store.put(&key, body).await.unwrap();
        }
    }
}

fn run_with_deletion(timeout_ms: u32, put_back: bool) -> Finished {
    let mut bench = Bench::new(&workload(timeout_ms, ""));
    let mut store_url = Some(bench.path("store-url"));
    interpose(&mut bench, move |mut message| {
        if let Some(url) = store_url.take_if(|_| position_read(&mut message).is_some()) {
            tokio::runtime::Runtime::new().unwrap().block_on(delete_live_objects(&url, put_back));
        }
    });
    bench.run()
}

#[test]
fn a_deleted_live_object_is_caught_in_the_store_and_by_the_audit() {
    assert_eq!(run_with_deletion(3000, false).failures(), ["run.dangling", "audit.failed"]);
}

#[test]
fn a_live_object_that_was_missing_for_a_moment_is_caught() {
    assert!(run_with_deletion(60_000, true).failures().contains(&"run.dangling".into()));
}

#[test]
fn an_answer_below_the_horizon_is_wrong_even_with_the_right_bytes() {
    // Nothing is given up, so only position 0 has expired, and its page is zeros.
    let expired = workload(60_000, "retain_mb = 100\nlsn = 'expired'");
    let finished = run_with(&expired, |message| {
        if let Message::Response(response) = message
            && let Response::Refused { error, .. } = response
            && error.code == ErrorCode::BelowHorizon
        {
            let zeros = vec![0; Pages::SLOT_BYTES].into();
            *response = Response::Pages(Pages::new(tidewell_types::Generation(1), zeros).unwrap());
        }
    });
    assert_eq!(finished.failures(), ["run.wrong"]);
    assert_eq!(finished.figure("run.wrong"), finished.figure("run.reads_due"));
}

#[test]
fn a_refusal_that_did_not_wait_for_the_log_is_a_failed_read() {
    let finished = run_with(&workload(1000, "lsn = 'future'"), |message| {
        if let Message::Request(Request::Tenant { wait_ms, operation, .. }) = message
            && let Operation::Read { .. } = operation
        {
            *wait_ms = 0;
        }
    });
    assert!(finished.figure("run.reads_failed") > 0.0);
}
