//! Frames survive the wire however it cuts them, and nothing that it carries causes a panic.

use bytes::{BufMut, BytesMut};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidewell_protocol::wire::{
    Flush, Frame, FrameDecoder, FrameError, Header, MAX_BODY_BYTES, MAX_READ_PAGES, Marks,
    Operation, Pages, Request, Response, Target,
};
use tidewell_types::{
    ChangedPages, ClusterId, Digest, Error, ErrorCode, Generation, Incarnation, LogStretch, Lsn,
    Mark, PAGE_BYTES, PackedPageWriter, PageNo, Part, Record, Redo, SyntheticRedo, Unlisted, pack,
    packed_page_bytes, scan_log,
};

fn mark() -> impl Strategy<Value = Mark> {
    any::<(u64, u64)>().prop_map(|(lsn, digest)| Mark { lsn: Lsn(lsn), digest: Digest(digest) })
}

fn marks() -> impl Strategy<Value = Marks> {
    (any::<(u64, u64)>(), mark(), mark()).prop_map(|((generation, horizon), ingested, durable)| {
        Marks { generation: Generation(generation), ingested, durable, horizon: Lsn(horizon) }
    })
}

fn ask(
    tenant: &str,
    (incarnation, generation, wait_ms): (u64, u64, u32),
    operation: Operation,
) -> Request {
    let (incarnation, generation) = (Incarnation(incarnation), Generation(generation));
    let target = Target { tenant: tenant.parse().unwrap(), incarnation, generation };
    Request::Tenant { target, wait_ms, operation }
}

fn request() -> impl Strategy<Value = Request> {
    let operation = prop_oneof![
        (any::<u64>(), vec(any::<u64>().prop_map(PageNo), 1..=MAX_READ_PAGES))
            .prop_map(|(lsn, pages)| Operation::Read { lsn: Lsn(lsn), pages }),
        (mark(), any::<(u64, Option<(u16, u64, bool)>, Vec<u8>)>(), 0..3_usize).prop_map(
            |(previous, (end, part, log), flush)| {
                let flush = [Flush::Later, Flush::Begin, Flush::Await]
                    [if part.is_some() { 0 } else { flush }];
                let part = part.map(|(number, after, is_last)| Part {
                    number,
                    after: Digest(after),
                    is_last,
                });
                Operation::Append {
                    previous,
                    end_digest: Digest(end),
                    part,
                    flush,
                    entries: log.into(),
                }
            }
        ),
        (any::<(u64, Option<u64>)>(), prop::option::of(1u64..)).prop_map(
            |((after, through), seen)| {
                let (after, through) = (Lsn(after), through.map(Lsn));
                Operation::ChangedPages(LogStretch {
                    after,
                    after_generation: seen.map(Generation),
                    through,
                })
            }
        ),
        any::<(u64, u32, u32)>().prop_map(|(writer, hold_ms, patience_ms)| Operation::Lock {
            writer,
            hold_ms,
            patience_ms
        }),
        mark().prop_map(|through| Operation::Flush { through }),
        any::<bool>().prop_map(|is_route_confirmed| Operation::CheckOwner { is_route_confirmed }),
        any::<u64>().prop_map(|lsn| Operation::Watch { durable_above: Lsn(lsn) }),
    ];
    let of_tenant = ("[a-z0-9][a-z0-9_-]{0,62}", any::<(u64, u64, u32)>(), operation)
        .prop_map(|(tenant, numbers, operation)| ask(&tenant, numbers, operation));
    let token = "[A-Za-z0-9._-]{1,300}".prop_map(|text| Request::Token(text.parse().unwrap()));
    let cluster = any::<u128>().prop_map(|id| Request::Cluster(ClusterId(id)));
    prop_oneof![1 => Just(Request::Ping), 1 => token, 1 => cluster, 8 => of_tenant]
}

/// A page of bytes that are all `fill`, which is also its flags.
fn slot(fill: u8) -> Vec<u8> {
    match fill & Pages::PACKED {
        0 => vec![fill; Pages::SLOT_BYTES],
        _ => packed_slot(fill, &SyntheticRedo.base_of(&[fill; PAGE_BYTES]), &[&[1, 9, 0, fill]]),
    }
}

