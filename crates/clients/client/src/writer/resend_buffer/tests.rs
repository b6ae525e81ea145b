use proptest::prelude::*;
use tidewell_types::{Change, DatedEntry, Digest, Entry, ErrorCode, PAGE_BYTES, PageNo, scan_log};

use super::*;

/// An entry of `images` whole pages, or of one small change.
fn entry(lsn: u64, images: usize) -> Entry {
    let image = Change::Image { data: Bytes::from_static(&[7; PAGE_BYTES]) };
    let mut changes = vec![(PageNo(0), Change::Add { offset: 0, value: lsn })];
    changes.resize(1 + images, (PageNo(1), image));
    Entry { lsn: Lsn(lsn), changes }
}

fn marks(generation: u64, ingested: Mark, durable: Mark) -> Marks {
    Marks { generation: Generation(generation), ingested, durable, horizon: Lsn(0) }
}

fn empty() -> ResendBuffer {
    ResendBuffer::new(Generation(1), Mark::default())
}

/// The next append's start, end and size.
fn next(buffer: &mut ResendBuffer) -> Option<(Mark, Mark, usize)> {
    let Operation::Append { previous, end_digest, part: None, entries, .. } =
        buffer.append_after(buffer.ingested())?.0
    else {
        unreachable!()
    };
    let end = scan_log(previous, &entries, |_| Ok(())).unwrap();
    assert_eq!(end_digest, end.digest);
    Some((previous, end, entries.len()))
}

/// Appends one entry, and has it acknowledged in generation 1.
fn ingest(buffer: &mut ResendBuffer, lsn: u64) -> Mark {
    buffer.push(&[entry(lsn, 0)]).unwrap();
    let (_, end, _) = next(buffer).unwrap();
    buffer.observe(marks(1, end, Mark::default())).unwrap();
    end
}

#[test]
fn appends_are_filled_to_their_size_and_a_larger_entry_goes_alone() {
    let mut buffer = empty();
    buffer
        .push(&[entry(1, 240), entry(2, 240), entry(3, 240), entry(4, 800), entry(5, 0)])
        .unwrap();
    let mut ends = Vec::new();
    while let Some((_, end, _)) = next(&mut buffer) {
        buffer.observe(marks(1, end, Mark::default())).unwrap();
        ends.push(end.lsn.0);
    }
    assert_eq!(ends, [2, 3, 4, 5]);
}

#[test]
fn dated_and_undated_entries_never_share_an_append() {
    let mut buffer = empty();
    let of = |(lsn, unix_ms)| DatedEntry { entry: entry(lsn, 0), unix_ms };
    buffer.push(&[(1, None), (2, None), (3, Some(7))].map(of)).unwrap();
    buffer.push(&[(4, Some(8))].map(of)).unwrap();
    buffer.push(&[entry(5, 0)]).unwrap();
    for generation in [1, 2] {
        buffer.observe(marks(generation, Mark::default(), Mark::default())).unwrap();
        let mut ends = Vec::new();
        while let Some((_, end, _)) = next(&mut buffer) {
            buffer.observe(marks(generation, end, Mark::default())).unwrap();
            ends.push(end.lsn.0);
        }
        assert_eq!(ends, [2, 4, 5]);
    }
}

#[test]
fn a_resend_does_not_split_an_append_that_was_acknowledged() {
    let mut buffer = empty();
    let send_all = |buffer: &mut ResendBuffer, generation| {
        Vec::from_iter(std::iter::from_fn(|| {
            let (_, end, _) = next(buffer)?;
            buffer.observe(marks(generation, end, Mark::default())).unwrap();
            Some(end.lsn.0)
        }))
    };
    buffer.push(&[entry(1, 240)]).unwrap();
    assert_eq!(send_all(&mut buffer, 1), [1]);
    buffer.push(&[entry(2, 240)]).unwrap();
    let _refused = next(&mut buffer);
    // Only after new marks does a retry take in newer log.
    buffer.observe(marks(1, buffer.ingested(), Mark::default())).unwrap();
    buffer.push(&[entry(3, 240)]).unwrap();
    assert_eq!(send_all(&mut buffer, 1), [3]);
    buffer.observe(marks(2, Mark::default(), Mark::default())).unwrap();
    assert_eq!(send_all(&mut buffer, 2), [1, 3]);
}

