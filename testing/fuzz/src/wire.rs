//! Streams of frames, in each direction, and the log and records inside appends.
//!
//! A stream must split into the same frames however it arrives, and whatever decodes must encode to
//! something that decodes the same.

use std::fmt::Debug;

use bytes::{Bytes, BytesMut};
use tidewell_protocol::wire::{
    Frame, FrameDecoder, Header, Marks, Operation, Pages, Request, Response, Target as To,
};
use tidewell_types::{
    Change, Entry, Error, Generation, Incarnation, LogStretch, Lsn, Malformed, Mark, PAGE_BYTES,
    PackedPageWriter, PageNo, Record, Redo, SyntheticRedo, pack, pack_quickly, packed_page_bytes,
    scan_log,
};

use crate::Target;

pub const REQUESTS: Target = Target {
    name: "requests",
    run: |stream| decode_all(stream, Request::decode, encode_request, redo),
    seeds: || {
        let token = Request::Token("a.b-c.d_e".parse().unwrap());
        let requests = requests("t");
        let plain = requests.iter().chain([&token]).map(encode_request);
        plain.chain([encode_packed_read("t")]).collect()
    },
};

pub const RESPONSES: Target = Target {
    name: "responses",
    run: |stream| decode_all(stream, Response::decode, encode_response, look_at_pages),
    seeds: || responses().iter().map(encode_response).chain([Frame::pong(1, 7).encode()]).collect(),
};

/// The same stream with the CRCs of its frames made right.
pub fn with_right_crcs(mut stream: &[u8]) -> Vec<u8> {
    let mut mended = Vec::new();
    while let Some((header, rest)) = stream.split_first_chunk::<{ Header::BYTES }>() {
        let body_bytes = u32::from_le_bytes(*header.first_chunk().unwrap()) as usize;
        let body;
        (body, stream) = rest.split_at(body_bytes.min(rest.len()));
        let body_crc = crc_fast::crc32_iscsi(body).to_le_bytes();
        let fields = [&header[..Header::BYTES - 2 * body_crc.len()], &body_crc].concat();
        mended.extend([&fields[..], &crc_fast::crc32_iscsi(&fields).to_le_bytes(), body].concat());
    }
    mended.extend(stream);
    mended
}

fn decode_all<T: Debug + PartialEq>(
    stream: &[u8],
    decode: fn(&Frame) -> Result<T, Malformed>,
    encode: fn(&T) -> Vec<u8>,
    go_inside: fn(&T),
) -> bool {
    let decoded = |stream: &[u8], piece_bytes| -> Vec<_> {
        frames(stream, piece_bytes).iter().map(decode).collect()
    };
    assert_eq!(frames(stream, usize::MAX), frames(stream, 7));
    let stream = &with_right_crcs(stream);
    let messages = decoded(stream, usize::MAX);
    assert_eq!(messages, decoded(stream, 7));
    for message in messages.iter().flatten() {
        let again = decoded(&encode(message), usize::MAX);
        assert!(matches!(&again[..], [Ok(same)] if same == message), "{message:?}, {again:?}");
        go_inside(message);
    }
    messages.iter().any(Result::is_ok)
}

fn frames(stream: &[u8], piece_bytes: usize) -> Vec<Frame> {
    let mut decoder = FrameDecoder::default();
    let (mut buffer, mut frames) = (BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        buffer.extend_from_slice(piece);
        while let Some(split) = decoder.split_from(&mut buffer).transpose() {
            let Ok(frame) = split else { return frames };
            frames.push(frame);
        }
    }
    frames
}

/// Whether a server's answers include pages or marks.
///
/// # Panics
/// If one of them is malformed.
pub fn has_a_tenants_answer(stream: &[u8]) -> bool {
    let responses = frames(stream, usize::MAX).into_iter();
    let answers = responses.map(|it| Response::decode(&it).unwrap());
    answers.filter(|answer| matches!(answer, Response::Pages(_) | Response::Marks(_))).count() > 0
}

/// A record that passes the check at ingest must never fail when it is read.
fn redo(request: &Request) {
    let Request::Tenant { operation: Operation::Append { previous, entries, .. }, .. } = request
    else {
        return;
    };
    let mut page = [0; PAGE_BYTES];
    let _ = scan_log(*previous, entries, |it| {
        assert!(entries.as_ptr_range().contains(&it.record.as_ptr()) || it.record.is_empty());
        assert_eq!(SyntheticRedo.check(it.record), SyntheticRedo.apply(it.record, &mut page));
        Ok(())
    });
}