fn packed_slot(flags: u8, base: &[u8], records: &[&[u8]]) -> Vec<u8> {
    let (mut packed, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    pack(base, &mut packed);
    let mut writer = PackedPageWriter::new(&mut page);
    writer.push(Record::PackedBase(&packed)).unwrap();
    records.iter().for_each(|record| writer.push(Record::Plain(record)).unwrap());
    writer.finish();
    [&[flags], &page[..packed_page_bytes(&page)]].concat()
}

fn response() -> impl Strategy<Value = Response> {
    let pages = (any::<u64>(), vec(any::<u8>(), 0..4)).prop_map(|(generation, fills)| {
        let slots = fills.into_iter().flat_map(slot).collect();
        Response::Pages(Pages::new(Generation(generation), slots).unwrap())
    });
    let changed = (any::<([u64; 3], Vec<u64>)>(), 0..10u8).prop_map(
        |(([generation, through, durable], pages), reason)| {
            let pages = pages.into_iter().map(PageNo).collect();
            Response::ChangedPages(ChangedPages {
                generation: Generation(generation),
                through: Lsn(through),
                durable: Lsn(durable),
                pages: Unlisted::from_wire(reason).map_or(Ok(pages), Err),
            })
        },
    );
    let codes: Vec<_> = (0..=u8::MAX).filter_map(ErrorCode::from_wire).collect();
    let refused = (prop::sample::select(codes), ".*", prop::option::of(marks())).prop_map(
        |(code, message, marks)| Response::Refused { error: Error { code, message }, marks },
    );
    prop_oneof![Just(Response::Pong), pages, changed, marks().prop_map(Response::Marks), refused]
}

fn encode_request(request: &Request, id: u64) -> Vec<u8> {
    let mut out = BytesMut::new();
    request.encode(id, &mut out);
    out.into()
}

fn encode_response(response: &Response, id: u64) -> Vec<u8> {
    let mut out = BytesMut::new();
    let rest = response.clone().encode(id, &mut out);
    [&out[..], &rest].concat()
}

/// The frames of a stream that arrives `piece` bytes at a time.
fn receive(stream: &[u8], piece: usize) -> Vec<Frame> {
    let (mut buffer, mut frames) = (BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece) {
        buffer.put_slice(piece);
        frames.extend(std::iter::from_fn(|| Frame::split_from(&mut buffer).unwrap()));
    }
    assert!(buffer.is_empty());
    frames
}

fn only_frame(stream: &[u8]) -> Frame {
    receive(stream, usize::MAX).remove(0)
}

/// Decodes a frame as far as a server or a client would. What is accepted as a request has one
/// encoding only, so no byte of it was ignored.
fn decode_every_way(frame: Frame) {
    if let Ok(Response::Pages(pages)) = Response::decode(&frame) {
        pages.iter().for_each(drop);
    }
    let Ok(request) = Request::decode(&frame) else { return };
    let mut again = BytesMut::new();
    request.encode_with(frame.id, frame.accepts_packed_pages(), &mut again);
    assert_eq!(again, frame.encode());
    if let Request::Tenant { operation: Operation::Append { previous, entries, .. }, .. } = request
    {
        scan_log(previous, &entries, |r| SyntheticRedo.check(r.record).map_err(Error::invalid))
            .ok();
    }
}

proptest! {
    #[test]
    fn requests_arrive_as_they_were_sent(
        sent in vec((any::<u64>(), request()), 1..6),
        piece in 1..500usize,
    ) {
        let stream: Vec<_> = sent.iter().flat_map(|(id, one)| encode_request(one, *id)).collect();
        let decode = |frame: &Frame| (frame.id, Request::decode(frame).unwrap());
        prop_assert_eq!(receive(&stream, piece).iter().map(decode).collect::<Vec<_>>(), sent);
    }

    #[test]
    fn responses_arrive_as_they_were_sent(
        sent in vec((any::<u64>(), response()), 1..6),
        piece in 1..500usize,
    ) {
        let stream: Vec<_> = sent.iter().flat_map(|(id, one)| encode_response(one, *id)).collect();
        let decode = |frame: &Frame| (frame.id, Response::decode(frame).unwrap());
        prop_assert_eq!(receive(&stream, piece).iter().map(decode).collect::<Vec<_>>(), sent);
    }

    #[test]
    fn garbage_never_panics(garbage in vec(any::<u8>(), 9..200)) {
        let mut buffer = BytesMut::from(&garbage[..]);
        while let Ok(Some(_)) = Frame::split_from(&mut buffer) {}
        for kind in [1, 2, 3, 4, 5, 6, 0x81, 0x82, 0x83, 0xff, garbage[0]] {
            decode_every_way(Frame { kind, flags: 0, id: 1, body: garbage[9..].to_vec().into() });
        }
    }

    #[test]
    fn a_damaged_frame_never_panics(
        frame in prop_oneof![
            request().prop_map(|request| encode_request(&request, 1)),
            response().prop_map(|response| encode_response(&response, 1)),
        ],
        (place, byte, cut) in any::<(Index, u8, Index)>(),
    ) {
        let frame = only_frame(&frame);
        let with_body = |body: Vec<u8>| Frame { body: body.into(), ..frame.clone() };
        let mut damaged = frame.body.to_vec();
        decode_every_way(with_body(damaged[..cut.index(damaged.len() + 1)].to_vec()));
        decode_every_way(with_body([&damaged[..], &[byte]].concat()));
        decode_every_way(Frame { kind: byte, ..frame.clone() });
        decode_every_way(Frame { flags: byte % 4, ..frame.clone() });
        if let Some(damaged_byte) = damaged.get_mut(place.index(frame.body.len().clamp(1, 128))) {
            *damaged_byte = byte;
            decode_every_way(with_body(damaged));
        }
    }
}

proptest! {
    #[test]
    fn peeking_finds_the_whole_reads_that_a_stream_begins_with(
        requests in vec(request(), 0..6),
        cut in any::<Index>(),
        noise in vec(any::<u8>(), 0..200),
    ) {
        let stream = Vec::from_iter(requests.iter().flat_map(|it| encode_request(it, 1)));
        let stream = &stream[..cut.index(stream.len() + 1)];
        let whole = &requests[..receive_whole(stream)];
        let expected = whole.iter().map_while(|request| match request {
            Request::Tenant { target, operation: Operation::Read { lsn, pages }, .. } => {
                Some((target.tenant.as_str(), *lsn, pages.clone()))
            }
            _ => None,
        });
        let found = Request::peek_reads(stream).map(|it| (it.0, it.1, Vec::from_iter(it.2)));
        prop_assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
        prop_assert!(Request::peek_reads(&noise).count() <= noise.len() / 22);
    }
}

/// How many whole frames `stream` has.
fn receive_whole(stream: &[u8]) -> usize {
    let mut buffer = BytesMut::from(stream);
    std::iter::from_fn(|| Frame::split_from(&mut buffer).unwrap()).count()
}

#[test]
fn a_length_out_of_range_is_refused_before_its_body_arrives() {
    let split = |length: usize| {
        let header = Header { body_bytes: length as u32, ..Header::default() };
        Frame::split_from(&mut header.encode()[..].into())
    };
    assert_eq!(split(MAX_BODY_BYTES), Ok(None));
    assert_eq!(split(MAX_BODY_BYTES + 1), Err(FrameError::TooLong));
    assert_eq!(split(u32::MAX as usize), Err(FrameError::TooLong));
}

#[test]
fn large_frames_are_verified_in_whatever_pieces_they_arrive() {
    let body = (0..300_000u32).map(|at| (at % 251) as u8).collect();
    let frame = Frame { kind: 3, flags: 0, id: 1, body };
    let sound = frame.encode().repeat(2);
    for piece_bytes in [1000, 64 << 10, 299_999, usize::MAX] {
        let decode = |stream: &[u8]| {
            let mut decoder = FrameDecoder::default();
            let mut buffer = BytesMut::new();
            let mut frames = Vec::new();
            for piece in stream.chunks(piece_bytes) {
                buffer.put_slice(piece);
                while let Some(frame) = decoder.split_from(&mut buffer)? {
                    frames.push(frame);
                }
            }
            Ok(frames)
        };
        assert!(decode(&sound) == Ok(vec![frame.clone(); 2]));
        for offset in (0..sound.len()).rev().step_by(20_011) {
            let mut garbled = sound.clone();
            garbled[offset] ^= 1;
            assert!(decode(&garbled) == Err(FrameError::Garbled), "at {offset}");
        }
    }
}

#[test]
fn a_read_asks_for_1_to_256_pages_of_a_tenant_with_a_valid_name() {
    let read = |count| {
        let read = Operation::Read { lsn: Lsn(1), pages: vec![PageNo(1); count] };
        only_frame(&encode_request(&ask("aaa", (1, 1, 0), read), 1))
    };
    let is_accepted = |frame: &Frame| Request::decode(frame).is_ok();
    assert_eq!([0, 1, 256, 257].map(|count| is_accepted(&read(count))), [false, true, true, false]);

    let mut escaping = read(1).body.to_vec();
    escaping[1..4].copy_from_slice(b"../");
    assert!(!is_accepted(&Frame { body: escaping.into(), ..read(1) }));
}

fn pages_of(slots: Vec<u8>) -> Option<Vec<Vec<u8>>> {
    let pages = Pages::new(Generation(1), slots.into()).ok()?;
    Some(pages.iter().map(|(page, _)| page.to_vec()).collect())
}

#[test]
fn packed_and_plain_pages_mix_in_any_order_up_to_256() {
    for fills in [&[4, 1, 5][..], &[1, 4, 2], &[1, 2, 4], &[4; MAX_READ_PAGES]] {
        let pages = pages_of(fills.iter().copied().flat_map(slot).collect());
        assert!(pages == Some(fills.iter().map(|&fill| vec![fill; PAGE_BYTES]).collect()));
    }
    assert!(pages_of(slot(4).repeat(MAX_READ_PAGES + 1)).is_none());
}

#[test]
fn a_packed_page_that_does_not_give_a_whole_page_is_refused() {
    let (image, patch) = (SyntheticRedo.base_of(&[0; PAGE_BYTES]), [1, 0, 0, 7]);
    let whole = packed_slot(Pages::PACKED, &image, &[&patch]);
    assert!(pages_of(whole.clone()).is_some());
    assert!((1..whole.len()).all(|bytes| pages_of(whole[..bytes].to_vec()).is_none()));
    for (base, record) in [(&patch[..], patch), (&image[1..], patch), (&image, [1, 0, 32, 7])] {
        assert!(pages_of(packed_slot(Pages::PACKED, base, &[&record])).is_none());
    }
}
