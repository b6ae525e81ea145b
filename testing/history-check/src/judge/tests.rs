//! The judge passes an honest record, and catches each way of doctoring it.

use tidewell_types::{Change, DatedEntry, Digest, Entry, Mark};

use super::*;
use crate::model::Model;
use crate::record::fingerprint;

const PAGE: PageNo = PageNo(7);

/// Generation 1 saves entries 10 and 20, and raises the horizon to 10. Generation 2 takes over,
/// while 1 still takes the `doomed` entry 30. Then 2 saves another entry 30, the `tip`.
/// Its servers ignore their leases.
struct Story {
    model: Model,
    events: Vec<Event>,
    setting: Setting,
    first: Mark,
    saved: Mark,
    doomed: Mark,
    tip: Mark,
}

impl Story {
    fn honest() -> Story {
        let (model, events, setting, first, saved, doomed, tip) = Default::default();
        let mut story = Story { model, events, setting, first, saved, doomed, tip };
        story.setting.ignores_leases = true;
        let first = story.send(Mark::default(), 10, 1);
        let saved = story.send(first, 20, 2);
        story.report(Asked::Flush(saved), 1, saved, saved, 0);
        story.add(Fact::RaisingHorizon(Lsn(10)));
        story.report(Asked::Horizon(Lsn(10)), 1, saved, saved, 10);
        story.report(Asked::Other, 2, saved, saved, 10);
        let doomed = story.send(saved, 30, 4);
        story.report(Asked::Append(doomed, doomed), 1, doomed, saved, 10);
        story.read(1, 30, doomed, 30);
        story.read(2, 19, first, 10);
        story.refuse(Asked::Read(Generation(2), Lsn(9)), ErrorCode::BelowHorizon);
        story.refuse(Asked::Read(Generation(2), Lsn(21)), ErrorCode::NotYetIngested);
        let tip = story.send(saved, 30, 8);
        story.report(Asked::Flush(tip), 2, tip, tip, 10);
        story.read(2, 30, tip, 30);
        story.read(0, 30, tip, 30);
        Story { first, saved, doomed, tip, ..story }
    }

    fn now(&self) -> Duration {
        Duration::from_secs(3 * self.events.len() as u64)
    }

    fn route(&mut self, incarnation: u64, generation: u64, server: u32) {
        self.add(Fact::Route(Incarnation(incarnation), Generation(generation), ServerId(server)));
    }

    fn recover(&mut self) {
        let (asked, answered) = (self.events[0].asked, self.now());
        self.events.push(Event { asked, answered, fact: Fact::Recovered });
    }

    fn delete(&mut self) {
        self.recover();
        self.add(Fact::Deleting);
        self.add(Fact::Deleted);
    }

    fn drain(&mut self, server: u32) {
        self.setting.drains.push((ServerId(server), self.now()..Duration::MAX));
    }

    fn add(&mut self, fact: Fact) {
        let asked = self.now() + Duration::from_secs(1);
        self.events.push(Event { asked, answered: asked + Duration::from_secs(1), fact });
    }

    fn send(&mut self, previous: Mark, lsn: u64, value: u64) -> Mark {
        let entry =
            Entry { lsn: Lsn(lsn), changes: vec![(PAGE, Change::Add { offset: 0, value })] };
        self.add(Fact::Sending(previous, DatedEntry { entry: entry.clone(), unix_ms: None }));
        self.model.extend(previous, &entry)
    }

    fn report(&mut self, asked: Asked, generation: u64, ingested: Mark, durable: Mark, low: u64) {
        let (generation, horizon) = (Generation(generation), Lsn(low));
        self.add(Fact::Marks(asked, Marks { generation, ingested, durable, horizon }));
    }

    /// A read at `lsn` that is answered with the page of `history` as of `as_of`.
    fn read(&mut self, generation: u64, lsn: u64, history: Mark, as_of: u64) {
        let pages = vec![(PAGE, fingerprint(&self.model.page(history, PAGE, Lsn(as_of))))];
        let (generation, flags) = (Generation(generation), Flags::default());
        self.add(Fact::Pages { generation, lsn: Lsn(lsn), pages, flags });
    }

