//! Makes a tenant from the history that an index has up to some position, and copies no layer.
//!
//! A *branch* does that with its parent's index, and a *rewind* with one of the name's own. The
//! position usually lies inside a delta layer, so the last stratum is shortened and keeps its layers.

use std::sync::Arc;
use std::time::Duration;

use tidewell_layer::{ObjectName, Stratum};
use tidewell_store::Found;
use tidewell_types::{Digest, Error, IndexState, Lsn, Malformed, Mark, Receipt, TenantName};

use crate::attach::Attached;
use crate::change::ChangeError;
use crate::commit::CommitError;
use crate::errors::{IndexError, Required};
use crate::index::{
    Borrower, Header, Index, IndexBudget, LayerMap, Rejection, RestoredFrom, Retired, RetiredFor,
    Source, lay_out,
};
use crate::keys;
use crate::stored::Indexes;

/// Where a rewind takes a live tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rewind {
    /// To this position of its present history.
    To(Lsn),
    /// To the state that its last restore replaced.
    Undo,
}

impl Rewind {
    /// Fails unless the tenant of `header` can be taken there.
    pub fn check(self, header: &Header) -> Result<(), Error> {
        let tenant = header.tenant();
        match self {
            _ if header.state != IndexState::Live => {
                Err(Error::no_such_tenant(format!("there is no tenant {tenant}")))
            }
            Rewind::To(lsn) => header.check_covers(lsn),
            Rewind::Undo => header.last_replaced().map(drop),
        }
    }
}

impl Header {
    /// Fails unless `lsn` lies between the horizon and the durable position.
    pub fn check_covers(&self, lsn: Lsn) -> Result<(), Error> {
        let (tenant, horizon, end) = (self.tenant(), self.horizon, self.durable().lsn);
        if lsn < horizon {
            return Err(Error::below_horizon(format!(
                "{lsn} is below the horizon of {tenant}, {horizon}"
            )));
        }
        if lsn > end {
            return Err(Error::invalid(format!("the log of {tenant} ends at {end}, before {lsn}")));
        }
        Ok(())
    }

    /// For a position that was the log's end a moment ago, and that the horizon may have passed since.
    pub fn or_end_if_expired(&self, lsn: Lsn) -> Lsn {
        if lsn < self.horizon { self.durable().lsn } else { lsn }
    }

    /// What the last restore of this tenant retired. An earlier tenant of the name does not count.
    fn last_replaced(&self) -> Result<&Retired, Error> {
        let is_own = |it: &&Retired| {
            it.reason == RetiredFor::Restore && it.created == self.namespace.created
        };
        self.retired.iter().rfind(is_own).ok_or_else(|| {
            Error::conflict(format!("{} has no restore within its grace period", self.tenant()))
        })
    }
}

impl Attached {
    /// Reads the index `loan`, which must list this attachment as a borrower (rule B3).
    pub(crate) async fn load_loan(
        &mut self,
        parent: &TenantName,
        loan: Receipt,
        budget: Option<IndexBudget<'_>>,
    ) -> Result<Index, ChangeError> {
        let store = self.store.clone();
        let indexes = Indexes { store: &store, tenant: parent, ..self.indexes() };
        // The parent deletes a superseded index after two minutes, and nothing is wrong with that.
        let lapsed = || Error::unavailable(format!("{parent} has moved on; repeat the request"));
        let root = match store.retry_forever(|| indexes.read(loan.number)).await {
            Found::Whole(_, root) if root.header.receipt() == loan => root,
            _ => return Err(lapsed().into()),
        };
        let borrower =
            Borrower { lender: root.header.namespace.clone(), child: self.new_namespace() };
        if root.header.state != IndexState::Live || !root.header.borrowers.contains(&borrower) {
            return Err(lapsed().into());
        }
        self.reserve_instead(budget, root.memory_bytes())?;
        loop {
            match indexes.load(root.clone()).await {
                Err(IndexError::Unavailable(_)) => store.pause(u32::MAX).await,
                Err(IndexError::Corrupt(damage)) => return Err(self.explain(damage).await.into()),
                loaded => return Ok(loaded?),
            }
        }
    }

    /// The index of a branch at `lsn` of a [loan](Attached::load_loan).
    pub(crate) async fn branched(
        &self,
        lent: &Index,
        lsn: Lsn,
        names_used: &mut u64,
    ) -> Result<(Header, LayerMap), ChangeError> {
        lent.header().check_covers(lsn)?;
        let source = Source {
            namespace: lent.namespace().clone(),
            incarnation: lent.incarnation(),
            branch_point: lsn,
            history_from: lent.horizon(),
        };
        let header = Header {
            namespace: self.new_namespace(),
            source: Some(source),
            restored_from: None,
            usage: Default::default(),
            ..self.changed(IndexState::Live, lent.header())
        };
        self.cut(header, lent, lsn, names_used).await
    }

