//! Restarts every server on indexes that have been rolled back, and then puts the newest back.
//!
//! Only a calm cluster is sure to have recorded its floors, so this is not among the other faults.
//! The floor markers and the servers' notes are gone meanwhile, so that the records alone must show it.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_local::Node;
use tidewell_types::{Error, ErrorCode};
use tokio::time::{sleep, timeout};

use crate::site::Site;
use crate::stage::{PATIENCE, Stage};

const POLL: Duration = Duration::from_millis(50);

type Objects = Vec<(String, Bytes)>;

pub(crate) async fn copy_indexes(stage: &Stage, site: &Site) -> Result<Objects, Error> {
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
    earlier: &Objects,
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
    let (newest, markers) = restart_on(stage, site, earlier).await?;
    let client = &stage.client(0, PATIENCE);
    let refusals = stage.subjects().into_iter().map(async |subject| {
        match client.tenant(&subject.name).state().await {
            Err(why) if why.code == ErrorCode::Corrupt => Ok(()),
            other => Err(Error::conflict(format!("{} answered {other:?}", subject.title()))),
        }
    });
    let refused = try_join_all(refusals).await;
    if restart_on(stage, site, &[newest, markers].concat()).await?.0 != *earlier {
        return Err(Error::conflict("an old index was attached"));
    }
    refused.map(drop)
}

/// Returns the indexes that were replaced, and the floor markers that were taken out.
async fn restart_on(
    stage: &Stage,
    site: &Site,
    objects: &Objects,
) -> Result<(Objects, Objects), Error> {
    for node in servers(stage) {
        site.cluster.kill(node).await;
        _ = fs::remove_file(site.cluster.dir_of(node).join("note"));
    }
    let (replaced, mut markers) = (copy_indexes(stage, site).await?, Vec::new());
    for marker in site.store.list("floors/").await.map_err(Error::unavailable)? {
        let body = site.store.get(&marker.key).await.map_err(Error::unavailable)?;
        site.store.delete(&marker.key).await.map_err(Error::unavailable)?;
        markers.extend(body.map(|body| (marker.key, body)));
    }
    for (key, body) in objects {
        site.store.put(key, body.clone()).await.map_err(Error::unavailable)?;
    }
    let starts = servers(stage).map(async |node| {
        site.cluster.start(node).await?;
        site.cluster.wait_ready(node).await
    });
    try_join_all(starts).await.map_err(Error::unavailable)?;
    Ok((replaced, markers))
}

fn servers(stage: &Stage) -> impl Iterator<Item = Node> {
    stage.servers.iter().map(|&id| Node::from(id))
}
