//! One state of a tenant's index.

use std::sync::Arc;

use tidewell_layer::Namespace;
use tidewell_types::{Floor, Generation, Lsn, Malformed, Mark, Retention, TenantSettings};

use super::footprint;
use super::map::LayerMap;
use super::timeline::Timeline;
use crate::clock::{Moment, Tenure};

/// How many ends of appends an index remembers.
pub(super) const RECENT_MARKS: usize = 32;

/// Everything in an index apart from its strata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Head {
    pub(crate) namespace: Arc<Namespace>,
    pub(crate) generation: Generation,
    /// Tells apart two attaches that were wrongly given one generation.
    pub(crate) nonce: u128,
    pub(crate) sequence: u64,
    pub(crate) horizon: Lsn,
    pub(crate) settings: TenantSettings,
    /// Never empty. They rise, and the last is the durable one.
    pub(crate) marks: Vec<Mark>,
    pub(crate) timeline: Box<Timeline>,
}

impl Head {
    /// That of a tenant which is created now.
    pub(crate) fn first(
        namespace: Namespace,
        nonce: u128,
        settings: TenantSettings,
        now: Moment,
    ) -> Head {
        Head {
            generation: Generation(namespace.created.0),
            namespace: Arc::new(namespace),
            nonce,
            sequence: 0,
            horizon: Lsn(0),
            settings,
            marks: vec![Mark::default()],
            timeline: Box::new(Timeline::first(now)),
        }
    }

    pub(crate) fn durable(&self) -> Mark {
        self.marks.last().copied().unwrap_or_default()
    }

    pub(crate) fn floor(&self) -> Floor {
        (self.generation, self.sequence).into()
    }

    /// Whether both were written by one attachment.
    pub(crate) fn same_owner(&self, other: &Head) -> bool {
        (self.generation, self.nonce) == (other.generation, other.nonce)
    }
}

/// What a tenant consists of. Its strata cover every page from its horizon to its durable position.
///
/// Holding one pins all its layers, so hold it no longer than the work that needs it.
#[derive(Debug)]
pub struct Index {
    head: Head,
    map: LayerMap,
    memory_bytes: u64,
    /// That of the attachment which holds it, if one does.
    tenure: Option<Tenure>,
}

impl Index {
    pub(crate) fn new(head: Head, map: LayerMap) -> Result<Index, Malformed> {
        map.check_coverage(head.horizon, head.durable().lsn)?;
        let memory_bytes = footprint::memory_bytes(map.chunks(), map.top());
        Ok(Index { head, map, memory_bytes, tenure: None })
    }

    /// The same index in the hands of an attachment.
    pub(crate) fn held(self, tenure: Tenure) -> Index {
        Index { tenure: Some(tenure), ..self }
    }

    /// The same index once its commit has been confirmed, at `now`.
    pub(crate) fn confirmed(mut self, now: Moment) -> Index {
        let durable = self.durable().lsn;
        self.head.timeline.stamp(now, durable);
        self
    }

    pub(crate) fn tenure(&self) -> Option<Tenure> {
        self.tenure
    }

    pub(crate) fn head(&self) -> &Head {
        &self.head
    }

    /// The tenant's name and incarnation.
    pub fn namespace(&self) -> &Arc<Namespace> {
        &self.head.namespace
    }

    /// The attachment that wrote it.
    pub fn generation(&self) -> Generation {
        self.head.generation
    }

    /// Rises by one with every attach and every commit.
    pub fn sequence(&self) -> u64 {
        self.head.sequence
    }

    /// The end of the log that is saved.
    pub fn durable(&self) -> Mark {
        self.head.durable()
    }

    /// The lowest position that can be read.
    pub fn horizon(&self) -> Lsn {
        self.head.horizon
    }

    /// What the tenant's owner chose.
    pub fn settings(&self) -> TenantSettings {
        self.head.settings
    }

    /// The ends of the last 32 saved appends, rising. The last is [`Index::durable`].
    pub fn recent_marks(&self) -> &[Mark] {
        &self.head.marks
    }

    /// The strata.
    pub fn map(&self) -> &LayerMap {
        &self.map
    }

    /// About the most that it takes in memory while it is attached, with the attachment itself.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Where retention lets the horizon go: past what is old both by the wall clocks and by measured time.
    pub(crate) fn retention_horizon(&self, now: Option<Moment>) -> Lsn {
        let (retention, durable) = (self.head.settings.retention, self.durable().lsn);
        let by_time = match retention {
            Retention::Positions { min_seconds: 0, .. } => Some(durable),
            _ => now.and_then(|now| self.head.timeline.older_than(retention.min_seconds(), now)),
        };
        by_time.unwrap_or_default().min(retention.highest_horizon(durable)).max(self.horizon())
    }
}