fn look_at_pages(response: &Response) {
    if let Response::Pages(pages) = response {
        pages.is_durable();
        assert!(pages.iter().all(|(page, _)| page.len() == PAGE_BYTES));
    }
}

pub fn encode_request(request: &Request) -> Vec<u8> {
    let mut out = BytesMut::new();
    request.encode(1, &mut out);
    out.into()
}

/// The read of [`requests`], with the flag that accepts packed pages.
pub fn encode_packed_read(tenant: &str) -> Vec<u8> {
    let mut out = BytesMut::new();
    requests(tenant)[2].encode_with(1, true, &mut out);
    out.into()
}

fn encode_response(response: &Response) -> Vec<u8> {
    let mut out = BytesMut::new();
    let rest = response.clone().encode(1, &mut out);
    [&out[..], &rest].concat()
}

/// One entry with each kind of change but an image, which would be most of the input.
pub fn entry(lsn: u64) -> Vec<u8> {
    let changes = vec![
        (PageNo(0), Change::Patch { offset: 8187, data: &b"patch"[..] }),
        (PageNo(1), Change::Add { offset: 8184, value: lsn }),
        (PageNo(lsn), Change::Shift { offset: 3, data: b"shift" }),
    ];
    let mut encoded = Vec::new();
    Entry { lsn: Lsn(lsn), changes }.encode(&mut encoded).unwrap();
    encoded
}

/// A conversation with the first attachment of a tenant.
pub fn requests(tenant: &str) -> Vec<Request> {
    let mut with_image = entry(10);
    let changes = vec![(PageNo(0), Change::Image { data: [7; PAGE_BYTES] })];
    Entry { lsn: Lsn(20), changes }.encode(&mut with_image).unwrap();
    let append = |entries: Vec<u8>| Operation::append(Mark::default(), entries).unwrap();
    let operations = [
        append(entry(10)),
        Operation::Read { lsn: Lsn(10), pages: vec![PageNo(0), PageNo(1)] },
        Operation::Flush { through: scan_log(Mark::default(), &entry(10), |_| Ok(())).unwrap() },
        Operation::Watch { durable_above: Lsn(5) },
        Operation::CheckOwner { is_route_confirmed: false },
        Operation::ChangedPages(LogStretch {
            after: Lsn(0),
            after_generation: None,
            through: None,
        }),
        append(with_image),
    ];
    let (incarnation, generation) = (Incarnation(1), Generation(1));
    let target = To { tenant: tenant.parse().unwrap(), incarnation, generation };
    let ask = |operation| Request::Tenant { target: target.clone(), wait_ms: 100, operation };
    [Request::Ping].into_iter().chain(operations.map(ask)).collect()
}

/// A base that only lacks its zeros and one that took LZ4, each with a change of every small kind.
fn packed_slots() -> Vec<u8> {
    let (mut slots, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    page[100..420].copy_from_slice(&b"a row of text.  ".repeat(20));
    for pack in [pack_quickly, pack] {
        let (mut base, mut packed) = (Vec::new(), [0; PAGE_BYTES]);
        pack(&SyntheticRedo.base_of(&page), &mut base);
        let mut writer = PackedPageWriter::new(&mut packed);
        writer.push(Record::PackedBase(&base)).unwrap();
        scan_log(Mark::default(), &entry(10), |it| {
            writer.push(Record::Plain(it.record)).map_err(|_| Error::invalid("it does not fit"))
        })
        .unwrap();
        writer.finish();
        slots.push(Pages::PACKED);
        slots.extend_from_slice(&packed[..packed_page_bytes(&packed)]);
    }
    slots
}

fn responses() -> Vec<Response> {
    let slot = Bytes::from(vec![Pages::NOT_DURABLE; Pages::SLOT_BYTES]);
    vec![
        Response::Pong,
        Response::Pages(Pages::new(Generation(1), slot).unwrap()),
        Response::Pages(Pages::new(Generation(1), packed_slots().into()).unwrap()),
        Response::Marks(Marks::default()),
        Response::Refused { error: Error::invalid("no"), marks: None },
        Response::Refused { error: Error::moved("no"), marks: Some(Marks::default()) },
    ]
}
