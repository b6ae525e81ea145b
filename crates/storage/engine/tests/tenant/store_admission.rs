//! A read that may not wait for the store is refused before it waits for anything that the store holds up.

use std::num::NonZeroU64;
use std::pin::pin;

use tidewell_cache::StoreAdmission;
use tidewell_engine::Tenant;
use tidewell_types::{Error, ErrorCode, Lsn, PAGE_BYTES, PageNo, TenantLimits, TenantSettings};
use tokio::time::timeout;

use crate::checked::{Checked, refusal};
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

struct Refusing;

impl StoreAdmission for Refusing {
    fn admit(&self) -> bool {
        false
    }
}

async fn read_without_the_store(tenant: &Tenant, page: PageNo, lsn: Lsn) -> Result<(), Error> {
    let pages = &mut [(page, &mut [0; PAGE_BYTES], false)];
    let mut rest = tenant.begin_read(lsn, pages, &mut []).unwrap().expect("it is a miss");
    rest.limit_by(Box::new(Refusing));
    timeout(SECOND, tenant.finish_read(rest, pages, &mut [], SECOND)).await.expect("it has waited")
}

/// Each page is in several layers, and only one such page at a time can have the memory for its blocks.
async fn deep_tenant(setup: Setup) -> (Server, Checked) {
    let setup = setup.without_inline_layers().with(|config| config.load_memory_bytes = 1);
    let mut server = Server::new(setup);
    let mut checked = Checked::create(&server, "t").await;
    checked.fill(0..200).await;
    for _ in 0..3 {
        checked.flush().await;
        checked.touch(0..200).await;
    }
    checked.flush().await;
    settle().await;
    server.restart().await;
    checked.reattach(&server).await;
    (server, checked)
}

#[test]
fn a_read_of_the_disk_needs_no_admission_to_the_store() {
    simulate(async {
        let (_server, checked) = deep_tenant(Setup::manual()).await;
        read_without_the_store(&checked.tenant, PageNo(0), checked.tip()).await.unwrap();
    });
}

#[test]
fn a_read_is_refused_before_it_fetches_a_table_or_a_block_or_waits_for_the_memory_to_do_so() {
    simulate(async {
        let (server, checked) = deep_tenant(Setup::manual().without_disk()).await;
        let assert_refused = async |page| {
            server.bucket.take_log();
            let read = read_without_the_store(&checked.tenant, PageNo(page), checked.tip()).await;
            assert_eq!(refusal(read), ErrorCode::Overloaded);
            assert!(!server.bucket.take_log().iter().any(is_layer_read));
        };
        assert_refused(0).await;
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        assert_refused(50).await;

        let _silent = server.bucket.hold(is_layer_read);
        let mut borrower = pin!(checked.try_check(PageNo(100), checked.tip()));
        assert!(timeout(SECOND / 10, &mut borrower).await.is_err());
        assert_refused(150).await;
    });
}

#[test]
fn a_refused_read_counts_neither_as_usage_nor_against_the_tenants_rate() {
    simulate(async {
        let (_server, checked) = deep_tenant(Setup::manual().without_disk()).await;
        let limits = TenantLimits { reads_per_second: NonZeroU64::new(5), ..Default::default() };
        let settings = TenantSettings { limits, ..Default::default() };
        checked.tenant.configure(settings, None).await.unwrap();
        let counted = async || {
            let usage = checked.tenant.usage().await.unwrap();
            usage.saved.reads + usage.unsaved.reads
        };
        let before = counted().await;
        for _ in 0..50 {
            let read = read_without_the_store(&checked.tenant, PageNo(0), checked.tip()).await;
            assert_eq!(refusal(read), ErrorCode::Overloaded);
        }
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        assert_eq!(counted().await, before + 1);
    });
}
