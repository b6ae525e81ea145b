//! The faults of a run.
//!
//! Each server has a lane that rests, does one fault to it and undoes that again. So have the
//! controllers, etcd, the store and the clocks, and faults of different lanes overlap at random.

mod backups;
mod clocks;
mod deck;
mod disk;
mod etcd;
mod process;
mod timing;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_local::{Etcd, Node};

use crate::site::Site;
use crate::stage::Stage;
use backups::Backups;
use deck::Deck;
pub(crate) use deck::{End, with_lulls};
use process::{Lane, OF_A_LONE_CONTROLLER, OF_SERVERS, OF_SEVERAL_CONTROLLERS, OF_THE_STORE};
use timing::{CONTROLLER_REST_MS, LONG_REST_MS};

/// Does faults until `end`, and returns once each is undone and every process runs.
pub(crate) async fn inject(
    stage: &Stage,
    site: &Site,
    etcd: Option<&mut Etcd>,
    rng: &mut Rng,
    end: &End,
) {
    let of_controllers = if etcd.is_some() { OF_SEVERAL_CONTROLLERS } else { OF_A_LONE_CONTROLLER };
    let servers = stage.servers.iter().map(|&id| Node::from(id));
    let mut decks: Vec<_> =
        servers.zip(Deck::shared(OF_SERVERS, stage.servers.len(), rng)).collect();
    decks.push((Node::Controller, Deck::new(of_controllers, CONTROLLER_REST_MS, rng)));
    decks.push((Node::Emulator, Deck::new(OF_THE_STORE, LONG_REST_MS, rng)));
    let lane = |(node, deck)| {
        let (rng, backups) = (rng.fork(), Backups::default());
        Lane { stage, site, node, rng, backups, is_early: true }.run(deck, end)
    };
    let lanes: Vec<_> = decks.into_iter().map(lane).collect();
    let of_etcd = etcd.map(|etcd| etcd::inject(stage, etcd, rng.fork(), end));
    let of_clocks = clocks::inject(stage, site, rng.fork(), end);
    tokio::join!(join_all(lanes), join_all(of_etcd), of_clocks);
}
