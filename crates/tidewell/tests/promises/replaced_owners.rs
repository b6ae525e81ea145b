//! An owner that has been replaced stops answering, whether or not anybody tells it.

use tidewell_client::Tenant;
use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn, PageNo};

use crate::rig::{Rig, Subject, eventually, refusal};

/// A tenant that server 1 has taken over, a handle whose route still leads to server 0, and a
/// position below the tip that the handle has read.
async fn moved_by_force(rig: &Rig) -> (Subject, Tenant, Lsn) {
    let mut shop = rig.create("shop", 0).await;
    let early = shop.save(10).await.lsn;
    shop.save(10).await;
    let handle = rig.new_client().tenant(shop.tenant.name());
    handle.read_page(early, PageNo(0)).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    (shop, handle, early)
}

async fn first_refusal(handle: &Tenant, lsn: Lsn) -> ErrorCode {
    eventually("it is refused", async || handle.read_page(lsn, PageNo(0)).await.is_err()).await;
    refusal(handle.read_page(lsn, PageNo(0)).await)
}

#[tokio::test]
async fn an_old_handle_is_refused_below_the_new_owners_horizon() {
    let rig = Rig::start(2).await;
    let (shop, handle, early) = moved_by_force(&rig).await;
    shop.tenant.raise_horizon(shop.tip.lsn).await.unwrap();
    assert_eq!(first_refusal(&handle, early).await, ErrorCode::BelowHorizon);
}

#[tokio::test]
async fn an_old_handle_is_refused_once_its_tenant_is_deleted() {
    let rig = Rig::start(2).await;
    let (shop, handle, early) = moved_by_force(&rig).await;
    rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
    assert_eq!(first_refusal(&handle, early).await, ErrorCode::NoSuchTenant);
}

#[tokio::test]
async fn an_owner_that_hears_from_no_controller_learns_from_the_index_that_it_was_replaced() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await.lsn, shop.owner().await);
    rig.migrate(&shop, 1, true).await;
    rig.cluster.kill(Node::Controller).await;
    eventually("it refuses", async || old.read(saved, &[PageNo(0)]).await.is_err()).await;
    assert_eq!(refusal(old.read(saved, &[PageNo(0)]).await), ErrorCode::Moved);
}
