//! The whole pages that cut long chains do not take a tenant past its limit on stored bytes.

use std::num::NonZeroU64;

use tidewell_layer::StratumKind;
use tidewell_types::{Change, ErrorCode, Lsn, PageNo, TenantLimits, TenantSettings};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::model::Changes;
use crate::server::{MINUTE, Server, Setup, simulate};

const LIMIT_BYTES: u64 = 1_000_000;
const ADD: (PageNo, Change<Vec<u8>>) = (PageNo(0), Change::Add { offset: 0, value: 1 });

/// Its page 0 does not compress.
async fn limited(server: &Server, bytes: u64) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    let limits = TenantLimits { stored_bytes: NonZeroU64::new(bytes), ..Default::default() };
    checked.tenant.configure(TenantSettings { limits, ..Default::default() }, None).await.unwrap();
    checked.fill([0]).await;
    checked
}

fn delta_bytes(checked: &Checked) -> u64 {
    let index = checked.tenant.index();
    index.map().iter().filter(|it| it.kind() == StratumKind::Delta).map(|it| it.bytes()).sum()
}

/// An append with a drop is written through, which leaves all its cuts to a merge.
async fn append_and_merge(server: &Server, checked: &mut Checked, mut entries: Vec<Changes>) {
    entries.push(vec![(PageNo(1), Change::Drop { last_page: PageNo(1) })]);
    checked.append(entries).await;
    server.host.pause_compaction(false);
    sleep(MINUTE).await;
}

#[test]
fn a_merge_cuts_only_at_the_ends_of_entries() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = limited(&server, 0).await;
        append_and_merge(&server, &mut checked, vec![vec![ADD; 2000]; 10]).await;
        assert_eq!(delta_bytes(&checked) / 10_000, 9, "one page, and ten cuts");
        checked.tenant.evict().await;
        checked.check_history().await;
    });
}

#[test]
fn a_merge_cuts_only_within_the_tenants_room() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = limited(&server, LIMIT_BYTES).await;
        append_and_merge(&server, &mut checked, vec![vec![ADD]; 30_000]).await;
        let bytes = delta_bytes(&checked);
        assert!((LIMIT_BYTES / 3..LIMIT_BYTES).contains(&bytes), "{bytes}");
        checked.check_at(Lsn(checked.tip().0 / 8)).await;
        checked.touch([0]).await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn the_cuts_in_memtables_count_against_the_room() {
    fill_with_cuts(false);
}

#[test]
fn cuts_get_none_of_the_room_that_is_kept_for_an_earlier_owners_log() {
    fill_with_cuts(true);
}

fn fill_with_cuts(is_moved: bool) {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = limited(&server, LIMIT_BYTES).await;
        if is_moved {
            checked.flush().await;
            server.wipe();
            checked.reattach(&server).await;
        }
        let refusal = loop {
            if let Err(error) = checked.try_append(vec![vec![ADD]; 500], WAIT).await {
                break error;
            }
            if is_moved {
                checked.flush().await;
            }
        };
        assert_eq!(refusal.code, ErrorCode::Full);
        let bytes = delta_bytes(&checked);
        // A new owner also takes the log that an earlier one may have acknowledged, without its cuts.
        let excess_bytes = if is_moved { 50_000 } else { 20_000 };
        assert!((LIMIT_BYTES..LIMIT_BYTES + excess_bytes).contains(&bytes), "{bytes}");
        checked.check_at(checked.tip()).await;
    });
}
