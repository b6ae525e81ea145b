//! Restarts every server on indexes that have been rolled back, and then puts the newest back.
//!
//! Only a calm cluster is sure to have recorded its floors, so this is not among the other faults.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_local::Node;
use tidewell_types::{Error, ErrorCode};
use tokio::time::{sleep, timeout};

use crate::site::Site;
use crate::stage::{PATIENCE, Stage};

const POLL: Duration = Duration::from_millis(50);

type Indexes = Vec<(String, Bytes)>;

pub(crate) async fn copy_indexes(stage: &Stage, site: &Site) -> Result<Indexes, Error> {
    let copies = stage.subjects().into_iter().map(async |subject| {
        let key = format!("indexes/{}", subject.name);
        let body = site.store.get(&key).await.map_err(Error::unavailable)?;
        Ok((key, body.unwrap_or_default()))
    });
    try_join_all(copies).await
}

/// Every tenant must have been attached since `earlier` was copied.
pub(crate) async fn demand_refusal(
    stage: &Stage,
    site: &Site,
    earlier: &Indexes,
) -> Result<(), Error> {
    let reported = async {
        for node in servers(stage) {
            let is_done = |metrics: String| metrics.contains("tidewell_store_unreported_floors 0");
            while !site.cluster.get(node, "/metrics").await.is_ok_and(is_done) {
                sleep(POLL).await;
            }
        }
    };
    timeout(PATIENCE, reported).await.map_err(|_| Error::unavailable("floors stay unreported"))?;
    stage.injected("operator: indexes rolled back", "the store");
    let newest = restart_on(stage, site, earlier).await?;
    let client = &stage.client(0, PATIENCE);
    let refusals = stage.subjects().into_iter().map(async |subject| {
        match client.tenant(&subject.name).state().await {
            Err(why) if why.code == ErrorCode::Corrupt => Ok(()),
            other => Err(Error::conflict(format!("{} answered {other:?}", subject.title()))),
        }
    });
    let refused = try_join_all(refusals).await;
    if restart_on(stage, site, &newest).await? != *earlier {
        return Err(Error::conflict("an old index was attached"));
    }
    refused.map(drop)
}

/// Returns the indexes that were replaced.
async fn restart_on(stage: &Stage, site: &Site, indexes: &Indexes) -> Result<Indexes, Error> {
    for node in servers(stage) {
        site.cluster.kill(node).await;
    }
    let replaced = copy_indexes(stage, site).await?;
    for (key, body) in indexes {
        site.store.put(key, body.clone()).await.map_err(Error::unavailable)?;
    }
    let starts = servers(stage).map(async |node| {
        site.cluster.start(node).await?;
        site.cluster.wait_ready(node).await
    });
    try_join_all(starts).await.map_err(Error::unavailable)?;
    Ok(replaced)
}

fn servers(stage: &Stage) -> impl Iterator<Item = Node> {
    stage.servers.iter().map(|&id| Node::from(id))
}