    fn refuse(&mut self, asked: Asked, code: ErrorCode) {
        self.add(Fact::Refused(asked, Error { code, message: "no".into() }));
    }

    fn record(mut self) -> Record {
        self.recover();
        self.bare_record()
    }

    fn bare_record(self) -> Record {
        let Story { events, setting, .. } = self;
        let tenant = TenantRecord {
            incarnation: Incarnation(1),
            kept_positions: None,
            is_dated_by_writers: true,
            events,
        };
        Record { tenants: [("shop".into(), tenant)].into(), setting, ..Record::default() }
    }
}

#[track_caller]
fn assert_caught(promise: Promise, words: &str, doctor: impl FnOnce(&mut Story)) {
    let mut story = Story::honest();
    doctor(&mut story);
    let verdict = judge(&story.record());
    let fits = |it: &Violation| it.promise == promise && it.evidence.contains(words);
    assert!(verdict.violations.iter().any(fits), "{verdict}");
}

#[test]
fn an_honest_record_passes() {
    let verdict = judge(&Story::honest().record());
    assert!(verdict.violations.is_empty(), "{verdict}");
    assert_eq!(verdict.counts["checked, appends that a replaced owner took"], 1);
}

#[test]
fn bytes_of_another_position_or_history_are_caught() {
    let promise = Promise::ExactReads;
    assert_caught(promise, "wrong bytes", |it| it.read(2, 29, it.tip, 30));
    assert_caught(promise, "wrong bytes", |it| it.read(2, 20, it.tip, 19));
    assert_caught(promise, "wrong bytes", |it| it.read(2, 30, it.doomed, 30));
    assert_caught(promise, "wrong bytes", |it| it.read(3, 30, it.doomed, 30));
    assert_caught(promise, "wrong bytes", |it| it.read(0, 30, it.doomed, 30));
    assert_caught(promise, "before its position was sent", |it| {
        it.read(2, 31, it.tip, 30);
        it.send(it.tip, 40, 1);
    });
}

#[test]
fn a_position_from_after_the_time_asked_is_caught_even_with_wrong_clocks() {
    let found = |lsn| Fact::Dated { moment: Duration::from_secs(3), lsn: Lsn(lsn) };
    let mut story = Story::honest();
    story.add(found(10));
    assert!(judge(&story.record()).violations.is_empty());
    assert_caught(Promise::Times, "sent after", |it| {
        it.setting.wrong_clocks.push(Duration::from_secs(1)..it.now());
        it.add(found(20));
    });
}

#[test]
fn only_a_wrong_clock_that_dated_entries_excuses_the_refusal_of_a_time() {
    let passes = |is_dated_by_writers, has_wrong_clock: bool| {
        let mut story = Story::honest();
        story.setting.wrong_clocks.extend(has_wrong_clock.then_some(Duration::ZERO..story.now()));
        story.refuse(Asked::Time, ErrorCode::Conflict);
        let mut record = story.record();
        record.tenants.values_mut().for_each(|it| it.is_dated_by_writers = is_dated_by_writers);
        judge(&record).violations.is_empty()
    };
    assert!(passes(false, true) && !passes(false, false) && !passes(true, true));
}

#[test]
fn lost_durable_log_is_caught() {
    let promise = Promise::Durability;
    assert_caught(promise, "is gone", |it| it.report(Asked::Other, 3, it.saved, it.saved, 10));
    assert_caught(promise, "is gone", |it| it.report(Asked::Other, 2, it.tip, it.saved, 10));
    assert_caught(promise, "is gone", |it| it.report(Asked::Other, 1, it.doomed, it.doomed, 10));
    assert_caught(promise, "saved too little", |it| {
        it.report(Asked::Flush(it.doomed), 1, it.doomed, it.saved, 10);
    });
    assert_caught(promise, "is not ingested", |it| {
        it.refuse(Asked::Read(Generation(3), Lsn(30)), ErrorCode::NotYetIngested);
    });
}

