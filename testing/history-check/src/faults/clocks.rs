//! Wrong wall clocks: a server's, the store's, or all at once, as from a bad source of time.
//!
//! Each process is told by a file how far its clock is off. Only what retention and `lsn-at` go by is
//! affected, so requests are still signed and tokens still judged by the true time.

use std::fs;
use std::time::Duration;

use fastrand::Rng;
use tidewell_local::Node;

use super::deck::{Deck, End};
use super::timing::LONGEST_FAULT_MS;
use crate::site::{Site, skew_file};
use crate::stage::{Stage, dawdle};

const DAY_SECONDS: i64 = 24 * 60 * 60;
/// Tenants that are created before the first wrong clock are judged most strictly.
const HEAD_START: Duration = Duration::from_secs(5);
const REST_MS: u64 = 12_000;

#[derive(Clone, Copy, Debug)]
enum Whose {
    AServers,
    TheStores,
    All,
}

#[derive(Clone, Copy, Debug)]
enum Way {
    Ahead,
    Behind,
}

const FAULTS: &[(Whose, Way)] = &[
    (Whose::AServers, Way::Ahead),
    (Whose::AServers, Way::Behind),
    (Whose::TheStores, Way::Ahead),
    (Whose::TheStores, Way::Behind),
    (Whose::All, Way::Ahead),
    (Whose::All, Way::Behind),
];

pub(super) async fn inject(stage: &Stage, site: &Site, mut rng: Rng, end: &End) {
    let mut deck = Deck::new(FAULTS, REST_MS, &mut rng);
    tokio::time::sleep(HEAD_START).await;
    while let Some((whose, way)) = deck.deal(end).await {
        let nodes = match whose {
            Whose::AServers => vec![Node::from(stage.any_server(&mut rng))],
            Whose::TheStores => vec![Node::Emulator],
            Whose::All => site.cluster.nodes().filter(|node| !node.is_controller()).collect(),
        };
        // More than the default retention, so that a step which is believed erases all history.
        let size = rng.i64(31 * DAY_SECONDS..3000 * DAY_SECONDS);
        let skew = if let Way::Ahead = way { size } else { -size };
        stage.injected(format!("clocks: {whose:?} {way:?}"), format!("{skew} s"));
        if nodes != [Node::Emulator] {
            stage.record.lock().setting.wrong_clocks.push(stage.start.elapsed()..Duration::MAX);
        }
        set(stage, site, &nodes, skew);
        dawdle(&mut rng, LONGEST_FAULT_MS).await;
        set(stage, site, &nodes, 0);
        if let Some(during) = stage.record.lock().setting.wrong_clocks.last_mut() {
            during.end = during.end.min(stage.start.elapsed());
        }
    }
}

fn set(stage: &Stage, site: &Site, nodes: &[Node], skew: i64) {
    for &node in nodes {
        let file = skew_file(&site.dir, node);
        let draft = file.with_extension("new");
        if let Err(why) = fs::write(&draft, skew.to_string()).and_then(|()| fs::rename(draft, file))
        {
            stage.broke(format!("the clock of {node} could not be set: {why}"));
        }
    }
}
