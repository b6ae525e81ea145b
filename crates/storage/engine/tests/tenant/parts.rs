//! An entry that is sent in parts is whole or absent, and leaves no object behind if it is absent.

mod limited;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewell_types::{Digest, Entry, Error, ErrorCode, Lsn, MAX_PARTS, Mark, PageNo, Part};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::model::Changes;
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, is_layer_write, simulate, simulate_for};

/// An entry that continues a log, cut into parts.
#[derive(Clone)]
struct InParts {
    previous: Mark,
    whole: Entry<Vec<u8>>,
    parts: Vec<(Part, Bytes)>,
}

impl InParts {
    /// Each part has an image and a later change for its pages, in descending order.
    fn of(checked: &mut Checked, pages: impl IntoIterator<Item = Range<u64>>) -> InParts {
        let previous = checked.end();
        let changes = pages.into_iter().map(|pages| {
            let images = checked.images(pages.clone().rev().filter(|page| page % 3 == 0));
            [images, checked.deltas(pages.rev())].concat().concat()
        });
        InParts::after(previous, changes)
    }

    fn after(previous: Mark, changes: impl Iterator<Item = Changes>) -> InParts {
        let mut whole = Entry { lsn: Lsn(previous.lsn.0 + 5), changes: Vec::new() };
        let (mut parts, mut after) = (Vec::new(), previous.digest);
        for (number, changes) in (0..).zip(changes) {
            let (part, mut encoded) = (Entry { lsn: whole.lsn, changes }, Vec::new());
            part.encode(&mut encoded).unwrap();
            whole.changes.extend(part.changes);
            let next = after.then(&encoded);
            parts.push((Part { number, after, is_last: false }, encoded.into()));
            after = next;
        }
        parts.last_mut().unwrap().0.is_last = true;
        InParts { previous, whole, parts }
    }

    async fn offer(&self, to: &Checked, number: usize, wait: Duration) -> Result<Digest, Error> {
        let (part, encoded) = self.parts[number].clone();
        let end_digest = Some(part.after.then(&encoded));
        let highest = Lsn(u64::MAX);
        Ok(to.tenant.append_part(highest, self.previous, part, end_digest, encoded, wait).await?.1)
    }

    async fn send(&self, to: &Checked, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            self.offer(to, number, WAIT).await.unwrap();
        }
    }

    /// Sends the parts from `first` on, and has the model expect the entry.
    async fn finish(self, to: &mut Checked, first: usize) {
        self.send(to, first..self.parts.len()).await;
        to.note_applied(vec![self.whole]);
        assert_eq!(to.tenant.progress().durable, to.end());
    }
}

fn three_parts(checked: &mut Checked) -> InParts {
    InParts::of(checked, [2..10, 10..11, 15..40])
}

async fn tenant_with_history(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    checked.fill(0..20).await;
    checked.flush().await;
    checked.touch(0..20).await;
    checked
}

#[test]
fn it_appears_at_once_as_one_stratum_and_outlasts_compaction_collection_and_a_wipe() {
    for setup in [Setup::roomy(), Setup::roomy().layers_of(1), Setup::every_limit_at_one()] {
        simulate(async {
            let mut server = Server::new(setup);
            let mut checked = tenant_with_history(&server).await;
            for _ in 0..3 {
                let entry = three_parts(&mut checked);
                entry.send(&checked, 0..2).await;
                sleep(SECOND).await;
                assert_eq!(checked.tenant.progress().ingested, checked.end());
                checked.check_at(checked.tip()).await;
                // Neither may take the parts for garbage.
                checked.compact().await;
                assert_eq!(checked.tenant.sweep().await.unwrap().objects, 0);
                let before = checked.tip();
                entry.finish(&mut checked, 2).await;
                let index = checked.tenant.index();
                let top = index.map().iter().next_back().unwrap();
                assert_eq!((top.start(), top.end()), (before, checked.tip()));
                checked.check_history().await;
                checked.touch(0..40).await;
            }
            checked.flush().await;
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            checked.compact().await;
            checked.check_history().await;
        });
    }
}

