//! A forced restore never gives a tenant the id of another, which would share their tokens.
//! Nor does it take the tenant's settings back.

use std::num::NonZeroU64;

use tidewell_index::TenantChange;
use tidewell_types::{TenantId, TenantSettings};

use super::*;

async fn id_of(site: &Site) -> TenantId {
    head(&site.live, &[]).await.unwrap().succession.id
}

/// Damages the name, and restores it by force.
async fn id_after(site: &Site, loss: &str, restore: TenantChange) -> TenantId {
    let bucket = &site.live;
    let receipt = head(bucket, &[]).await.unwrap().receipt();
    match loss {
        "damaged head" => bucket.plant(&bucket.head_key(&tenant()), "rotten"),
        "head" => bucket.lose(&bucket.head_key(&tenant())),
        "chunks" => {
            bucket.keys().iter().filter(|it| it.contains(".chunk")).for_each(|it| bucket.lose(it))
        }
        "everything" => lose_all(bucket, keys::INDEXES),
        _ => {
            let lost = bucket.index_numbers(&tenant()).into_iter();
            let lost = lost.filter(|&it| it >= loss.parse().unwrap());
            lost.for_each(|number| bucket.lose(&keys::index(&tenant(), number)));
        }
    }
    let attached = owner::force(&bucket.store(), bucket.seconds() * 1000, &[receipt]).await;
    attached.unwrap().change(restore, None).await.unwrap();
    id_of(site).await
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_tenant_does_not_take_the_id_in_another_clusters_backup() {
    let production = Site::new(1, 1).await;
    production.back_up().await;
    for loss in ["damaged head", "head", "chunks", "everything"] {
        let staging = Site::new(2, 300).await;
        let own = id_of(&staging).await;
        let id = id_after(&staging, loss, restore_from_backup(&production).await).await;
        assert_ne!(id, id_of(&production).await, "{loss}");
        assert_eq!(id == own, loss != "everything", "{loss}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_tenant_does_not_take_the_id_of_the_names_earlier_tenant() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    delete(&site.live.store(), 2, None).await;
    Owner::attach(site.live.store(), 3).await.flush_inline().await;
    let own = id_of(&site).await;
    assert_eq!(id_after(&site, "head", restore_from_backup(&site).await).await, own);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_of_which_no_index_is_left_gets_its_id_back_from_its_own_backup() {
    for is_another_tenant_left in [false, true] {
        let site = Site::new(1, 1).await;
        let next = site.owner.lock().await.receipt().number + 1;
        delete(&site.live.store(), 2, None).await;
        Owner::attach(site.live.store(), 3).await.flush_inline().await;
        site.back_up().await;
        let (own, restore) = (id_of(&site).await, restore_from_backup(&site).await);
        let loss = if is_another_tenant_left { next.to_string() } else { "everything".into() };
        assert_eq!(id_after(&site, &loss, restore).await, own);
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_restore_keeps_the_last_known_settings_but_no_expiry() {
    for (loss, has_passed) in [("damaged head", false), ("head", false), ("head", true)] {
        let site = Site::new(1, 1).await;
        site.back_up().await;
        let expiry = NonZeroU64::new(if has_passed { 1 } else { 1 << 50 });
        let mut settings = TenantSettings { expires_unix_ms: expiry, ..TenantSettings::default() };
        settings.layer_bytes = Some(1 << 22);
        for _ in 0..2 {
            let edit = Edit { settings: Some(settings), ..Edit::default() };
            site.owner.lock().await.commit(edit).await.unwrap();
        }
        id_after(&site, loss, restore_from_backup(&site).await).await;
        settings.expires_unix_ms = None;
        assert_eq!(head(&site.live, &[]).await.unwrap().settings, settings, "{loss}");
    }
}