#[test]
fn a_batch_with_one_invalid_entry_changes_nothing() {
    let mut buffer = empty();
    buffer.push(&[entry(1, 0)]).unwrap();
    let before = buffer.progress();
    let nothing = Entry { lsn: Lsn(9), changes: vec![] };
    for bad in [entry(3, 0), nothing, entry(9, MAX_APPEND_BYTES / PAGE_BYTES)] {
        let refused = buffer.push(&[entry(2, 200), entry(3, 200), bad]).unwrap_err();
        assert_eq!((refused.code, buffer.progress()), (ErrorCode::Invalid, before));
    }
    assert_eq!(next(&mut buffer), Some((Mark::default(), before.appended, before.held_bytes)));
}

#[test]
fn log_that_a_server_lost_is_flushed_once_it_has_been_sent_again_and_no_other() {
    for is_lost in [false, true] {
        let mut buffer = empty();
        let first = ingest(&mut buffer, 1);
        buffer.push(&[entry(2, 0)]).unwrap();
        let saved = if is_lost { Mark::default() } else { first };
        buffer.observe(marks(2, saved, saved)).unwrap();
        while let Some((_, end, _)) = next(&mut buffer) {
            buffer.observe(marks(2, end, saved)).unwrap();
        }
        assert_eq!(
            buffer.next_action(),
            if is_lost { NextAction::Flush } else { NextAction::Watch }
        );
    }
}