#[test]
fn a_copy_of_any_part_changes_nothing() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let entry = three_parts(&mut checked);
        entry.send(&checked, [0, 0, 1, 0, 1]).await;
        entry.clone().finish(&mut checked, 2).await;
        for number in 0..3 {
            assert_eq!(refusal(entry.offer(&checked, number, WAIT).await), ErrorCode::Conflict);
        }
        checked.check_history().await;
        assert_eq!(checked.tenant.sweep().await.unwrap().objects, 0);
    });
}

#[test]
fn a_successor_has_none_of_it_and_takes_it_from_the_first_part() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let entry = three_parts(&mut checked);
        entry.send(&checked, 0..2).await;
        sleep(SECOND).await;
        server.wipe();
        checked.reattach(&server).await;
        assert_eq!(checked.end(), entry.previous);
        assert_eq!(refusal(entry.offer(&checked, 2, WAIT).await), ErrorCode::Conflict);
        entry.finish(&mut checked, 0).await;
        checked.check_history().await;
        sleep(HOUR).await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn abandoned_parts_are_removed_unasked() {
    simulate_for(60 * HOUR, async {
        let server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let entry = three_parts(&mut checked);
        entry.send(&checked, 0..2).await;
        sleep(2 * MINUTE).await;
        assert_eq!(refusal(entry.offer(&checked, 2, WAIT).await), ErrorCode::Conflict);
        sleep(50 * HOUR).await;
        server.assert_bucket_is_tidy().await;
        checked.check_history().await;
    });
}

#[test]
fn other_appends_wait_while_its_writer_is_active_and_never_mix_with_it() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let (first, second) = (three_parts(&mut checked), three_parts(&mut checked));
        first.send(&checked, 0..2).await;
        let small = checked.deltas([0]);
        assert_eq!(refusal(checked.try_append(small, SECOND).await), ErrorCode::Overloaded);
        assert_eq!(refusal(second.offer(&checked, 0, SECOND).await), ErrorCode::Overloaded);
        assert_eq!(refusal(second.offer(&checked, 2, SECOND).await), ErrorCode::Conflict);
        second.offer(&checked, 0, 11 * SECOND).await.unwrap();
        second.send(&checked, [1]).await;
        assert_eq!(refusal(first.offer(&checked, 2, WAIT).await), ErrorCode::Conflict);
        sleep(11 * SECOND).await;
        checked.touch([0]).await;
        assert_eq!(refusal(second.offer(&checked, 2, WAIT).await), ErrorCode::Conflict);
        checked.flush().await;
        checked.check_history().await;
        checked.tenant.sweep().await.unwrap();
        server.assert_bucket_is_tidy().await;
    });
}

/// As when a writer has given up, and its user changes the entry's last pages and tries again.
#[test]
fn an_entry_that_begins_like_an_abandoned_one_is_taken_when_it_starts_again() {
    for abandoned_parts in [2, 3] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = tenant_with_history(&server).await;
            let entry = three_parts(&mut checked);
            let mut abandoned = three_parts(&mut checked);
            let mut after = entry.previous.digest;
            abandoned.parts[0] = entry.parts[0].clone();
            for (part, encoded) in &mut abandoned.parts {
                part.after = after;
                after = after.then(encoded);
            }
            let outage = server.bucket.hold(is_layer_write);
            for number in 0..abandoned_parts {
                _ = abandoned.offer(&checked, number, SECOND).await;
            }
            outage.release();
            entry.send(&checked, [0]).await;
            assert_eq!(refusal(entry.offer(&checked, 1, WAIT).await), ErrorCode::Conflict);
            entry.finish(&mut checked, 0).await;
            checked.check_history().await;
            checked.tenant.sweep().await.unwrap();
            server.assert_bucket_is_tidy().await;
        });
    }
}

