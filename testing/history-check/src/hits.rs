//! Counts the reads that each server answers from its page cache.
//!
//! No answer shows where it came from, so without these counts a run could pass with no cache at all.

use std::time::Duration;

use futures::future::join_all;
use tidewell_local::Node;
use tokio::time::{sleep, timeout};

use crate::site::Site;
use crate::stage::Stage;

const POLL: Duration = Duration::from_millis(500);

/// Never returns.
pub(crate) async fn count_hits(stage: &Stage, site: &Site) {
    let watch = async |node: Node| {
        let mut counted = 0;
        loop {
            if let Some(hits) = hits_of(site, node).await {
                // A restart sets the server's own count back.
                let new = hits.checked_sub(counted).unwrap_or(hits);
                stage.verdict.lock().count(&format!("reached, cached pages of {node}"), new);
                counted = hits;
            }
            sleep(POLL).await;
        }
    };
    join_all(stage.servers.iter().map(|&id| watch(id.into()))).await;
}

async fn hits_of(site: &Site, node: Node) -> Option<usize> {
    let metrics = timeout(10 * POLL, site.cluster.get(node, "/metrics")).await.ok()?.ok()?;
    let hits = metrics.lines().find_map(|it| it.strip_prefix("tidewell_page_cache_hits_total "));
    hits?.parse().ok()
}