#[test]
fn the_same_position_with_another_digest_is_never_reported_durable() {
    let mut buffer = empty();
    let ours = ingest(&mut buffer, 1);
    let theirs = Mark { digest: Digest(ours.digest.0 ^ 1), ..ours };
    assert_eq!(buffer.observe(marks(2, theirs, theirs)).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(buffer.progress().durable, Mark::default());
}

#[test]
fn what_was_saved_before_a_second_writer_came_is_still_reported() {
    let mut buffer = empty();
    let (saved, lost) = (ingest(&mut buffer, 1), ingest(&mut buffer, 2));
    let theirs = Mark { digest: Digest(0), ..lost };
    assert_eq!(buffer.observe(marks(2, theirs, saved)).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!((buffer.progress().durable, buffer.progress().ingested), (saved, saved));
}

#[test]
fn a_new_owner_that_lacks_durable_log_is_corrupt() {
    let mut buffer = empty();
    let saved = ingest(&mut buffer, 1);
    buffer.observe(marks(1, saved, saved)).unwrap();
    let forgetful = marks(2, Mark::default(), Mark::default());
    assert_eq!(buffer.observe(forgetful).unwrap_err().code, ErrorCode::Corrupt);
}

#[test]
fn later_requests_for_a_flush_do_not_put_off_an_earlier_one() {
    let mut buffer = empty();
    buffer.push(&[entry(1, 0)]).unwrap();
    buffer.want_flush();
    let (_, first, _) = next(&mut buffer).unwrap();
    buffer.push(&[entry(2, 0)]).unwrap();
    buffer.want_flush();
    assert_eq!(buffer.next_action(), NextAction::Rest);
    buffer.observe(marks(1, first, Mark::default())).unwrap();
    assert_eq!(buffer.next_action(), NextAction::Flush);

    let (_, second, _) = next(&mut buffer).unwrap();
    buffer.observe(marks(1, second, first)).unwrap();
    assert_eq!(buffer.next_action(), NextAction::Flush);
}

#[derive(Clone, Debug)]
enum Step {
    Push {
        images: usize,
    },
    Send,
    /// An append that was sent at any time arrives, perhaps not for the first time.
    Land(prop::sample::Index),
    /// Marks that the server had at any time arrive, perhaps not for the first time.
    Hear(prop::sample::Index),
    Save,
    Crash,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => prop::sample::select(&[0, 0, 50, 130]).prop_map(|images| Step::Push { images }),
        3 => Just(Step::Send),
        4 => any::<prop::sample::Index>().prop_map(Step::Land),
        4 => any::<prop::sample::Index>().prop_map(Step::Hear),
        1 => Just(Step::Save),
        1 => Just(Step::Crash),
    ]
}

/// One of the last few, which are the ones that can still have an effect.
fn recent<T: Copy>(all: &[T], index: prop::sample::Index) -> Option<T> {
    (!all.is_empty()).then(|| *index.get(&all[all.len().saturating_sub(4)..]))
}

proptest! {
    #[test]
    fn whatever_is_lost_repeated_or_late_the_whole_log_is_saved(
        steps in prop::collection::vec(step(), 0..80),
    ) {
        let (mut buffer, mut log) = (empty(), Vec::new());
        let mut server = marks(1, Mark::default(), Mark::default());
        let (mut sent, mut said) = (Vec::new(), Vec::new());
        for (lsn, step) in (1..).zip(steps) {
            let before = buffer.progress();
            match step {
                Step::Push { images } => {
                    entry(lsn, images).encode(&mut log).unwrap();
                    buffer.push(&[entry(lsn, images)]).unwrap();
                }
                Step::Send => sent.extend(next(&mut buffer)),
                Step::Land(index) => match recent(&sent, index) {
                    Some((start, end, _)) if start == server.ingested => server.ingested = end,
                    _ => {}
                },
                Step::Hear(index) => buffer.observe(recent(&said, index).unwrap_or(server))?,
                Step::Save => server.durable = server.ingested,
                Step::Crash => server = marks(server.generation.0 + 1, server.durable, server.durable),
            }
            said.push(server);
            let now = buffer.progress();
            prop_assert!((before.durable.lsn..=server.durable.lsn).contains(&now.durable.lsn));
            prop_assert!(now.generation >= before.generation);
            prop_assert!(now.generation > before.generation || now.ingested.lsn >= before.ingested.lsn);
            prop_assert!(now.generation < server.generation || now.ingested.lsn <= server.ingested.lsn);
        }

        buffer.observe(server)?;
        while let Some((start, end, _)) = next(&mut buffer) {
            prop_assert_eq!(start, server.ingested);
            server.ingested = end;
            buffer.observe(server)?;
        }
        buffer.observe(Marks { durable: server.ingested, ..server })?;
        prop_assert_eq!(buffer.progress().durable, scan_log(Mark::default(), &log, |_| Ok(()))?);
        prop_assert_eq!((buffer.held_bytes(), buffer.next_action()), (0, NextAction::Rest));
    }
}

/// A buffer with an entry at 3 on top of foreign entries at 1 and 2, and the marks of all three.
fn on_foreign_log() -> (ResendBuffer, [Mark; 3]) {
    let mut other = empty();
    let (first, second) = (ingest(&mut other, 1), ingest(&mut other, 2));
    let mut buffer = ResendBuffer::continuing(marks(1, second, Mark::default()));
    let own = ingest(&mut buffer, 3);
    (buffer, [first, second, own])
}

#[test]
fn log_on_top_of_foreign_log_is_sent_again_only_as_its_continuation() {
    let (mut buffer, [first, second, own]) = on_foreign_log();
    buffer.observe(marks(2, first, first)).unwrap();
    assert_eq!(buffer.progress().durable, Mark::default());
    assert_eq!(next(&mut buffer).map(|(previous, end, _)| (previous, end)), Some((second, own)));
    buffer.observe(marks(2, own, second)).unwrap();
    assert_eq!((buffer.progress().ingested, buffer.progress().durable), (own, second));
}

#[test]
fn a_writer_fails_if_its_foreign_log_is_replaced_or_never_comes_back() {
    let (mut buffer, [first, second, _]) = on_foreign_log();
    let rival = Mark { digest: first.digest, ..second };
    assert_eq!(buffer.observe(marks(2, rival, first)).unwrap_err().code, ErrorCode::Conflict);

    let (mut buffer, _) = on_foreign_log();
    let failure = (0..100).find_map(|_| buffer.observe(marks(2, first, first)).err());
    assert_eq!(failure.unwrap().code, ErrorCode::Conflict);
}
