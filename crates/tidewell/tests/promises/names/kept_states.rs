//! Nothing destroys a deleted or replaced state within its grace period, unless it was asked to.

use tidewell_local::Node;
use tidewell_protocol::control::RetiredIndex;
use tidewell_protocol::http::{Point, Undelete};
use tidewell_types::{ErrorCode, Lsn, TenantName};

use crate::rig::{Rig, Subject, eventually, refusal};

fn name() -> TenantName {
    "shop".parse().unwrap()
}

/// A deleted tenant, whose name has been used again.
async fn with_earlier_tenant() -> (Rig, Subject, Subject) {
    let rig = Rig::start(1).await;
    let mut earlier = rig.create("shop", 0).await;
    earlier.save_layered().await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let mut newcomer = rig.create("shop", 0).await;
    newcomer.save(3).await;
    (rig, earlier, newcomer)
}

async fn assert_comes_back(rig: &Rig, mut subject: Subject) {
    rig.client.undelete_tenant(&name()).await.unwrap();
    subject.tenant = rig.client.tenant(&name());
    subject.tenant.sweep().await.unwrap();
    subject.tenant.evict().await.unwrap();
    subject.assert_exact().await;
}

#[tokio::test]
async fn a_second_purge_spares_the_earlier_tenant_of_the_name() {
    let (rig, earlier, _) = with_earlier_tenant().await;
    rig.client.purge_tenant(&name()).await.unwrap();
    assert_eq!(refusal(rig.client.purge_tenant(&name()).await), ErrorCode::NoSuchTenant);
    assert_comes_back(&rig, earlier).await;
}

#[tokio::test]
async fn the_purge_of_a_deleted_tenant_spares_the_earlier_tenant_of_the_name() {
    let (rig, earlier, _) = with_earlier_tenant().await;
    rig.client.restore_tenant_to(&name(), Point::Lsn(Lsn(0))).await.unwrap();
    rig.client.delete_tenant(&name()).await.unwrap();
    rig.client.purge_tenant(&name()).await.unwrap();
    assert_comes_back(&rig, earlier).await;
}

#[tokio::test]
async fn an_earlier_tenant_is_purged_by_its_incarnation_and_takes_no_other_with_it() {
    let (rig, _, newcomer) = with_earlier_tenant().await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let kept = async || rig.client.deleted_tenants().await.unwrap().remove(0).retired;
    let before = kept().await;
    rig.client.purge_incarnation(&name(), before[0].incarnation).await.unwrap();
    assert_eq!(kept().await, before[1..]);
    let is_purged = async || rig.store().list("objects/shop/1/").await.unwrap().is_empty();
    eventually("the purge", is_purged).await;
    assert_comes_back(&rig, newcomer).await;
}

#[tokio::test]
async fn a_forced_deletion_gives_up_an_earlier_tenant_whose_objects_are_lost() {
    let (rig, _, _) = with_earlier_tenant().await;
    rig.cluster.kill(Node::Server(0)).await;
    for object in rig.store().list("objects/shop/1/").await.unwrap() {
        rig.store().delete(&object.key).await.unwrap();
    }
    rig.damage_head("shop").await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    rig.client.force_delete_tenant(&name()).await.unwrap();
    assert_eq!(refusal(rig.client.undelete_tenant(&name()).await), ErrorCode::NoSuchTenant);
    rig.create("shop", 0).await.tenant.sweep().await.unwrap();
}

#[tokio::test]
async fn a_forced_deletion_spares_the_earlier_tenant_of_the_name() {
    let (rig, earlier, _) = with_earlier_tenant().await;
    for _ in 0..2 {
        rig.client.restore_tenant_to(&name(), Point::Lsn(Lsn(0))).await.unwrap();
    }
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    assert_eq!(refusal(rig.client.tenant(&name()).state().await), ErrorCode::Corrupt);
    rig.client.force_delete_tenant(&name()).await.unwrap();
    assert_comes_back(&rig, earlier).await;
}

#[tokio::test]
async fn pins_do_not_count_as_earlier_states() {
    let rig = Rig::start(1).await;
    rig.create("shop", 0).await;
    let restore = async || rig.client.restore_tenant_to(&name(), Point::Lsn(Lsn(0))).await;
    let pin = async |count| {
        for _ in 0..count {
            rig.client.tenant(&name()).pin().await.unwrap();
        }
    };
    for _ in 0..56 {
        restore().await.unwrap();
    }
    // The ninth pin takes the place of the first.
    pin(9).await;
    restore().await.unwrap();
    pin(7).await;
    rig.client.delete_tenant(&name()).await.unwrap();
}

