//! The examples in the manual and the test vectors are what the code sends and accepts.

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use tidewell_protocol::http::{AppendLog, ErrorBody, LayerInfo, Route, ServerInfo, TenantState};
use tidewell_protocol::wire::{
    Frame, FrameError, GREETING, Marks, Operation, Pages, Request, Response, Target,
};
use tidewell_types::{
    Change, DatedEntry, Entry, Error, ErrorCode, Generation, Incarnation, LogEntry, Lsn, Mark,
    PAGE_BYTES, PageNo, Redo, SyntheticRedo, scan_log,
};

const DOCUMENT: &str = concat!(
    include_str!("../../../../docs/protocol.md"),
    include_str!("../../../../docs/http-api.md"),
    include_str!("../../../../examples/frames.md"),
);

fn block(label: &str) -> &'static str {
    let (_, rest) = DOCUMENT.split_once(&format!("```{label}\n")).expect(label);
    rest.split_once("```").unwrap().0
}

fn hex(name: &str) -> Vec<u8> {
    let code = block(&format!("hex {name}")).lines().map(|line| line.split('#').next().unwrap());
    let run = |word: &str| {
        let (byte, count) = word.split_once('*').unwrap_or((word, "1"));
        vec![u8::from_str_radix(byte, 16).unwrap(); count.parse().unwrap()]
    };
    code.flat_map(str::split_whitespace).flat_map(run).collect()
}

/// Parses an example, and checks that it shows every field that the type has, and no other.
fn json<T: DeserializeOwned + serde::Serialize>(name: &str) -> T {
    let shown: serde_json::Value = serde_json::from_str(block(&format!("json {name}"))).unwrap();
    let parsed = serde_json::from_value(shown.clone()).unwrap();
    assert_eq!(serde_json::to_value(&parsed).unwrap(), shown, "{name}");
    parsed
}

fn frame(name: &str) -> Frame {
    Frame::split_from(&mut hex(name)[..].into()).unwrap().unwrap()
}

fn entries() -> [Entry; 2] {
    let patch = Change::Patch { offset: 0, data: "hello".into() };
    let shift = Change::Shift { offset: 0, data: "> ".into() };
    let add = Change::Add { offset: 16, value: 1 };
    [
        Entry { lsn: Lsn(10), changes: vec![(PageNo(7), patch)] },
        Entry { lsn: Lsn(20), changes: vec![(PageNo(7), shift), (PageNo(8), add)] },
    ]
}

/// The marks after the first entry and after the second.
fn ends() -> (Mark, Mark) {
    let first = scan_log(Mark::default(), &hex("first-entry"), |_| Ok(())).unwrap();
    (first, scan_log(first, &hex("second-entry"), |_| Ok(())).unwrap())
}

#[test]
fn the_entries_and_their_digests_are_as_shown() {
    for (entry, name) in entries().iter().zip(["first-entry", "second-entry"]) {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded).unwrap();
        assert_eq!(encoded, hex(name));
    }
    let (first, second) = ends();
    assert!(DOCUMENT.contains(&format!("digest is `{}`", first.digest)));
    assert!(DOCUMENT.contains(&format!("second one it is `{}`", second.digest)));
    let third = scan_log(second, &hex("third-entry"), |_| Ok(())).unwrap();
    assert!(DOCUMENT.contains(&format!("has, it is `{}`", third.digest)));

    let mut dated = Vec::new();
    entries()[0].clone().at(1_896_091_200_250).encode(&mut dated).unwrap();
    assert_eq!(dated, hex("dated-entry"));
    let dated = scan_log(Mark::default(), &dated, |_| Ok(())).unwrap();
    assert!(DOCUMENT.contains(&format!("would be `{}`", dated.digest)));
}

#[test]
fn the_requests_are_as_shown() {
    assert_eq!(hex("greeting"), GREETING);
    let tenant = "shop".parse().unwrap();
    let target = Target { tenant, incarnation: Incarnation(1), generation: Generation(2) };
    let ask = |wait_ms, operation| Request::Tenant { target: target.clone(), wait_ms, operation };
    let append = Operation::append(Mark::default(), hex("first-entry")).unwrap();
    for (name, id, request) in [
        ("ping", 1, Request::Ping),
        ("token", 6, Request::Token("ey.J9.x".parse().unwrap())),
        ("append", 2, ask(2000, append)),
        ("read", 3, ask(5000, Operation::Read { lsn: Lsn(20), pages: vec![PageNo(7), PageNo(9)] })),
        ("flush", 4, ask(10_000, Operation::Flush { through: ends().1 })),
        ("watch", 5, ask(10_000, Operation::Watch { durable_above: Lsn(10) })),
    ] {
        let mut encoded = BytesMut::new();
        request.encode(id, &mut encoded);
        assert_eq!(encoded, hex(name), "{name}");
        assert_eq!(Request::decode(&frame(name)), Ok(request), "{name}");
    }
}

