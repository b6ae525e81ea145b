//! Restarts every server on indexes that have been rolled back, and then puts the newest back.
//!
//! Only a calm cluster is sure to have saved its receipts, so this is not among the other faults.
//! The servers' own receipts are gone meanwhile, so that the records alone must show it.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_local::Node;
use tidewell_types::{Error, ErrorCode};
use tokio::time::{sleep, timeout};

use crate::bucket::list;
use crate::site::Site;
use crate::stage::{PATIENCE, Stage};

const POLL: Duration = Duration::from_millis(50);

type Objects = Vec<(String, Bytes)>;

/// The key and the bytes of each living tenant's head.
pub(crate) async fn copy_heads(stage: &Stage, site: &Site) -> Result<Objects, Error> {
    let copies = stage.subjects().into_iter().map(async |subject| {
        let indexes = list(&site.store, &format!("index/{}/", subject.name)).await?;
        let missing = || Error::corrupt(format!("{} has no index", subject.name));
        let key = indexes.into_iter().next().ok_or_else(missing)?;
        let body = site.store.get(&key).await.map_err(Error::unavailable)?;
        Ok((key, body.ok_or_else(missing)?))
    });
    try_join_all(copies).await
}

/// Every tenant must have been attached since `earlier` was copied.
pub(crate) async fn demand_refusal(
    stage: &Stage,
    site: &Site,
    earlier: &Objects,
) -> Result<(), Error> {
    let reported = async {
        for node in servers(stage) {
            let is_done = |metrics: String| metrics.contains("tidewell_unreported_receipts 0");
            while !site.cluster.get(node, "/metrics").await.is_ok_and(is_done) {
                sleep(POLL).await;
            }
        }
    };
    timeout(PATIENCE, reported)
        .await
        .map_err(|_| Error::unavailable("receipts stay unreported"))?;
    stage.injected("operator: indexes rolled back", "the store");
    kill_servers(stage, site).await;
    let newer = remove_indexes_above(site, earlier).await?;
    start_servers_on(stage, site, earlier).await?;
    let client = &stage.client(0, PATIENCE);
    let refusals = stage.subjects().into_iter().map(async |subject| {
        match client.tenant(&subject.name).state().await {
            Err(why) if why.code == ErrorCode::Corrupt => Ok(()),
            other => Err(Error::conflict(format!("{} answered {other:?}", subject.title()))),
        }
    });
    let refused = try_join_all(refusals).await;
    kill_servers(stage, site).await;
    let written = remove_indexes_above(site, earlier).await?;
    start_servers_on(stage, site, &newer).await?;
    if !written.is_empty() {
        return Err(Error::conflict("an old index was attached"));
    }
    refused.map(drop)
}

async fn kill_servers(stage: &Stage, site: &Site) {
    for node in servers(stage) {
        site.cluster.kill(node).await;
        _ = fs::remove_file(site.cluster.dir_of(node).join("note"));
    }
}

/// Takes the indexes that are newer than these heads out of the bucket, and returns them.
async fn remove_indexes_above(site: &Site, heads: &Objects) -> Result<Objects, Error> {
    let mut removed = Vec::new();
    for (head, _) in heads {
        let prefix = head.trim_end_matches(|it| it != '/');
        // A newer index has a lower key.
        for key in list(&site.store, prefix).await?.into_iter().take_while(|key| key < head) {
            let body = site.store.get(&key).await.map_err(Error::unavailable)?;
            site.store.delete(&key).await.map_err(Error::unavailable)?;
            removed.extend(body.map(|body| (key, body)));
        }
    }
    Ok(removed)
}

async fn start_servers_on(stage: &Stage, site: &Site, objects: &Objects) -> Result<(), Error> {
    for (key, body) in objects {
        site.store.put(key, body.clone()).await.map_err(Error::unavailable)?;
    }
    let starts = servers(stage).map(async |node| {
        site.cluster.start(node).await?;
        site.cluster.wait_ready(node).await
    });
    try_join_all(starts).await.map(drop).map_err(Error::unavailable)
}

fn servers(stage: &Stage) -> impl Iterator<Item = Node> {
    stage.servers.iter().map(|&id| Node::from(id))
}