#[test]
fn a_replaced_owners_write_that_shows_is_caught() {
    assert_caught(Promise::Fencing, "in a later log", |it| {
        it.events.truncate(it.events.len() - 4);
        it.report(Asked::Other, 2, it.doomed, it.saved, 10);
    });
    assert_caught(Promise::Fencing, "two histories", |it| {
        it.report(Asked::Other, 2, it.doomed, it.saved, 10);
    });
}

#[test]
fn a_horizon_that_is_ignored_falls_or_runs_ahead_is_caught() {
    let promise = Promise::Horizon;
    assert_caught(promise, "answered below", |it| it.read(3, 9, it.tip, 9));
    assert_caught(promise, "fell", |it| it.report(Asked::Other, 3, it.tip, it.tip, 9));
    assert_caught(promise, "nobody gave", |it| it.report(Asked::Other, 2, it.tip, it.tip, 11));
    assert_caught(promise, "not raised", |it| {
        it.report(Asked::Horizon(Lsn(20)), 2, it.tip, it.tip, 10);
    });
    assert_caught(promise, "refused above", |it| {
        it.refuse(Asked::Read(Generation(2), Lsn(10)), ErrorCode::BelowHorizon);
    });
}

#[test]
fn marks_that_cannot_be_true_are_caught() {
    let promise = Promise::HonestMarks;
    assert_caught(promise, "nobody sent", |it| {
        it.report(Asked::Other, 2, Mark { digest: Digest(1), ..it.tip }, it.tip, 10);
    });
    assert_caught(promise, "disorder", |it| it.report(Asked::Other, 2, it.first, it.tip, 10));
    assert_caught(promise, "fell", |it| it.report(Asked::Other, 1, it.saved, it.saved, 10));
    assert_caught(promise, "is not ingested", |it| {
        let next = it.send(it.tip, 40, 1);
        it.report(Asked::Append(next, next), 2, it.tip, it.tip, 10);
    });
}

#[test]
fn a_final_refusal_or_a_breakdown_is_caught() {
    for code in [ErrorCode::Corrupt, ErrorCode::NoSuchTenant, ErrorCode::Conflict] {
        assert_caught(Promise::RetryableRefusals, "for good", |it| it.refuse(Asked::Other, code));
    }
    let record = Record { breakdowns: vec!["it crashed".into()], ..Story::honest().record() };
    assert_eq!(judge(&record).violations[0].promise, Promise::Recovery);
}

#[test]
fn a_tenant_that_never_proved_its_recovery_is_caught_dead_or_alive() {
    let (promise, words) = (Promise::Recovery, "never showed");
    assert_caught(promise, words, |it| {
        it.add(Fact::Deleting);
        it.add(Fact::Deleted);
    });
    assert_caught(promise, words, |it| {
        // This proof reads nothing.
        it.add(Fact::Recovered);
        it.add(Fact::Deleting);
    });
    assert_eq!(judge(&Story::honest().bare_record()).violations[0].promise, promise);
}

#[test]
fn a_doctored_page_is_found_only_in_a_record_that_has_pages() {
    let Record { mut tenants, setting, .. } = Story::honest().record();
    let mut tenant = tenants.remove("shop").unwrap();
    assert!(finds_a_doctored_page(tenant.clone(), &setting));
    tenant.events.retain(|it| !matches!(it.fact, Fact::Pages { .. }));
    assert!(!finds_a_doctored_page(tenant, &setting));
}

#[test]
fn a_replaced_owners_tail_at_a_bare_position_is_caught() {
    assert_caught(Promise::ExactReads, "wrong bytes", |it| {
        let (lost, kept) = (it.send(it.doomed, 40, 1), it.send(it.tip, 40, 1));
        it.report(Asked::Other, 1, lost, it.saved, 10);
        it.report(Asked::Other, 2, kept, it.tip, 10);
        it.read(0, 40, lost, 40);
    });
}

