//! What clients sent and got back, and when.
//!
//! Times are from the start of the run, on one clock. `asked` is taken before a request leaves and
//! `answered` after its answer came, so whatever a server did for it, it did between the two.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewell_protocol::wire::Marks;
use tidewell_types::{DatedEntry, Error, Generation, Incarnation, Lsn, Mark, PageNo, ServerId};

/// What a run saw and has not judged yet.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Each tenant's events, by its name and incarnation.
    pub tenants: BTreeMap<String, TenantRecord>,
    /// What was done to the cluster, as far as it bears on a tenant's answers.
    pub setting: Setting,
    /// Each fault and chore, in the order that they began.
    pub injected: Vec<(Duration, String, String)>,
    /// What went wrong that no single answer shows: a crash, a failure to recover, a leak.
    pub breakdowns: Vec<String>,
}

/// The part of a [`Record`] that concerns every tenant.
#[derive(Clone, Debug, Default)]
pub struct Setting {
    /// From the answer to a server's drain until its fill was asked for.
    pub drains: Vec<(ServerId, Range<Duration>)>,
    /// While the controllers' records were being erased, or replaced by old ones.
    pub amnesia: Vec<Range<Duration>>,
    /// While some server's wall clock was wrong.
    pub wrong_clocks: Vec<Range<Duration>>,
    /// Whether the servers answer without a lease, so that a replaced owner may go on answering.
    pub ignores_leases: bool,
}

/// One tenant's part of a [`Record`].
#[derive(Clone, Debug, Default)]
pub struct TenantRecord {
    /// Which tenant of its name.
    pub incarnation: Incarnation,
    /// How many positions below durable it keeps, if its horizon moves by itself.
    pub kept_positions: Option<u64>,
    /// Whether its writers gave the entries their times, so that no server's clock matters.
    pub is_dated_by_writers: bool,
    /// In the order that they were recorded, so an entry comes after the one that it continues.
    pub events: Vec<Event>,
}

/// One request and its answer.
#[derive(Clone, Debug)]
pub struct Event {
    /// Before the request left.
    pub asked: Duration,
    /// After the answer came.
    pub answered: Duration,
    /// What was learnt.
    pub fact: Fact,
}

/// What an [`Event`] says.
#[derive(Clone, Debug)]
pub enum Fact {
    /// An entry that continues a history is about to be sent.
    Sending(Mark, DatedEntry),
    /// This horizon is about to be asked for.
    RaisingHorizon(Lsn),
    /// A request was answered with marks.
    Marks(Asked, Marks),
    /// A read was answered.
    Pages {
        /// The generation that answered. From the client library, which does not tell, it is the
        /// lowest that was allowed to, or 0 for a bare position.
        generation: Generation,
        /// The position.
        lsn: Lsn,
        /// Each page, with the [`fingerprint`] of its bytes.
        pages: Vec<(PageNo, u64)>,
        /// What else the answer said.
        flags: Flags,
    },
    /// `lsn-at` was answered.
    Dated {
        /// When the second that was asked about truly ended.
        moment: Duration,
        /// The answer.
        lsn: Lsn,
    },
    /// A controller vouched for a route: it did not call it unconfirmed.
    Route(Incarnation, Generation, ServerId),
    /// How a request went that had only another tenant's token.
    Intrusion(Result<(), Error>),
    /// Between the event's two times, the tenant did all that recovery demands.
    Recovered,
    /// The tenant's deletion is about to be asked for.
    Deleting,
    /// Its deletion was confirmed.
    Deleted,
    /// After that its name was created again, as this incarnation.
    Succeeded(Incarnation),
    /// A request was refused, or got no answer.
    Refused(Asked, Error),
}

/// What an answer says of its pages. Each is false if the way that it came by does not tell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flags {
    /// The generation is the one that answered.
    pub names_generation: bool,
    /// The position is durable.
    pub durable: bool,
    /// Some page had to wait for the store.
    pub waited_on_store: bool,
}

/// What a request was for.
#[derive(Clone, Copy, Debug)]
pub enum Asked {
    /// Pages at a position, from this generation or a higher one.
    Read(Generation, Lsn),
    /// To ingest entries that are sent only once: the marks after the first and the last.
    Append(Mark, Mark),
    /// To save a history.
    Flush(Mark),
    /// To raise the horizon.
    Horizon(Lsn),
    /// The last entry at a time.
    Time,
    /// To flush or compact whatever the server holds.
    Rewrite,
    /// Anything else that names no history, or the work of the library's writer.
    Other,
}

/// Stands for a page's bytes in a record.
pub fn fingerprint(page: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(page)
}
