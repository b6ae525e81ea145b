//! A hot set that is scattered over a tenant which is far larger than the disk.

use tidewell_types::{Change, PAGE_BYTES, PageNo};
use tokio::time::sleep;

use crate::checked::Checked;
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

const PAGES: u64 = 6144;
/// The hot pages take 4 MB. The disk could hold their extents only if they were adjacent.
const SPACING: usize = 12;

fn hot() -> impl Iterator<Item = u64> + Clone {
    (0..PAGES).step_by(SPACING)
}

/// A tenant of 50 MB, on a new server with a disk of 16 MB and a cache of 1 MB.
async fn on_a_small_server(has_deltas: bool) -> (Server, Checked) {
    on_a_disk_of(16 << 20, has_deltas).await
}

async fn on_a_disk_of(disk_bytes: u64, has_deltas: bool) -> (Server, Checked) {
    let first = Server::new(Setup::manual().without_inline_layers().without_disk());
    let mut checked = Checked::create(&first, "t").await;
    for start in (0..PAGES).step_by(256) {
        checked.fill(start..start + 256).await;
    }
    checked.compact().await;
    if has_deltas {
        // Their tails are too large to be loaded.
        let entries = Vec::from_iter((0..PAGES).map(|page| {
            let mut data = vec![0; 1000];
            checked.random.fill(&mut data);
            vec![(PageNo(page), Change::Patch { offset: 0, data })]
        }));
        checked.append(entries).await;
        checked.flush().await;
    }
    let setup = Setup { disk_bytes, ..first.setup.clone() };
    let server = first.neighbour_with(setup.with(|config| config.cache_memory_bytes = 1 << 20));
    let checked = checked.successor(&server).await;
    (server, checked)
}

/// Reads each hot page once, in any order, and returns how many of them needed the store.
async fn read_hot(server: &Server, checked: &mut Checked) -> usize {
    let (mut pages, mut remote) = (Vec::from_iter(hot()), 0);
    checked.random.shuffle(&mut pages);
    for page in pages {
        server.bucket.take_log();
        checked.try_check(PageNo(page), checked.tip()).await.unwrap();
        remote += usize::from(server.bucket.take_log().iter().any(is_layer_read));
        sleep(SECOND / 10).await;
    }
    remote
}

#[test]
fn a_scattered_hot_set_ends_up_on_the_disk() {
    simulate(async {
        let (server, mut checked) = on_a_small_server(false).await;
        let mut remote = Vec::new();
        for _ in 0..5 {
            remote.push(read_hot(&server, &mut checked).await);
        }
        println!("{remote:?}");
        assert!(remote[4] <= hot().count() / 50, "{remote:?}");
    });
}

#[test]
fn a_page_that_took_several_layers_is_spilled_at_its_first_read_although_the_disk_is_full() {
    simulate(async {
        let (server, mut checked) = on_a_small_server(true).await;
        let mut neighbour = Checked::create(&server, "neighbour").await;
        for start in (0..1792).step_by(64) {
            neighbour.fill(start..start + 64).await;
            neighbour.flush().await;
        }
        settle().await;
        assert!(server.host.usage().disk_bytes > 12 << 20);
        let remote = [read_hot(&server, &mut checked).await, read_hot(&server, &mut checked).await];
        println!("{remote:?}");
        assert!(remote[1] <= remote[0] / 4, "{remote:?}");
    });
}

#[test]
fn a_scattered_hot_set_stays_on_the_disk_while_its_tails_are_shed() {
    simulate(async {
        let (server, mut checked) = on_a_small_server(false).await;
        for _ in 0..3 {
            read_hot(&server, &mut checked).await;
        }
        let mut remote = Vec::new();
        for _ in 0..5 {
            let entries = Vec::from_iter(hot().map(|page| {
                let (offset, mut data) = (checked.random.u16(..4000), vec![0; 1500]);
                checked.random.fill(&mut data);
                vec![(PageNo(page), Change::Shift { offset, data })]
            }));
            checked.append(entries).await;
            checked.flush().await;
            settle().await;
            remote.push(read_hot(&server, &mut checked).await);
        }
        println!("{remote:?}");
        assert!(server.metric("shed_tails_total") > hot().count() as u64);
        assert!(remote.iter().sum::<usize>() <= 5 * hot().count() / 10, "{remote:?}");
    });
}

/// Changes every hot page in each of so many commits, whose tails are shed while nobody reads them.
async fn shed_often(server: &Server, checked: &mut Checked, commits: u16) {
    for offset in 0..commits {
        let entries = Vec::from_iter(hot().map(|page| {
            let mut data = vec![0; 3000];
            checked.random.fill(&mut data);
            vec![(PageNo(page), Change::Shift { offset, data })]
        }));
        checked.append(entries).await;
        checked.flush().await;
        settle().await;
    }
    assert!(server.metric("shed_tails_total") > u64::from(commits) / 2 * hot().count() as u64);
}

#[test]
fn a_spilled_page_takes_a_few_reads_of_the_disk_however_often_its_tail_was_shed() {
    simulate(async {
        let ((server, mut checked), mut spilled) =
            (on_a_disk_of(512 << 20, false).await, Vec::new());
        for page in hot().map(PageNo) {
            let pages = &mut [(page, &mut [0; PAGE_BYTES], false)];
            checked.tenant.read(checked.tip(), pages, SECOND).await.unwrap();
            spilled.extend(pages[0].2.then_some(page));
            sleep(SECOND / 10).await;
        }
        assert!(spilled.len() >= 10, "only {} pages came from the store", spilled.len());
        shed_often(&server, &mut checked, 18).await;
        let mut reads = Vec::new();
        for page in spilled {
            let before = server.metric("disk_reads_total");
            checked.try_check(page, checked.tip()).await.unwrap();
            reads.push(server.metric("disk_reads_total") - before);
        }
        // A whole chain would take about 19 reads. So do the layers, for a page whose entry has been evicted.
        assert!(reads.iter().filter(|&&reads| reads <= 8).count() >= reads.len() / 4, "{reads:?}");
    });
}

#[test]
fn a_merge_of_scattered_records_leaves_small_block_indexes() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().through_memtables());
        let mut checked = Checked::create(&server, "t").await;
        for flush in 0..6 {
            let add = |page| (PageNo(page * 6 + flush), Change::Add { offset: 0, value: page });
            checked.append(vec![Vec::from_iter((0..8000).map(add))]).await;
            checked.flush().await;
        }
        checked.compact().await;
        let deltas = checked.tenant.index().map().iter().next().unwrap().clone();
        let tails = Vec::from_iter(deltas.tiles().iter().map(|tile| tile.layer.tail_bytes));
        assert_eq!((deltas.end(), tails.len()), (checked.tip(), 3), "{tails:?}");
    });
}