#[test]
fn pages_that_are_called_durable_and_then_lost_are_caught() {
    assert_caught(Promise::Durability, "called durable", |it| {
        it.read(1, 30, it.doomed, 30);
        if let Some(Event { fact: Fact::Pages { flags, .. }, .. }) = it.events.last_mut() {
            flags.durable = true;
        }
    });
}

#[test]
fn an_honest_drain_and_deletion_pass() {
    let mut story = Story::honest();
    story.drain(0);
    story.route(1, 2, 1);
    story.setting.amnesia.push(story.now()..story.now());
    story.route(1, 3, 0);
    story.delete();
    story.refuse(Asked::Other, ErrorCode::NoSuchTenant);
    // An owner that has not heard yet still answers, and takes log that it cannot save.
    let unsaved = story.send(story.tip, 40, 1);
    story.report(Asked::Append(unsaved, unsaved), 2, unsaved, story.tip, 10);
    story.read(2, 40, unsaved, 40);
    story.add(Fact::Succeeded(Incarnation(5)));
    story.route(5, 5, 1);
    let verdict = judge(&story.record());
    assert!(verdict.violations.is_empty(), "{verdict}");
    assert_eq!(verdict.counts["checked, routes during a drain"], 1);
}

#[test]
fn an_intruder_who_is_served_or_told_about_the_tenant_is_caught() {
    for outcome in [Ok(()), Err(Error::conflict("its log is longer"))] {
        assert_caught(Promise::Access, "let in", |it| it.add(Fact::Intrusion(outcome)));
    }
}

#[test]
fn a_stale_route_is_caught() {
    assert_caught(Promise::Routes, "vouched for", |it| it.route(1, 1, 0));
}

#[test]
fn a_tenant_on_a_drained_server_is_caught() {
    assert_caught(Promise::Drains, "is drained", |it| {
        it.setting.amnesia.push(Duration::ZERO..Duration::from_secs(1));
        it.drain(1);
        it.route(1, 2, 1);
    });
}

#[test]
fn a_deleted_tenant_that_lives_on_is_caught() {
    let promise = Promise::Deletion;
    assert_caught(promise, "has a route", |it| {
        it.delete();
        it.route(1, 3, 0);
    });
    assert_caught(promise, "saved after", |it| {
        it.delete();
        let late = it.send(it.tip, 40, 1);
        it.report(Asked::Flush(late), 2, late, late, 10);
    });
    for next in [1, 2] {
        assert_caught(promise, "no later tenant", |it| {
            it.delete();
            it.add(Fact::Succeeded(Incarnation(next)));
        });
    }
    assert_caught(Promise::RetryableRefusals, "for good", |it| {
        it.refuse(Asked::Other, ErrorCode::NoSuchTenant);
        it.delete();
    });
}

#[test]
fn where_there_are_leases_any_answer_of_a_replaced_or_deleted_owner_is_caught() {
    let with_leases = |story: &mut Story| story.setting.ignores_leases = false;
    assert_caught(Promise::Leases, "a replaced owner answered: Marks", with_leases);
    assert_caught(Promise::Leases, "a replaced owner answered: Pages", |story| {
        with_leases(story);
        let pages = vec![(PAGE, fingerprint(&story.model.page(story.saved, PAGE, Lsn(20))))];
        let flags = Flags { names_generation: true, ..Flags::default() };
        story.add(Fact::Pages { generation: Generation(1), lsn: Lsn(20), pages, flags });
    });
    assert_caught(Promise::Horizon, "another owner's horizon", |story| {
        with_leases(story);
        story.add(Fact::RaisingHorizon(Lsn(20)));
        story.report(Asked::Horizon(Lsn(20)), 2, story.tip, story.tip, 20);
        story.read(1, 10, story.first, 10);
    });
    assert_caught(Promise::Leases, "a deleted tenant answered", |story| {
        with_leases(story);
        story.delete();
        story.read(2, 30, story.tip, 30);
    });
}
