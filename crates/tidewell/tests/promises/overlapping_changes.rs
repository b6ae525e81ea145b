//! A branch, a reset or a restore is right although another change overlaps it.

use tidewell_emulator::{Hold, HoldId, Method};
use tidewell_protocol::http::Point;
use tokio::time::sleep;

use crate::branches::branch;
use crate::restore::{VAULT, run};
use crate::rig::{A_MOMENT, Rig};

/// Runs `second` once `first` has got as far as the hold, which then ends.
async fn overlap<T>(
    rig: &Rig,
    hold: HoldId,
    first: impl Future,
    second: impl Future<Output = T>,
) -> T {
    let second = async {
        rig.store().wait_until_held(hold, 1).await.unwrap();
        let release = async {
            sleep(A_MOMENT).await;
            rig.store().release(hold).await.unwrap();
        };
        tokio::join!(second, release).0
    };
    tokio::join!(first, second).1
}

#[tokio::test]
async fn a_reset_that_begins_during_another_has_all_that_the_parent_had_saved_by_then() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(5).await;
    let trial = branch(&rig, &shop, "trial", Point::Newest, 0).await;
    let reset = async || rig.client.reset_tenant(trial.tenant.name(), None).await.unwrap();
    let loan =
        rig.store().hold(Hold::before(Method::Put, "objects/shop/borrowers/")).await.unwrap();
    let second = async {
        rig.store().wait_until_held(loan, 1).await.unwrap();
        let saved = shop.save(5).await;
        (saved, overlap(&rig, loan, async {}, reset()).await)
    };
    let (_, (saved, state)) = tokio::join!(reset(), second);
    assert_eq!(state.source.unwrap().lsn, saved.lsn);
}

/// All who had read the branch's version by then share that reset.
#[tokio::test]
async fn a_reset_has_all_that_the_parent_had_acknowledged_when_the_branch_was_stopped() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let trial = branch(&rig, &shop, "trial", Point::Newest, 0).await;
    let check = rig.store().hold(Hold::before(Method::List, "index/trial/")).await.unwrap();
    let url = format!("{}/v1/tenants/trial/reset?version=1", rig.cluster.url());
    let write = async {
        rig.store().wait_until_held(check, 1).await.unwrap();
        shop.append(5).await;
        rig.store().release(check).await.unwrap();
    };
    assert_eq!(tokio::join!(post(url, "{}".into()), write).0, 200);
    let state = rig.client.tenant(trial.tenant.name()).state().await.unwrap();
    assert_eq!(state.source.unwrap().lsn, shop.tip.lsn);
}

#[tokio::test]
async fn an_undo_that_begins_during_another_reverses_it() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (early, name) = (shop.save(5).await, shop.tenant.name().clone());
    shop.save(5).await;
    let restored = rig.client.restore_tenant_to(&name, Point::Lsn(early.lsn)).await.unwrap();
    let attach = rig.store().hold(Hold::before(Method::Put, "index/shop/")).await.unwrap();
    let undo = async || rig.client.undo_restore(&name).await.unwrap();
    let state = overlap(&rig, attach, undo(), undo()).await;
    assert_eq!((state.version, state.durable_lsn), (restored.version + 2, early.lsn));
}

#[tokio::test]
async fn a_restore_that_begins_during_another_reads_the_backup_anew() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    run(&rig, &format!("backup --to {VAULT}")).await.unwrap();
    let before = shop.state().await.version;
    let copying = rig.store().hold(Hold::before(Method::Get, "vault/objects/")).await.unwrap();
    let restore =
        async || rig.client.restore_tenant(shop.tenant.name(), VAULT, false).await.unwrap();
    assert_eq!(overlap(&rig, copying, restore(), restore()).await.version, before + 2);
}

#[tokio::test]
async fn two_branches_that_are_reset_to_each_other_do_not_wait_for_each_other() {
    let rig = Rig::start(1).await;
    let (shop, store) = (rig.create("shop", 0).await, rig.store());
    let mut checks = Vec::new();
    for name in ["blue", "green"] {
        branch(&rig, &shop, name, Point::Newest, 0).await;
        checks
            .push(store.hold(Hold::before(Method::List, format!("index/{name}/"))).await.unwrap());
    }
    let reset = |name, parent| {
        let url = format!("{}/v1/tenants/{name}/reset?version=1", rig.cluster.url());
        post(url, format!(r#"{{"parent": "{parent}"}}"#))
    };
    // Each has found its parent served before either stops its own tenant.
    let release = async {
        for &check in &checks {
            store.wait_until_held(check, 1).await.unwrap();
        }
        futures::future::try_join_all(checks.iter().map(|&it| store.release(it))).await.unwrap();
    };
    let (blue, green, ()) = tokio::join!(reset("blue", "green"), reset("green", "blue"), release);
    assert!(blue == 200 || green == 200, "{blue} and {green}");
}

/// The status of one attempt.
async fn post(url: String, body: String) -> u16 {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    http.post(url).body(body).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn the_library_branches_at_the_end_although_the_horizon_passes_the_end_that_it_has_flushed() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(5).await;
    let (parent, child) = (shop.tenant.name().clone(), "trial".parse().unwrap());
    let attach = rig.store().hold(Hold::before(Method::Put, "index/trial/")).await.unwrap();
    let write = async {
        rig.store().wait_until_held(attach, 1).await.unwrap();
        let end = shop.save(5).await.lsn;
        shop.tenant.raise_horizon(end).await.unwrap();
        rig.store().release(attach).await.unwrap();
        end
    };
    let (made, end) =
        tokio::join!(rig.client.branch_tenant(&parent, &child, Point::Newest, None), write);
    assert_eq!(made.unwrap().source.unwrap().lsn, end);
}