#[test]
fn the_responses_are_as_shown() {
    let (durable, ingested) = ends();
    let marks = Marks { generation: Generation(2), ingested, durable, horizon: Lsn(0) };
    let mut page = [0; PAGE_BYTES];
    let log = [hex("first-entry"), hex("second-entry")].concat();
    scan_log(Mark::default(), &log, |change| match change.page {
        PageNo(7) => SyntheticRedo.apply(change.record, &mut page).map_err(Error::invalid),
        _ => Ok(()),
    })
    .unwrap();
    let slots = [&[0], &page[..], &[Pages::WAITED_ON_STORE], &[0; PAGE_BYTES]].concat();
    for (name, id, response) in [
        ("marks", 2, Response::Marks(marks)),
        ("pages", 3, Response::Pages(Pages::new(Generation(2), slots.into()).unwrap())),
        ("moved", 5, Response::Refused { error: Error::moved("not here"), marks: None }),
        ("conflict", 2, Response::Refused { error: Error::conflict("a gap"), marks: Some(marks) }),
    ] {
        let mut start = BytesMut::new();
        let rest: Bytes = response.clone().encode(id, &mut start);
        assert_eq!([&start[..], &rest].concat(), hex(name), "{name}");
        assert_eq!(Response::decode(&frame(name)), Ok(response), "{name}");
    }
}

#[test]
fn the_packed_pages_are_as_shown_and_unpack_to_the_plain_ones() {
    let [Ok(Response::Pages(packed)), Ok(Response::Pages(plain))] =
        ["packed-pages", "pages"].map(|name| Response::decode(&frame(name)))
    else {
        panic!("they are not both pages");
    };
    assert!(packed.iter().eq(plain.iter()));
    assert_eq!(packed.frame_bytes(), hex("packed-pages").len());
}

#[test]
fn the_pong_is_as_shown() {
    assert_eq!(Frame::pong(1, 5).encode(), hex("pong"));
    assert_eq!(frame("pong").boot(), Some(5));
    assert_eq!(Response::decode(&frame("pong")), Ok(Response::Pong));
}

#[test]
fn a_flip_of_any_bit_of_any_frame_is_detected_without_waiting_for_more() {
    let requests = ["ping", "token", "read", "append", "flush", "watch"];
    let responses = ["pong", "pages", "packed-pages", "marks", "moved", "conflict"];
    for name in requests.into_iter().chain(responses) {
        let sound = hex(name);
        for bit in 0..8 * sound.len() {
            let mut garbled = BytesMut::from(&sound[..]);
            garbled[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Frame::split_from(&mut garbled), Err(FrameError::Garbled), "{name}, {bit}");
        }
    }
}

#[test]
fn every_error_code_has_its_row() {
    for (number, code) in (0..=u8::MAX).filter_map(|n| Some((n, ErrorCode::from_wire(n)?))) {
        let start = format!("| `{code}` | {number} | {}", code.http_status());
        let row = DOCUMENT.lines().find(|line| line.starts_with(&start)).expect(&start);
        assert_eq!(row.contains("| yes"), code.is_retryable(), "{code}");
    }
}

#[test]
fn the_json_bodies_are_as_shown() {
    let append = json::<AppendLog>("append").entries.into_iter().map(DatedEntry::try_from);
    let undated = entries().map(|entry| DatedEntry { entry, unix_ms: None });
    assert_eq!(append.collect::<Result<Vec<_>, _>>().unwrap(), undated);
    let state: TenantState = json("state");
    assert_eq!((state.durable_digest, state.digest), (ends().0.digest, ends().1.digest));
    assert_eq!(state.settings, Default::default());
    assert!(json::<ErrorBody>("error").state.is_none());
    json::<LayerInfo>("layer");
    json::<Route>("route");
    json::<ServerInfo>("server");
}

#[test]
fn a_conflict_carries_the_state_beside_its_own_fields() {
    let state: TenantState = json("state");
    let conflict = ErrorBody { state: Some(state.clone()), ..Error::conflict("a gap").into() };
    let sent = serde_json::to_value(conflict).unwrap();
    assert_eq!((&sent["code"], &sent["ingested_lsn"]), (&"conflict".into(), &20.into()));
    assert_eq!(serde_json::from_value::<ErrorBody>(sent).unwrap().state, Some(state));
}
