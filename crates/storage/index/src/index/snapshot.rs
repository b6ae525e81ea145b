//! One state of a tenant's index.

use std::sync::Arc;

use tidewell_layer::Namespace;
use tidewell_types::{
    Generation, Incarnation, Lsn, Malformed, Mark, Retention, TenantSettings, TimeRun,
};

use super::footprint;
use super::header::Header;
use super::map::LayerMap;
use super::moment::Moment;
use crate::clock::Tenure;

/// What a tenant consists of. Its strata cover every page from its horizon to its durable position.
///
/// Holding one pins all its layers, so hold it no longer than the work that needs it.
#[derive(Debug)]
pub struct Index {
    header: Header,
    map: LayerMap,
    memory_bytes: u64,
    /// That of the attachment which holds it, if one does.
    tenure: Option<Tenure>,
}

impl Index {
    pub(crate) fn new(header: Header, map: LayerMap) -> Result<Index, Malformed> {
        map.check_coverage(header.horizon, header.durable().lsn)?;
        let memory_bytes = footprint::memory_bytes(map.chunks(), map.top());
        Ok(Index { header, map, memory_bytes, tenure: None })
    }

    /// The same index in the hands of an attachment.
    pub(crate) fn held(self, tenure: Tenure) -> Index {
        Index { tenure: Some(tenure), ..self }
    }

    /// The same index once its commit has been confirmed, at `now`.
    pub(crate) fn confirmed(mut self, now: Moment) -> Index {
        let durable = self.durable().lsn;
        self.header.timeline.stamp(now, durable);
        self
    }

    pub(crate) fn tenure(&self) -> Option<Tenure> {
        self.tenure
    }

    /// Everything that it says apart from its strata.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The tenant's name and the directory of its objects.
    pub fn namespace(&self) -> &Arc<Namespace> {
        &self.header.namespace
    }

    /// The attachment that wrote it.
    pub fn generation(&self) -> Generation {
        self.header.generation
    }

    /// Which history of the name this is.
    pub fn incarnation(&self) -> Incarnation {
        self.header.incarnation
    }

    /// Rises by one with every attach and every commit.
    pub fn number(&self) -> u64 {
        self.header.number
    }

    /// The version that a change must name (rule 16).
    pub fn version(&self) -> u64 {
        self.header.version
    }

    /// The end of the log that is saved.
    pub fn durable(&self) -> Mark {
        self.header.durable()
    }

    /// The lowest position that can be read.
    pub fn horizon(&self) -> Lsn {
        self.header.horizon
    }

    /// What the tenant's owner chose.
    pub fn settings(&self) -> TenantSettings {
        self.header.settings
    }

    /// The ends of the last 32 saved appends, rising. The last is [`Index::durable`].
    pub fn recent_marks(&self) -> &[Mark] {
        &self.header.marks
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
        let (retention, durable) = (self.header.settings.retention, self.durable().lsn);
        let by_time = match retention {
            Retention::Positions { min_seconds: 0, .. } => Some(durable),
            _ => now.and_then(|now| self.header.timeline.older_than(retention.min_seconds(), now)),
        };
        by_time.unwrap_or_default().min(retention.highest_horizon(durable)).max(self.horizon())
    }

    /// The times of the positions below all that its layers list. Those below the horizon are left out.
    pub fn early_times(&self) -> &[TimeRun] {
        self.header().timeline.early_times()
    }

    /// Whether the early times are stamps from before entries had times. Such stamps date only some
    /// commits, so a position that is found by them may be too old.
    pub fn has_old_stamps(&self) -> bool {
        self.header().timeline.has_old_stamps()
    }

    /// Whether a branch or a restore has cut this history at `lsn`, which then may be no entry's position.
    pub fn is_branch_point(&self, lsn: Lsn) -> bool {
        self.header().timeline.is_branch_point(lsn)
    }
}
