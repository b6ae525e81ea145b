//! Rewrites the borrowed stratum that a branch point has cut short, once its lender is gone.
//!
//! Such a stratum's layers *overhang* it: they hold the lender's later entries, which no branch can read.
//! A purge spares whole layers, so only the branch can let those entries leave the bucket. While the lender
//! is kept they are stored anyway, and the branch copies nothing.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use tidewell_index::{Index, lookup};
use tidewell_layer::{Namespace, Stratum, StratumKind};
use tidewell_types::{Error, IndexState, Lsn};
use tokio::time::sleep;

use super::job::{self, FirstTurn};
use super::plan::Plan;
use super::requester::Requester;
use super::{inline_run, pause_after};
use crate::gc::sweep::{WHILE_SHARED, stretched};
use crate::state::attachment::Attachment;

/// The borrowed strata that end at a cut, each with its lender. An incarnation never gains any.
pub fn strata(index: &Index) -> impl Iterator<Item = (&Stratum, &Arc<Namespace>)> {
    let ending_at = |lsn| {
        let mut strata = index.map().downward_from(lsn).take(2);
        strata.find(|it| it.kind() == StratumKind::Delta && it.end() == lsn)
    };
    let cut = possible_cuts(index).into_iter().filter_map(ending_at);
    cut.map(|it| (it, &it.tiles()[0].layer.object.namespace))
        .filter(|(_, lender)| *lender != index.namespace())
}

/// The index's branch points, and the positions that its list may lack: version 0.2.0 kept no list, and
/// the horizon shortens it. If such a position ends a whole layer, that layer is copied needlessly.
fn possible_cuts(index: &Index) -> BTreeSet<Lsn> {
    let mut cuts = BTreeSet::from_iter(index.branch_points().iter().copied());
    let Some(source) = &index.header().source else { return cuts };
    if index.predates_branch_points() || source.branch_point < index.horizon() {
        cuts.insert(source.branch_point);
    }
    // An ancestor's own branch point lies where its WAL follows its lender's, or at the end if it had none.
    let mut heir = &source.namespace;
    for stratum in index.map().iter().rev().filter(|it| it.kind() == StratumKind::Delta) {
        let writer = &stratum.tiles()[0].layer.object.namespace;
        if stratum.end() <= source.branch_point {
            if writer != heir && heir != index.namespace() {
                cuts.insert(stratum.end());
            }
            heir = writer;
        }
    }
    cuts
}

/// The rewrite of one of the strata that this lender has written, or that any has.
pub(super) fn plan(index: &Index, lender: Option<&Arc<Namespace>>) -> Option<Plan> {
    let mut meant = strata(index).filter(|it| lender.is_none_or(|lender| it.1 == lender));
    meant.find_map(|(stratum, _)| Plan::merge(&[stratum]))
}

/// A job that lasts while the tenant has such strata. It looks as often as their lenders are swept.
pub async fn rewrite_when_lender_is_gone(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        sleep(stretched(&attachment, WHILE_SHARED)).await;
        let lenders =
            Vec::from_iter(strata(&attachment.reader.view.load().index).map(|it| it.1.clone()));
        if lenders.is_empty() {
            return Ok(());
        }
        for lender in &lenders {
            if Box::pin(is_gone(&attachment, lender)).await
                && let Err(error) = Box::pin(rewrite(&attachment, lender)).await
            {
                sleep(pause_after(&attachment, &error)).await;
            }
        }
    }
}

/// A wrong answer costs only a needless copy, or a later one.
async fn is_gone(attachment: &Attachment, lender: &Namespace) -> bool {
    let found = lookup(&attachment.context.store, &lender.tenant, &[]).await;
    let Ok(Ok(head)) = found.map(|it| it.head) else { return false };
    head.is_none_or(|head| {
        (head.state != IndexState::Live || *head.namespace != *lender)
            && head.retired.iter().all(|kept| kept.created != lender.created)
    })
}

async fn rewrite(attachment: &Arc<Attachment>, lender: &Arc<Namespace>) -> Result<(), Error> {
    drop(attachment.context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
    let _alone = attachment.compacting.lock().await;
    inline_run::release_all(attachment).await;
    let Some(plan) = plan(&attachment.reader.view.load().index, Some(lender)) else {
        return Ok(());
    };
    job::run(attachment, &plan, Requester::Server, FirstTurn::default(), pending().boxed()).await
}