#[test]
fn in_an_outage_only_a_few_parts_are_taken_and_the_entry_goes_on_afterwards() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let entry = InParts::of(&mut checked, (0..8).map(|page| page..page + 1));
        let outage = server.bucket.hold(is_layer_write);
        entry.send(&checked, 0..4).await;
        assert_eq!(refusal(entry.offer(&checked, 4, WAIT).await), ErrorCode::Overloaded);
        outage.release();
        entry.finish(&mut checked, 4).await;
        checked.check_history().await;
    });
}

#[test]
fn a_part_that_breaks_a_rule_is_invalid_and_the_right_one_can_follow() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let entry = three_parts(&mut checked);
        entry.send(&checked, [0]).await;
        let mut encode = |lsn: Lsn, page: u64, unix_ms| {
            let (changes, mut encoded) = (checked.deltas([page]).concat(), Vec::new());
            let entry = tidewell_types::DatedEntry { entry: Entry { lsn, changes }, unix_ms };
            tidewell_types::LogEntry::encode(&entry, &mut encoded).unwrap();
            encoded
        };
        let (lsn, later) = (entry.whole.lsn, Lsn(entry.whole.lsn.0 + 1));
        for wrong in [
            encode(lsn, 9, None),
            encode(later, 10, None),
            encode(lsn, 10, Some(7)),
            [encode(lsn, 10, None), encode(later, 11, None)].concat(),
            encode(lsn, 10, None)[..20].to_vec(),
            Vec::new(),
        ] {
            let mut altered = entry.clone();
            altered.parts[1].1 = wrong.into();
            assert_eq!(refusal(altered.offer(&checked, 1, WAIT).await), ErrorCode::Invalid);
        }
        entry.finish(&mut checked, 1).await;
        checked.check_history().await;
    });
}

#[test]
fn it_may_have_the_most_parts_and_no_more() {
    simulate(async {
        let (server, most) = (Server::new(Setup::manual()), usize::from(MAX_PARTS));
        let mut checked = Checked::create(&server, "a").await;
        let mut entry = InParts::of(&mut checked, (0..most as u64).map(|page| page..page + 1));
        entry.send(&checked, 0..most - 1).await;
        entry.parts[most - 1].0.is_last = false;
        assert_eq!(refusal(entry.offer(&checked, most - 1, WAIT).await), ErrorCode::Invalid);
        entry.parts[most - 1].0.is_last = true;
        entry.finish(&mut checked, most - 1).await;
        checked.check_at(checked.tip()).await;
        checked.try_check(PageNo(0), Lsn(1)).await.unwrap();
    });
}

#[test]
fn an_undated_entry_is_dated_when_its_last_part_arrives() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = tenant_with_history(&server).await;
        let (before, entry) = (checked.tip(), three_parts(&mut checked));
        entry.send(&checked, 0..2).await;
        sleep(10 * SECOND).await;
        let unfinished_ms = server.store.unix_ms();
        sleep(10 * SECOND).await;
        entry.finish(&mut checked, 2).await;
        let (end, finished_ms) = (checked.tip(), server.store.unix_ms());
        let check = async |checked: &Checked| {
            assert_eq!(checked.tenant.lsn_at(unfinished_ms).await.unwrap().lsn, before);
            assert_eq!(checked.tenant.lsn_at(finished_ms).await.unwrap().lsn, end);
            let listed = checked.tenant.commits(Some(Lsn(end.0 + 1)), 1).await.unwrap()[0];
            assert!(listed.end == end && listed.unix_ms > unfinished_ms, "{listed:?}");
        };
        check(&checked).await;
        for _ in 0..12 {
            sleep(SECOND).await;
            checked.touch(0..20).await;
            checked.flush().await;
        }
        checked.compact().await;
        server.restart().await;
        checked.reattach(&server).await;
        check(&checked).await;
    });
}
