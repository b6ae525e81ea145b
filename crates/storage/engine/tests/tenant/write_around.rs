//! Layers that are kept off a disk which readers need, and the bases that are spilled in their place.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_types::PageNo;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};
use crate::timed_disk::TimedDisk;

const PAGES: u64 = 60;
/// Several times what the memory holds.
const NEIGHBOUR_PAGES: u64 = 3000;

struct Rig {
    server: Server,
    /// It has images on the disk, and has been read.
    written: Checked,
    neighbour: Arc<Checked>,
}

impl Rig {
    async fn new() -> Rig {
        let setup = Setup {
            disk_bytes: 64 << 20,
            wrap_files: |files| TimedDisk::wrap(files, Duration::from_millis(2)),
            ..Setup::manual().without_inline_layers()
        };
        let server = Server::new(setup.with(|config| config.cache_memory_bytes = 6 << 20));
        let mut tenants = Vec::new();
        for (name, pages) in [("neighbour", NEIGHBOUR_PAGES), ("written", PAGES)] {
            let mut checked = Checked::create(&server, name).await;
            checked.fill(0..pages).await;
            checked.flush().await;
            checked.compact().await;
            checked.check_at(checked.tip()).await;
            tenants.push(checked);
        }
        let (written, neighbour) = (tenants.pop().unwrap(), Arc::new(tenants.pop().unwrap()));
        settle().await;
        Rig { server, written, neighbour }
    }

    /// Eight readers that mostly miss, and make so many reads each.
    fn read_neighbour(&self, reads: usize) -> impl Future<Output = ()> + use<> {
        let readers = join_all((0..8).map(|seed| {
            let (neighbour, mut random) = (self.neighbour.clone(), Rng::with_seed(seed));
            async move {
                for _ in 0..reads {
                    let page = PageNo(random.u64(..NEIGHBOUR_PAGES));
                    neighbour.try_check(page, neighbour.tip()).await.unwrap();
                    sleep(Duration::from_millis(1)).await;
                }
            }
        }));
        async { drop(readers.await) }
    }

    /// Does `work` on a disk that is in demand.
    async fn beside_readers(&mut self, work: impl AsyncFnOnce(&mut Checked)) {
        let (readers, Rig { server, written, .. }) = (self.read_neighbour(10_000), self);
        let work = async {
            sleep(SECOND).await;
            assert!(server.cache.is_disk_in_demand());
            work(written).await;
        };
        tokio::select! { () = readers => panic!("the work hung"), () = work => {} }
    }

    /// Has the neighbour take the memory, until so many pages have been spilled.
    async fn crowd_out(&self, pages: u64) {
        let before = self.server.metric("spilled_bytes_total");
        let page_bytes = self.written.tenant.layers()[0].layer.bytes / PAGES;
        for _ in 0..10 {
            self.read_neighbour(500).await;
            if self.server.metric("spilled_bytes_total") - before >= pages * page_bytes / 10 * 9 {
                return settle().await;
            }
        }
        panic!("too little was spilled");
    }

    async fn check_tip_in_an_outage(&self) {
        let _downloads = self.server.bucket.hold(is_layer_read);
        self.written.check_at(self.written.tip()).await;
    }

    fn is_newest_layer_local(&self) -> bool {
        self.written.tenant.layers().last().unwrap().local_bytes > 0
    }

    /// The files of the tenant that hold no layer.
    fn segments(&self) -> Vec<std::path::PathBuf> {
        let id =
            |layer: &tidewell_layer::Layer| format!("{:032x}", u128::from_be_bytes(layer.id.0));
        let layers = Vec::from_iter(self.written.tenant.layers().iter().map(|it| id(&it.layer)));
        let is_segment =
            |name: &str| name.starts_with("written.") && !layers.iter().any(|id| name.contains(id));
        let files = self.server.local_files().into_iter();
        files.filter(|it| is_segment(it.file_name().unwrap().to_str().unwrap())).collect()
    }

    /// Every page has a base and a record in a delta that is not on the disk, and the bases are spilled.
    async fn with_spilled_bases() -> Rig {
        let mut rig = Rig::new().await;
        rig.beside_readers(rewrite).await;
        assert!(!rig.is_newest_layer_local());
        rig.crowd_out(PAGES).await;
        assert!(!rig.segments().is_empty());
        rig
    }
}

