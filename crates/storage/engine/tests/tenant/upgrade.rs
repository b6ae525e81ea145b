//! A tenant that was saved in version 1 of the layer format is read, written to and compacted.
//!
//! `version-1/` is the bucket that [`write_old_history`] left when it was run at commit d3eb61b, the
//! last to write that version. A `+` in a file's name stands for a `/` in its key.

use tidewell_index::testing::Faults;
use tidewell_index::upgrade;
use tidewell_types::{Change, Entry, ErrorCode, Generation, Lsn, PAGE_BYTES, PageNo};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::server::{HOUR, Server, Setup, settle, simulate, simulate_for};

const PAGES: u64 = 12;

/// An image stratum, and above it deltas with bases and small records. The last pages never change again.
async fn write_old_history(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    for round in 0..4 {
        let entry = |page| {
            let lsn = 1 + round * PAGES + page;
            let change = match round == 0 || page == round {
                true => Change::Image { data: [lsn as u8, 0, 0, 9].repeat(PAGE_BYTES / 4) },
                false => Change::Shift { offset: page as u16, data: vec![lsn as u8; 3] },
            };
            Entry { lsn: Lsn(lsn), changes: vec![(PageNo(page), change)] }
        };
        let pages = if round == 0 { 0..PAGES } else { 0..PAGES - 4 };
        checked.try_append_at(pages.map(entry).collect(), WAIT).await.unwrap();
        checked.flush().await;
        if round == 0 {
            checked.compact().await;
        }
    }
    checked
}

/// The tenant, attached to a bucket that had only the stored objects and has been upgraded.
pub async fn attach_old_tenant(server: &Server) -> Checked {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/tenant/version-1");
    let mut files = Vec::from_iter(std::fs::read_dir(directory).unwrap().map(Result::unwrap));
    // The objects come before the index that names them.
    files.sort_by_key(|file| std::cmp::Reverse(file.file_name()));
    for file in files {
        let key = file.file_name().to_str().unwrap().replace('+', "/");
        let object = std::fs::read(file.path()).unwrap();
        assert!(!key.starts_with("objects/") || object.ends_with(b"\x01\0\0\0TIDELAYR"), "{key}");
        server.bucket.plant(&key, object);
    }
    upgrade(&server.store, "s3://bucket", None, |_, _| ()).await.unwrap();
    write_old_history(&Server::new(Setup::manual())).await.successor_in(server, Generation(3)).await
}

#[test]
fn every_position_stays_exact_while_old_layers_are_cached_merged_and_made_into_images() {
    for (makes_images, collects) in [(false, false), (true, false), (true, true)] {
        simulate(async {
            let mut server = Server::new(Setup::roomy());
            let mut checked = attach_old_tenant(&server).await;
            checked.check_at(checked.tip()).await;
            checked.check_history().await;
            for _ in 0..if makes_images { 1 } else { 12 } {
                checked.touch((0..4).cycle().take(50)).await;
                checked.flush().await;
                settle().await;
            }
            if collects {
                checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            }
            if makes_images {
                checked.compact().await;
            }
            assert!(server.metric("compactions_total") > 0);
            checked.check_history().await;
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
        });
    }
}

#[test]
fn old_layers_that_arrive_garbled_or_cut_give_the_exact_page_or_a_refusal_that_passes() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let checked = attach_old_tenant(&server).await;
        server.bucket.set_faults(Faults {
            corrupt: 0.4,
            cut: 0.2,
            error: 0.1,
            ..Faults::default()
        });
        let mut answers = 0;
        for lsn in (1..=checked.tip().0).map(Lsn) {
            checked.tenant.evict().await;
            for page in (0..PAGES).map(PageNo) {
                match checked.try_check(page, lsn).await {
                    Ok(()) => answers += 1,
                    Err(refusal) => assert_eq!(refusal.code, ErrorCode::Unavailable, "{refusal}"),
                }
            }
        }
        assert!(answers > 100, "only {answers} reads were answered");
        server.bucket.set_faults(Faults::default());
        settle().await;
        checked.check_history().await;
    });
}

/// The stored root has no measured time, so its stamps are all that says how old its history is.
#[test]
fn old_history_is_found_by_time_and_expires_a_whole_period_after_the_upgrade() {
    simulate_for(40 * 24 * HOUR, async {
        let server = Server::new(Setup::roomy());
        let written = server.bucket.seconds();
        server.bucket.set_clock(written + 100 * 24 * HOUR.as_secs());
        let checked = attach_old_tenant(&server).await;
        let found = checked.tenant.lsn_at(1000 * (written + 60)).await.unwrap();
        assert_eq!((found.lsn, found.is_exact), (checked.tip(), false));
        sleep(29 * 24 * HOUR).await;
        assert_eq!(checked.tenant.progress().horizon, Lsn(0));
        sleep(2 * 24 * HOUR).await;
        assert_eq!(checked.tenant.progress().horizon, checked.tip());
    });
}