#[tokio::test]
async fn saved_usage_does_not_fall_when_an_earlier_state_is_undeleted() {
    for is_name_reused in [false, true] {
        let rig = Rig::start(1).await;
        let mut shop = rig.create("shop", 0).await;
        rig.client.restore_tenant_to(&name(), Point::Lsn(Lsn(0))).await.unwrap();
        shop.tenant = rig.client.tenant(&name());
        shop.save(20).await;
        let before = shop.tenant.save_usage().await.unwrap();
        rig.client.delete_tenant(&name()).await.unwrap();
        if is_name_reused {
            rig.create("shop", 0).await.save(90).await;
            rig.client.delete_tenant(&name()).await.unwrap();
        }
        let index = Some(rig.client.deleted_tenants().await.unwrap()[0].retired[0].index);
        rig.client.undelete_tenant_with(&name(), Undelete { index }).await.unwrap();
        let after = rig.client.tenant(&name()).save_usage().await.unwrap();
        assert_eq!(
            (after.created, after.saved.log_bytes),
            (before.created, before.saved.log_bytes)
        );
    }
}

#[tokio::test]
async fn force_leaves_nothing_of_a_purged_tenant() {
    let rig = Rig::start(1).await;
    let client = &rig.client;
    for past in ["undeleted", "purged", "restored"] {
        let name = &past.parse().unwrap();
        rig.create(past, 0).await.save(3).await;
        if past == "restored" {
            client.restore_tenant_to(name, Point::Lsn(Lsn(0))).await.unwrap();
            client.tenant(name).set_settings(Default::default()).await.unwrap();
            client.tenant(name).set_settings(Default::default()).await.unwrap();
        } else {
            client.delete_tenant(name).await.unwrap();
            match past {
                "purged" => client.purge_tenant(name).await.unwrap(),
                _ => drop(client.undelete_tenant(name).await.unwrap()),
            }
        }
        rig.cluster.kill(Node::Server(0)).await;
        rig.damage_head(past).await;
        rig.cluster.start(Node::Server(0)).await.unwrap();
        if past == "restored" {
            client.restore_tenant(name, "index:newest", true).await.unwrap();
            client.purge_tenant(name).await.unwrap();
        } else {
            client.force_delete_tenant(name).await.unwrap();
        }
    }
    let mut revived = Vec::new();
    for past in ["undeleted", "purged", "restored"] {
        revived.extend(client.undelete_tenant(&past.parse().unwrap()).await.map(|_| past));
    }
    assert!(revived.is_empty(), "{revived:?}");
}

#[tokio::test]
async fn a_forced_purge_of_an_earlier_incarnation_is_refused_if_the_head_is_damaged() {
    let (rig, _, _) = with_earlier_tenant().await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let first = rig.client.deleted_tenants().await.unwrap()[0].retired[0].incarnation;
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    assert_eq!(refusal(rig.client.purge_incarnation(&name(), first).await), ErrorCode::Corrupt);
    let path = format!("/v1/tenants/shop?purge=true&force=true&incarnation={first}");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    assert_eq!(http.delete(rig.cluster.url() + &path).send().await.unwrap().status(), 409);
}

async fn damage_and_delete_by_force(rig: &Rig) {
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    rig.client.force_delete_tenant(&name()).await.unwrap();
}

async fn kept_states(rig: &Rig) -> Vec<RetiredIndex> {
    rig.client.deleted_tenants().await.unwrap().into_iter().flat_map(|it| it.retired).collect()
}

#[tokio::test]
async fn force_gives_up_the_undeleted_tenant_although_the_index_of_the_undelete_is_damaged() {
    let (rig, _, newcomer) = with_earlier_tenant().await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let before = kept_states(&rig).await;
    let undelete = Undelete { index: Some(before[0].index) };
    rig.client.undelete_tenant_with(&name(), undelete).await.unwrap();
    damage_and_delete_by_force(&rig).await;
    assert_eq!(kept_states(&rig).await, before[1..]);
    assert_comes_back(&rig, newcomer).await;
}

#[tokio::test]
async fn force_revives_no_earlier_tenant_although_the_index_of_its_purge_is_damaged() {
    let rig = Rig::start(1).await;
    for _ in 0..3 {
        rig.create("shop", 0).await.save(3).await;
        rig.client.delete_tenant(&name()).await.unwrap();
    }
    let before = kept_states(&rig).await;
    rig.client.purge_incarnation(&name(), before[0].incarnation).await.unwrap();
    damage_and_delete_by_force(&rig).await;
    assert_eq!(kept_states(&rig).await, before[1..2]);
}

#[tokio::test]
async fn force_spares_the_earlier_tenant_although_the_index_of_the_next_creation_is_damaged() {
    let rig = Rig::start(1).await;
    let mut earlier = rig.create("shop", 0).await;
    earlier.save(3).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    rig.create("shop", 0).await;
    damage_and_delete_by_force(&rig).await;
    assert_comes_back(&rig, earlier).await;
}