async fn rewrite(checked: &mut Checked) {
    checked.fill(0..PAGES).await;
    checked.touch(0..PAGES).await;
    checked.flush().await;
}

#[test]
fn a_flush_is_kept_off_the_disk_only_while_that_is_in_demand_and_its_history_is_not_read() {
    simulate(async {
        let mut rig = Rig::new().await;
        let past = rig.written.tip();
        rig.beside_readers(rewrite).await;
        assert!(!rig.is_newest_layer_local());
        settle().await;
        rig.written.check_at(past).await;
        rig.beside_readers(rewrite).await;
        assert!(rig.is_newest_layer_local());
        rig.beside_readers(rewrite).await;
        assert!(!rig.is_newest_layer_local());
        sleep(120 * SECOND).await;
        rewrite(&mut rig.written).await;
        assert!(rig.is_newest_layer_local());
        rig.written.check_history().await;
    });
}

#[test]
fn pages_whose_deltas_are_not_on_the_disk_are_read_in_an_outage_after_their_eviction() {
    simulate(async {
        let rig = Rig::with_spilled_bases().await;
        rig.check_tip_in_an_outage().await;
        // They are evicted again, and have their places still.
        let spilled_bytes = rig.server.metric("spilled_bytes_total");
        rig.read_neighbour(4000).await;
        let disk_reads = rig.server.metric("disk_reads_total");
        rig.check_tip_in_an_outage().await;
        assert!(rig.server.metric("disk_reads_total") - disk_reads > PAGES / 2);
        assert!(rig.server.metric("spilled_bytes_total") - spilled_bytes <= spilled_bytes / 9);
    });
}

#[test]
fn pages_whose_images_are_not_on_the_disk_are_read_in_an_outage_after_their_eviction() {
    simulate(async {
        let mut rig = Rig::new().await;
        rig.beside_readers(async |checked| {
            checked.touch(0..PAGES / 2).await;
            for _ in 0..4 {
                checked.check_at(checked.tip()).await;
            }
            checked.flush().await;
            checked.compact().await;
        })
        .await;
        assert!(!rig.is_newest_layer_local());
        rig.crowd_out(PAGES).await;
        rig.check_tip_in_an_outage().await;
    });
}

#[test]
fn images_are_made_from_spilled_bases_which_then_leave_the_disk() {
    simulate(async {
        let mut rig = Rig::with_spilled_bases().await;
        let from_memory = rig.server.metric("images_from_tails_total");
        let downloads = rig.server.bucket.hold(is_layer_read);
        rig.server.host.pause_compaction(false);
        // Each delta but the last lies on a disk that is calm again.
        while rig.server.metric("images_from_tails_total") == from_memory {
            rig.written.touch(0..PAGES).await;
            rig.written.flush().await;
            settle().await;
        }
        drop(downloads);
        assert!(rig.is_newest_layer_local() && rig.segments().is_empty());
        rig.written.tenant.evict().await;
        rig.written.check_history().await;
    });
}

#[test]
fn a_segment_that_is_damaged_stale_or_gone_costs_only_a_download() {
    let harms: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1),
        // Each record is where its neighbour was, if they are of one length.
        |bytes| {
            let length = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            bytes[..length].rotate_left(length / PAGES as usize);
        },
        Vec::clear,
    ];
    for harm in harms {
        simulate(async {
            let rig = Rig::with_spilled_bases().await;
            for path in rig.segments() {
                let mut bytes = std::fs::read(&path).unwrap();
                harm(&mut bytes);
                std::fs::write(path, bytes).unwrap();
            }
            rig.written.check_at(rig.written.tip()).await;
            assert!(rig.server.metric("damaged_files_total") > 0);
        });
    }
}

#[test]
fn segments_leave_the_disk_with_an_eviction_a_restart_or_their_tenant() {
    for end in ["eviction", "restart", "purge"] {
        simulate(async {
            let mut rig = Rig::with_spilled_bases().await;
            let segments = rig.segments();
            match end {
                "eviction" => rig.written.tenant.evict().await,
                "restart" => {
                    rig.server.restart().await;
                    rig.written.reattach(&rig.server).await;
                }
                _ => _ = rig.server.purge(&rig.written.tenant.namespace().tenant).await,
            }
            settle().await;
            assert!(!segments.iter().any(|path| path.exists()), "{end}");
            if end != "purge" {
                rig.written.check_history().await;
            }
        });
    }
}
