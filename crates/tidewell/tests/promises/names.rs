//! A name that is deleted and used again is a new tenant, which nothing old can reach.

mod kept_states;
mod late_requests;
mod put_back;
mod relay;
mod repeats;

use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn, Mark, PageNo};

use crate::rig::{A_MOMENT, Rig, delete_indexes_soon, eventually, ingested, refusal};

#[tokio::test]
async fn a_name_that_is_used_again_starts_empty_and_the_old_objects_go() {
    let rig = Rig::start_with(1, delete_indexes_soon).await;
    let (mut old, mut neighbour) = (rig.create("shop", 0).await, rig.create("shop2", 0).await);
    old.save_layered().await;
    neighbour.save(20).await;
    old.assert_exact().await;
    let line = old.owner().await;
    let layers = old.tenant.layers().await.unwrap();
    rig.client.purge_tenant(old.tenant.name()).await.unwrap();
    assert_eq!(refusal(old.tenant.read_page(Lsn(1), PageNo(0)).await), ErrorCode::NoSuchTenant);

    let mut new = rig.create("shop", 0).await;
    let state = new.state().await;
    assert!(state.incarnation.0 > line.route.generation.0);
    let entries = old.author.entries(Lsn(0), 1);
    assert_eq!(refusal(line.append(Mark::default(), &entries).await), ErrorCode::NoSuchTenant);
    assert_eq!(refusal(line.read(Lsn(0), &[PageNo(0)]).await), ErrorCode::NoSuchTenant);
    assert_eq!(refusal(old.tenant.state().await), ErrorCode::NoSuchTenant);
    assert_eq!(ingested(&new.state().await), Mark::default());
    new.save_layered().await;
    new.assert_exact().await;

    let prefix = format!("objects/shop/{}/", line.route.incarnation);
    eventually("the purge", async || rig.store().list(&prefix).await.unwrap().is_empty()).await;
    for layer in layers {
        let key = rig.cluster.stored_key(&layer.object);
        eventually(&layer, async || rig.store().get(&key).await.unwrap().is_none()).await;
    }
    rig.wipe(Node::Server(0)).await;
    new.assert_exact().await;
    neighbour.assert_exact().await;
}

#[tokio::test]
async fn a_deleted_tenants_late_commit_does_not_reach_the_next_of_its_name() {
    let rig = Rig::start(2).await;
    let mut old = rig.create("shop", 0).await;
    old.save(20).await;
    let commits = Hold::before(Method::Put, "index/").sent_by("server-0").first(1);
    let hold = rig.store().hold(commits).await.unwrap();
    let tip = old.append(20).await;
    _ = old.owner().await.waiting(A_MOMENT).flush(tip).await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    rig.restart(Node::Server(0)).await;

    rig.client.delete_tenant(old.tenant.name()).await.unwrap();
    let mut new = rig.create("shop", 1).await;
    rig.store().release(hold).await.unwrap();
    rig.wipe(Node::Server(1)).await;
    assert_eq!(ingested(&new.state().await), Mark::default());
    new.save(60).await;
    new.assert_exact().await;
}
