//! The client library reports no WAL that an owner took after it had been replaced.

use tidewell_client::{Position, WriteLock};
use tidewell_types::PageNo;

use crate::rig::{A_MOMENT, Rig, outage};

#[tokio::test]
async fn no_call_tells_a_reader_of_the_wal_that_a_replaced_owner_took() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let readers = [(); 8].map(|()| rig.new_client().tenant(shop.tenant.name()));
    for reader in &readers {
        reader.read_page(saved.lsn, PageNo(0)).await.unwrap();
    }
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    shop.append_at(&old, 5).await;
    let doomed = shop.append_at(&old, 5).await;

    let named = Position { lsn: saved.lsn, generation: old.route.generation };
    let mut lock = WriteLock::new(readers[7].clone(), 1);
    let reported = [
        readers[0].wait_for_changed_pages(saved.lsn, A_MOMENT).await.unwrap().through,
        readers[1].wait_for_changed_pages(named, A_MOMENT).await.unwrap().through,
        readers[2].marks().await.unwrap().ingested.lsn,
        readers[3].state().await.unwrap().ingested_lsn,
        readers[4].lsn_at_ms(1 << 45).await.unwrap().lsn,
        readers[5].commits(None, 1).await.unwrap()[0].lsn,
        readers[6].mark_before(doomed.lsn).await.unwrap().lsn,
        lock.acquire(A_MOMENT).await.unwrap().unwrap().ingested.lsn,
    ];
    assert_eq!(reported, [saved.lsn; 8]);
}
