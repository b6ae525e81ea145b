//! What one tenant's events, taken together, say was true at each moment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewell_protocol::wire::Marks;
use tidewell_types::{Generation, Lsn, Mark, PageNo};

use crate::model::{Model, Print, Prints};
use crate::record::{Asked, Event, Fact, TenantRecord};

/// A value that only rises, and when it did.
#[derive(Default)]
struct Rising<T>(Vec<(Duration, T)>);

impl<T: Copy + Default> Rising<T> {
    fn before(&self, time: Duration) -> Option<T> {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().map(|(_, value)| *value)
    }

    fn last(&self) -> T {
        self.0.last().map_or(T::default(), |(_, value)| *value)
    }
}

pub(super) struct Known {
    pub model: Model,
    /// When its deletion was first asked for, and when it was confirmed. `MAX` for never.
    pub dying: Range<Duration>,
    prints: Prints,
    /// When the flushes and compactions that had been asked for by then were all answered.
    rewriting: Rising<Duration>,
    ends: Vec<Mark>,
    sent: Rising<Lsn>,
    saved: Rising<Marks>,
    horizon_asked: Rising<Lsn>,
    reported: BTreeMap<Generation, Rising<Marks>>,
    /// For each generation, the furthest marks of it and of all below it.
    bequeathed: BTreeMap<Generation, Marks>,
}

impl Known {
    pub fn new(record: &TenantRecord) -> Known {
        let mut model = Model::default();
        for event in &record.events {
            match &event.fact {
                // An entry on top of an invented mark is left out; the mark is the violation.
                Fact::Sending(previous, entry) if model.knows(*previous) => {
                    model.extend_dated(*previous, entry);
                }
                _ => {}
            }
        }
        let mut known = Known {
            dying: Duration::MAX..Duration::MAX,
            prints: model.prints(),
            rewriting: rewritings(record),
            ends: model.ends(),
            model,
            sent: Rising::default(),
            saved: Rising::default(),
            horizon_asked: Rising::default(),
            reported: BTreeMap::new(),
            bequeathed: BTreeMap::new(),
        };
        let mut events: Vec<_> = record.events.iter().collect();
        events.sort_by_key(|event| event.answered);
        events.into_iter().for_each(|event| known.learn(event));
        let mut all = Marks::default();
        for (generation, marks) in &known.reported {
            all = furthest(all, marks.last());
            known.bequeathed.insert(*generation, all);
        }
        known
    }

    fn learn(&mut self, Event { answered, fact, .. }: &Event) {
        let raise = |it: &mut Rising<Lsn>, lsn: Lsn| it.0.push((*answered, lsn.max(it.last())));
        match fact {
            Fact::Sending(_, dated) => raise(&mut self.sent, dated.entry.lsn),
            Fact::RaisingHorizon(lsn) => raise(&mut self.horizon_asked, *lsn),
            Fact::Deleting => self.dying.start = self.dying.start.min(*answered),
            Fact::Deleted => self.dying.end = self.dying.end.min(*answered),
            Fact::Marks(_, marks) if self.is_of_sent_log(marks) => {
                self.saved.0.push((*answered, furthest(self.saved.last(), *marks)));
                let reported = self.reported.entry(marks.generation).or_default();
                reported.0.push((*answered, furthest(reported.last(), *marks)));
            }
            _ => {}
        }
    }

    pub fn is_of_sent_log(&self, marks: &Marks) -> bool {
        self.model.knows(marks.ingested) && self.model.knows(marks.durable)
    }

    pub fn print(&self, history: Mark, page: PageNo, lsn: Lsn) -> Print {
        self.model.print(&self.prints, history, page, lsn)
    }

    /// Whether a flush or a compaction that was asked for ran at some time during a request.
    pub fn raced_a_rewrite(&self, event: &Event) -> bool {
        self.rewriting.before(event.answered).is_some_and(|end| end > event.asked)
    }

    /// The highest generation that had answered by `time`.
    pub fn generation_by(&self, time: Duration) -> Generation {
        self.saved.before(time).unwrap_or_default().generation
    }

    /// The highest position that had been sent by `time`.
    pub fn sent_by(&self, time: Duration) -> Lsn {
        self.sent.before(time).unwrap_or_default()
    }

    /// The longest history that anyone had been told was durable by `time`.
    pub fn saved_by(&self, time: Duration) -> Mark {
        self.saved.before(time).unwrap_or_default().durable
    }

    /// The highest horizon that any generation had reported by `time`.
    pub fn horizon_by(&self, time: Duration) -> Lsn {
        self.saved.before(time).unwrap_or_default().horizon
    }

    /// The highest horizon that had been asked for by `time`.
    pub fn horizon_asked_by(&self, time: Duration) -> Lsn {
        self.horizon_asked.before(time).unwrap_or_default()
    }

    /// What a generation must have at `time`: all that it has reported itself by then, and whatever
    /// a lower one ever reported committed, since that was committed before it was fenced.
    pub fn floor(&self, generation: Generation, time: Duration) -> Marks {
        let lower = self.bequeathed.range(..generation).next_back();
        let lower = lower.map_or(Marks::default(), |(_, marks)| *marks);
        let own = self.reported.get(&generation).and_then(|marks| marks.before(time));
        furthest(Marks { ingested: lower.durable, ..lower }, own.unwrap_or_default())
    }

    /// The longest history that a generation is known to have held. Its log only grows.
    pub fn log_of(&self, generation: Generation) -> Mark {
        self.floor(generation, Duration::MAX).ingested
    }

    /// The histories that a generation can have held up to `lsn`. There is more than one only if
    /// none of its marks that reach so far was ever heard.
    pub fn histories(&self, generation: Generation, lsn: Lsn) -> Vec<Mark> {
        let log = self.log_of(generation);
        if log.lsn >= lsn {
            return vec![log];
        }
        let fits = |end: &Mark| end.lsn >= lsn && self.model.continues(*end, log);
        self.ends.iter().copied().filter(fits).collect()
    }

    /// The lowest generation above this one that had answered by `time`.
    pub fn successor(&self, generation: Generation, time: Duration) -> Option<Generation> {
        let mut higher = self.reported.range(Generation(generation.0 + 1)..);
        higher.find(|(_, marks)| marks.before(time).is_some()).map(|(successor, _)| *successor)
    }

    /// This generation and every higher one that has reported.
    pub fn generations_from(&self, lowest: Generation) -> impl Iterator<Item = Generation> {
        self.reported.range(lowest..).map(|(generation, _)| *generation)
    }
}

fn rewritings(record: &TenantRecord) -> Rising<Duration> {
    let rewrites =
        |it: &&Event| matches!(it.fact, Fact::Marks(Asked::Rewrite | Asked::Flush(_), _));
    let mut events: Vec<_> = record.events.iter().filter(rewrites).collect();
    events.sort_by_key(|event| event.asked);
    let mut ends = Rising::<Duration>::default();
    events.into_iter().for_each(|it| ends.0.push((it.asked, it.answered.max(ends.last()))));
    ends
}

fn furthest(old: Marks, new: Marks) -> Marks {
    let further = |old: Mark, new: Mark| if new.lsn > old.lsn { new } else { old };
    Marks {
        generation: new.generation.max(old.generation),
        ingested: further(old.ingested, new.ingested),
        durable: further(old.durable, new.durable),
        horizon: old.horizon.max(new.horizon),
    }
}
