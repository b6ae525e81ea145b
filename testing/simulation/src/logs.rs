//! Listens to what the processes log. It counts rare branches by that, and fails on unexpected errors.

use std::fmt::{self, Write};

use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::tally::{count, demand, trace};
use crate::{etcd, model, store, world};

/// Part of a message, and what it shows.
const BRANCHES: &[(&str, &str)] = &[
    ("fenced by a higher generation", "reached: an owner found itself fenced"),
    ("is still being made", "reached: a sweep met a branch that was being made"),
    ("failing over", "reached: a failover"),
    ("moving without a flush", "reached: a move went on without its flush"),
    (
        "the bucket has indexes that the records lack",
        "reached: a controller found tenants that it did not know",
    ),
    ("force: true", "reached: a tenant was deleted by force"),
    ("a server has no room", "reached: a tenant was offered to another server for want of room"),
    ("no longer leading", "reached: a leader stepped down"),
    ("dropping a damaged local copy", "reached: a damaged local copy was dropped"),
    ("the disk refused a write", "reached: a server did without its disk"),
    ("the disk has stalled", "reached: a server went round a disk that had stalled"),
    ("diskless=[ServerId", "reached: a server was drained for its disk"),
    ("cannot use the disk", "reached: a server started without its disk"),
    ("the disk has been taken up", "reached: a server took up its disk after its start"),
    ("could not remove a local copy", "reached: a local copy could not be removed"),
    ("the store seems to be down", "reached: a server took the store for down"),
    ("a compaction failed", "reached: a compaction failed"),
    ("a compaction waits for the store", "reached: a compaction waited for the store in place"),
    ("a compaction gives way", "reached: a compaction gave way between two layers"),
    ("a compaction has stalled", "reached: a stalled compaction was cut short"),
    ("a compaction waits for its turn", "reached: a compaction waited in the scheduler's queue"),
    ("queueing a read", "reached: a read waited in its connection's queue"),
    ("keeping a memtable for late reads", "reached: the read watermark held the page cache back"),
];

pub fn listen() {
    let filter = Targets::new().with_default(Level::INFO).with_target("overload", Level::TRACE);
    let filter = filter.with_target("tidewell_engine::compact", Level::DEBUG);
    tracing_subscriber::registry().with(Listener.with_filter(filter)).init();
}

struct Listener;

impl<S: Subscriber> Layer<S> for Listener {
    fn on_event(&self, event: &Event, _: Context<S>) {
        if world::running().is_some_and(|life| life.is_over()) {
            return;
        }
        let (mut line, level) = (String::new(), *event.metadata().level());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            _ = write!(line, " {field}={value:?}")
        });
        trace!("{level}{line}");
        BRANCHES
            .iter()
            .filter(|(part, _)| line.contains(part))
            .for_each(|(_, branch)| count(branch));
        note_request(&line);
        if line.starts_with(" message=leading ") {
            model::term_began();
        }
        if line.contains("has gone back") && store::with(|store| store.is_rolled_back) {
            return count("reached: an index that had gone back was refused");
        }
        // No fault here is beyond repair.
        demand!(level != Level::ERROR, "Logs", "an error:{line}");
    }
}

/// Tells the model of a creation or deletion that a leader takes, and has its records backed up.
fn note_request(line: &str) -> Option<()> {
    let before = |words| line.strip_prefix(" message=")?.split_once(words);
    let (verb, fields) = before(" on request tenant=").or(before(" by force tenant="))?;
    let tenant = fields.split(' ').next()?.parse().ok()?;
    model::name(&tenant, |name| match verb {
        "restoring" => {}
        "creating" | "branching" => name.requests.creation_ordered(),
        "undeleting" => name.requests.undelete_ordered(),
        _ => name.requests.deletion_ordered(name.generation),
    });
    etcd::back_up_after_next_write();
    Some(())
}