    /// The index of a reset. It has a new namespace, since only a new tenant may gain foreign layers.
    pub(crate) async fn reset(
        &self,
        lent: &Index,
        may_change_parent: bool,
        grace: Option<Duration>,
        names_used: &mut u64,
    ) -> Result<(Header, LayerMap), ChangeError> {
        let parent = self.header().source.as_ref().map(|source| &source.namespace);
        // The branch's tokens would otherwise come to read a stranger that has taken its parent's name.
        if parent != Some(lent.namespace()) && !may_change_parent {
            return Err(Error::conflict(format!(
                "{} has been replaced or reset since {} was branched from it; name the parent to \
                 reset to whichever tenant has that name",
                lent.namespace().tenant,
                self.header().tenant()
            ))
            .into());
        }
        let (mut header, map) = self.branched(lent, lent.durable().lsn, names_used).await?;
        header.settings = self.header().settings;
        self.retire_in(&mut header, RetiredFor::Deletion, grace)?;
        Ok((header, map))
    }

    /// The index of a rewind. It retires the present one, so that another rewind can undo it.
    pub(crate) async fn rewound(
        &mut self,
        rewind: Rewind,
        grace: Option<Duration>,
        budget: Option<IndexBudget<'_>>,
        names_used: &mut u64,
    ) -> Result<(Header, LayerMap), ChangeError> {
        let (source, lsn) = match rewind {
            Rewind::To(lsn) => (self.load_root(&self.root).await?, lsn),
            Rewind::Undo => {
                let Retired { number, durable, .. } = *self.header().last_replaced()?;
                (self.load_retired(number, budget).await?, durable)
            }
        };
        let mut header = self.changed(IndexState::Live, source.header());
        if self.header().version == source.header().version.saturating_add(1) {
            // No change has followed the restore, which may have lengthened the retention.
            header.settings = source.settings();
        }
        header.retired.retain(|retired| retired.number != source.number());
        self.retire_in(&mut header, RetiredFor::Restore, grace)?;
        header.restored_from = Some(RestoredFrom { lsn, ..source.header().as_restore_source() });
        if let Some(parent) = &mut header.source {
            parent.branch_point = parent.branch_point.min(lsn);
        }
        self.cut(header, &source, lsn, names_used).await
    }

    /// Loads one of the name's retired indexes, which takes the present index's place in `budget`.
    pub(crate) async fn load_retired(
        &mut self,
        number: u64,
        budget: Option<IndexBudget<'_>>,
    ) -> Result<Index, ChangeError> {
        let found = self.store.retry_forever(|| self.indexes().read(number)).await;
        let (_, root) = found.required(|| keys::index(self.header().tenant(), number))?;
        self.reserve_instead(budget, root.memory_bytes())?;
        Ok(self.load_root(&root).await?)
    }

    /// A mark for `lsn` from which no writer of any other history can continue.
    pub(crate) fn fresh_mark(&self, lsn: Lsn) -> Mark {
        let digest =
            if lsn == Lsn(0) { Digest::default() } else { Digest(self.store.nonce() as u64) };
        Mark { lsn, digest }
    }

    /// Ends `header` at `lsn`, and writes the chunks for the strata of `source` up to there.
    async fn cut(
        &self,
        mut header: Header,
        source: &Index,
        lsn: Lsn,
        names_used: &mut u64,
    ) -> Result<(Header, LayerMap), ChangeError> {
        header.marks = vec![self.fresh_mark(lsn)];
        header.timeline.cut_at(lsn);
        if lsn < source.durable().lsn {
            header.timeline.add_branch_point(lsn);
        }
        let namespace: &Arc<_> = &header.namespace;
        let next_name = || ObjectName {
            namespace: namespace.clone(),
            generation: header.generation,
            counter: std::mem::replace(names_used, *names_used + 1),
        };
        let strata = strata_up_to(source.map(), lsn).map_err(Rejection::from);
        let laid_out = strata.and_then(|strata| lay_out(strata, next_name));
        let (map, chunks) = laid_out.map_err(CommitError::Rejected)?;
        self.indexes().write_chunks(chunks).await;
        Ok((header, map))
    }
}

/// A shortened stratum keeps the range of its times, which may then be wider than those of its entries.
fn strata_up_to(map: &LayerMap, lsn: Lsn) -> Result<Vec<Stratum>, Malformed> {
    let shorten = |stratum: &Stratum| match stratum.end() <= lsn {
        true => Ok(stratum.clone()),
        false => Stratum::new(stratum.start(), lsn, stratum.tiles().to_vec()).map(|shortened| {
            shortened.with_times(stratum.times()).with_dropped_pages(stratum.dropped_pages())
        }),
    };
    map.iter().take_while(|it| it.start() < lsn || it.end() <= lsn).map(shorten).collect()
}

impl Index {
    /// The end of the log that this incarnation began with.
    pub fn inherited_lsn(&self) -> Lsn {
        let Header { restored_from, source, .. } = self.header();
        let branch_point = source.as_ref().map(|source| source.branch_point);
        restored_from.map(|from| from.lsn).or(branch_point).unwrap_or_default()
    }

    /// Where branches and restores have cut its log below the end, in rising order.
    pub fn branch_points(&self) -> &[Lsn] {
        &self.header().timeline.branch_points
    }

    /// Whether its tenant was made by a version that did not list its [branch points](Index::branch_points).
    pub fn predates_branch_points(&self) -> bool {
        self.header().succession.named_unix_ms == 0
    }

    /// Whether it is a branch that has saved no log of its own.
    pub fn is_unwritten_branch(&self) -> bool {
        self.header().source.as_ref().is_some_and(|it| it.branch_point == self.durable().lsn)
    }
}
