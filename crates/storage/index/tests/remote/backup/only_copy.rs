//! No backup or adoption overwrites the only copy of something, or sets live data back.

mod eras;
mod generations;
mod ids;
mod provenance;
mod relabelling;
mod running;
mod runs;
mod spellings;

use tidewell_index::{
    AdoptOptions, Header, Membership, adopt_with, check_label, read_label, upgrade,
};

use super::*;
use crate::branches::branch;

const FIRST_LABEL: &str = "label/fffffffffffffffe";

async fn contents_of(bucket: &Arc<TestBucket>) -> Vec<Bytes> {
    contents(bucket, &read_index(&bucket.store(), &tenant()).await.unwrap()).await
}

/// Does what a cluster on this bucket would do, and returns what the tenant then holds.
async fn serve(bucket: &Arc<TestBucket>) -> Vec<Bytes> {
    let head = tidewell_index::lookup(&bucket.store(), &tenant(), &[]).await.unwrap().head;
    let first = bucket.store().first_generation();
    let generation = head.unwrap().map_or(first, |header| header.generation).0 + 1;
    let mut owner = Owner::attach(bucket.client().store(), generation).await;
    owner.commit(owner.plan_inline("only here".into())).await.unwrap();
    contents_of(bucket).await
}

/// The change that restores the tenant from the site's backup, as a server prepares it.
async fn restore_from_backup(site: &Site) -> tidewell_index::TenantChange {
    let store = site.vault.store();
    let (number, until) = find_in_backup(&store, VAULT, &tenant()).await.unwrap();
    let index = Arc::new(read_index_at(&store, &tenant(), number).await.unwrap());
    let grace = Some(tidewell_index::DEFAULT_GRACE);
    tidewell_index::TenantChange::Restore { store, index, grace, named_until_unix_ms: Some(until) }
}

fn labels_of(bucket: &TestBucket) -> Vec<String> {
    bucket.keys().into_iter().filter(|key| key.starts_with("label/")).collect()
}

/// Holds every request of `process` from the one with this number on.
fn pause_at(process: &TestBucket, request: usize) -> tidewell_index::testing::Hold {
    let count = std::sync::atomic::AtomicUsize::new(0);
    process.hold(move |_| count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= request)
}

/// Gives the backup the label that earlier versions wrote.
async fn label_as_earlier_version(site: &Site) {
    let id = read_label(&site.vault.store(), VAULT).await.unwrap().id;
    labels_of(&site.vault).iter().for_each(|key| site.vault.lose(key));
    let text = format!("format 2\nnumber 1\nid {id}\nstore {LIVE}\nkind backup\n");
    let checksum = tidewell_layer::checksum(text.as_bytes());
    site.vault.plant(FIRST_LABEL, format!("{text}crc32c {checksum:08x}\n"));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_copied_over_the_bucket_leaves_its_label() {
    let site = Site::new(1, 1).await;
    let label = read_label(&site.live.store(), LIVE).await;
    site.back_up().await;
    owner::Backup::of(&site.vault).copy_over(&site.live);
    assert_eq!(read_label(&site.live.store(), LIVE).await, label);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_versions_backup_leaves_the_live_label_once_a_server_has_been_upgraded() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    label_as_earlier_version(&site).await;
    let cluster_id = read_label(&site.live.store(), LIVE).await.unwrap().id;
    let text = format!("format 2\nnumber 1\nid {cluster_id}\nstore {LIVE}\n");
    let checksum = tidewell_layer::checksum(text.as_bytes());
    site.live.plant(FIRST_LABEL, format!("{text}crc32c {checksum:08x}\n"));

    let membership = Membership { cluster_id, url: LIVE, name: None };
    let label = check_label(&site.live.store(), &membership).await.unwrap();
    owner::Backup::of(&site.vault).copy_over(&site.live);
    assert_eq!(check_label(&site.live.store(), &membership).await, Ok(label));
}

#[tokio::test(start_paused = true)]
async fn an_adoption_keeps_all_data_of_a_bucket_whose_label_an_old_backup_has_replaced() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    label_as_earlier_version(&site).await;
    let newer = serve(&site.live).await;
    owner::Backup::of(&site.vault).copy_over(&site.live);
    adopt(&site.live.store(), LIVE, None).await.unwrap();
    assert_eq!(site.live_contents().await, newer);
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_that_loses_its_label_keeps_what_it_has_written_since() {
    for by_upgrade in [false, true] {
        let site = Site::new(1, 1).await;
        site.back_up().await;
        let store = site.vault.store();
        adopt(&store, VAULT, None).await.unwrap();
        let newer = serve(&site.vault).await;
        site.vault.lose(&labels_of(&site.vault)[0]);
        let cluster_id = match by_upgrade {
            true => upgrade(&store, VAULT, None, |_, _| {}).await.unwrap().label.id,
            false => adopt(&store, VAULT, None).await.unwrap().id,
        };
        check_label(&store, &Membership { cluster_id, url: VAULT, name: None }).await.unwrap();
        assert_eq!(contents_of(&site.vault).await, newer);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_that_is_paused_at_any_point_does_not_harm_the_one_that_overtakes_it() {
    // Its first request lists the labels. Before that it has not begun.
    for request in 1.. {
        let site = Site::new(1, 1).await;
        site.back_up().await;
        let process = site.vault.client();
        let (store, pause) = (process.store(), pause_at(&process, request));
        let mut slow = pin!(adopt(&store, VAULT, None));
        tokio::select! {
            biased;
            () = pause.caught(1) => {}
            adopted = &mut slow => return assert!(adopted.is_ok()),
        }
        let label = adopt(&site.vault.store(), VAULT, None).await.unwrap();
        let newer = serve(&site.vault).await;
        pause.release();
        assert!(slow.await.is_err(), "paused at request {request}");
        assert_eq!(read_label(&store, VAULT).await, Ok(label));
        assert_eq!(contents_of(&site.vault).await, newer, "paused at request {request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_paused_at_any_point_does_not_harm_the_cluster_that_adopts_it() {
    for request in 0.. {
        // The first run is of the cluster before it had its tenant.
        let site = Site::new(1, 1).await;
        let with_tenant = owner::Backup::of(&site.live);
        site.live
            .keys()
            .iter()
            .filter(|key| *key != FIRST_LABEL && !key.starts_with("eras/"))
            .for_each(|key| site.live.lose(key));
        site.back_up().await;
        with_tenant.copy_over(&site.live);

        let process = site.vault.client();
        let pause = pause_at(&process, request);
        let mut slow = pin!(site.back_up_to(&process));
        tokio::select! {
            biased;
            () = pause.caught(1) => {}
            finished = &mut slow => return assert_eq!(finished.unwrap().tenants, 1),
        }
        adopt(&site.vault.store(), VAULT, None).await.unwrap();
        let is_adopted = read_index(&site.vault.store(), &tenant()).await.is_ok();
        let newer = serve(&site.vault).await;
        pause.release();
        assert!(slow.await.is_err() || is_adopted, "paused at request {request}");
        assert_eq!(contents_of(&site.vault).await, newer, "paused at request {request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_can_be_restored_although_its_name_has_been_used_again() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let (purged, number) = (site.live_contents().await, site.owner.lock().await.receipt().number);
    delete(&site.live.store(), 2, None).await;
    Owner::attach(site.live.store(), 3).await;
    site.back_up().await;
    let find = async |from: &str| {
        find_in_backup(&site.vault.store(), from, &tenant()).await.map(|found| found.0)
    };
    // Either tenant may be meant, and the wrong one would be empty or another customer's.
    assert!(find(VAULT).await.unwrap_err().to_string().contains(&format!("#index:{number} ")));

    let newer = serve(&site.live).await;
    let report = serde_json::to_value(site.back_up().await).unwrap();
    assert_eq!(site.backed_up_contents().await, newer);
    let from = report["replaced"][0]["from"].as_str().unwrap();
    assert_eq!(find(from).await.unwrap(), number);
    let copy = read_index_at(&site.vault.store(), &tenant(), number).await.unwrap();
    assert_eq!(contents(&site.vault, &copy).await, purged);
    assert!(find("s3://vault#index:99").await.unwrap_err().to_string().contains(from));

    site.vault.lose("objects/t/1/1-0");
    let audit = scrub_backup(&site.vault.store(), VAULT, &ScrubOptions::default(), |_, _| {}).await;
    assert!(!audit.unwrap().is_sound());
}

#[tokio::test(start_paused = true)]
async fn a_branch_of_a_tenant_that_has_gone_back_does_not_replace_that_tenants_copy() {
    let site = Site::new(1, 1).await;
    let snapshot = owner::Backup::of(&site.live);
    let saved = serve(&site.live).await;
    site.back_up().await;
    snapshot.set_back(&site.live);
    let mut parent = Owner::attach(site.live.store(), 2).await;
    parent.flush_inline().await;
    branch(&site.live, &mut parent, "twig", 40).await;
    assert_eq!(site.back_up().await.failed.len(), 2);
    assert_eq!(site.backed_up_contents().await, saved);
}

#[tokio::test(start_paused = true)]
async fn an_adoption_changes_nothing_while_the_index_of_a_branch_is_damaged() {
    let site = Site::new(1, 1).await;
    branch(&site.live, &mut *site.owner.lock().await, "twig", 30).await;
    site.back_up().await;
    let twig = "twig".parse().unwrap();
    let key = site.vault.head_key(&twig);
    site.vault.plant(&key, "rotten");
    let process = site.vault.client();
    let refusal = adopt(&process.store(), VAULT, None).await.unwrap_err();
    assert!(refusal.to_string().contains(&key), "{refusal}");
    assert!(!process.take_log().iter().any(Logged::is_write));

    let options = AdoptOptions { given_up: &[twig], ..AdoptOptions::default() };
    adopt_with(&process.store(), VAULT, options).await.unwrap();
    assert_eq!(contents_of(&site.vault).await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn an_adoption_stores_no_garbled_upload_although_the_store_ignores_checksums() {
    for seed in 0..10 {
        let site = Site::new(seed, 1).await;
        site.back_up_to(&site.vault.client()).await.unwrap();
        let process = site.vault.client();
        process.set_faults(Faults {
            ignore_checksums: true,
            corrupt_upload: 0.2,
            ..Faults::default()
        });
        let label = adopt(&process.store(), VAULT, None).await.unwrap();
        assert_eq!(read_label(&site.vault.store(), VAULT).await, Ok(label));
        assert_eq!(contents_of(&site.vault).await, site.live_contents().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_has_lost_its_label_is_still_a_backup_of_its_own_cluster() {
    let site = Site::new(1, 1).await;
    let store = site.vault.store();
    for _ in 0..2 {
        site.back_up().await;
        site.vault.lose(&labels_of(&site.vault)[0]);
    }
    assert!(init_label(&store, VAULT, None).await.is_err());
    assert!(upgrade(&store, VAULT, None, |_, _| {}).await.is_err());
    let foreign = Site::new(2, 1).await.back_up_to(&site.vault).await;
    assert!(matches!(foreign, Err(BackupError::OtherCluster { .. })));
    adopt(&store, VAULT, None).await.unwrap();
    assert_eq!(contents_of(&site.vault).await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn a_paused_init_does_not_label_the_backup_that_has_taken_its_prefix() {
    let site = Site::new(1, 1).await;
    let process = site.vault.client();
    let (store, pause) = (process.store(), process.hold(Logged::is_write));
    let mut init = pin!(init_label(&store, VAULT, None));
    until_caught(&pause, &mut init).await;
    site.back_up().await;
    pause.release();
    assert!(matches!(init.await, Err(LabelError::Backup { .. })));
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn a_clusters_own_bucket_is_adopted_only_while_its_controllers_cannot_lead() {
    let site = Site::new(1, 1).await;
    let store = site.live.store();
    let label = read_label(&store, LIVE).await.unwrap();
    assert!(adopt(&store, LIVE, None).await.unwrap_err().to_string().contains("may be running"));
    assert_eq!(read_label(&store, LIVE).await.unwrap(), label);
    let options = AdoptOptions { holds_leader_lock: true, ..AdoptOptions::default() };
    assert_ne!(adopt_with(&store, LIVE, options).await.unwrap().id, label.id);
}

#[tokio::test(start_paused = true)]
async fn a_paused_adoption_stops_although_the_numbers_of_its_labels_have_been_used_again() {
    for killed_runs in 0..3 {
        for request in 2.. {
            let site = Site::new(1, 1).await;
            site.back_up().await;
            let pristine = owner::Backup::of(&site.vault);
            for _ in 0..killed_runs {
                let killed = site.vault.client();
                let stop = killed.hold(|it| it.key == keys::ANNOUNCED);
                until_caught(&stop, adopt(&killed.store(), VAULT, None)).await;
            }
            let process = site.vault.client();
            let (store, pause) = (process.store(), pause_at(&process, request));
            let mut slow = pin!(adopt(&store, VAULT, None));
            tokio::select! { biased; () = pause.caught(1) => {}, _ = &mut slow => break }
            pristine.set_back(&site.vault);
            tokio::time::sleep(Duration::from_millis(10)).await;
            let label = adopt(&site.vault.store(), VAULT, None).await.unwrap();
            let newer = serve(&site.vault).await;
            let is_label_put = |it: &Logged| it.is_write() && it.key.starts_with("label/");
            let is_sending_label = process.take_log().last().is_some_and(is_label_put);
            pause.release();
            let outcome = slow.await;
            // Nothing can stop a label that is already on its way. It changes no tenant.
            if !is_sending_label {
                assert!(outcome.is_err(), "paused at request {request}");
                assert_eq!(read_label(&store, VAULT).await, Ok(label));
            }
            assert_eq!(contents_of(&site.vault).await, newer, "paused at request {request}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_adopted_by_its_manifest_in_a_prefix_that_was_labelled_and_never_used() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    delete(&site.live.store(), 2, None).await;
    site.back_up().await;
    let copy = TestBucket::new(2);
    init_label(&copy.store(), "s3://copy", None).await.unwrap();
    owner::Backup::of(&site.vault).copy_over(&copy);
    adopt(&copy.store(), "s3://copy", None).await.unwrap();
    assert_eq!(head(&copy, &[]).await.unwrap().state, IndexState::Tombstone);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_has_lost_its_indexes_and_was_refilled_from_a_backup_is_not_adopted() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let keys = site.live.keys().into_iter();
    keys.filter(|key| key.starts_with(keys::INDEXES)).for_each(|key| site.live.lose(&key));
    owner::Backup::of(&site.vault).copy_over(&site.live);
    let options = AdoptOptions { holds_leader_lock: true, ..AdoptOptions::default() };
    let refusal = adopt_with(&site.live.store(), LIVE, options).await.unwrap_err();
    assert!(refusal.to_string().contains("an empty prefix"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn an_earlier_versions_backup_no_longer_replaces_the_label_once_it_has_been_continued() {
    let site = Site::new(1, 1).await;
    let label = read_label(&site.live.store(), LIVE).await;
    site.back_up().await;
    label_as_earlier_version(&site).await;
    site.back_up().await;
    owner::Backup::of(&site.vault).copy_over(&site.live);
    assert_eq!(read_label(&site.live.store(), LIVE).await, label);
}

#[test]
fn a_virtual_hosted_endpoint_is_used_only_for_the_bucket_that_it_names() {
    for endpoint in ["http://live.copy.s3.localhost:1", "http://127.0.0.1:1/live.copy"] {
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "True"),
            ("AWS_ACCESS_KEY_ID", "key"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
        ];
        let variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let open = |url| tidewell_store::S3Bucket::open(url, variables.clone(), 1);
        open("s3://live.copy/prefix").unwrap();
        for other in [VAULT, "s3://live"] {
            assert!(open(other).is_err_and(|why| why.to_string().contains("VIRTUAL_HOSTED")));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_leaves_room_for_the_former_clusters_generations_although_its_clock_was_fast() {
    let site = Site::new(1, 1).await;
    site.live.set_clock(site.vault.seconds() + 600);
    let options = AdoptOptions { holds_leader_lock: true, ..AdoptOptions::default() };
    let former = adopt_with(&site.live.store(), LIVE, options).await.unwrap().generation_floor;
    site.back_up().await;
    let floor = adopt(&site.vault.store(), VAULT, None).await.unwrap().generation_floor;
    assert!(floor.0 >= former.0 + 1_000_000, "{floor} follows {former}");
}

fn lose_all(bucket: &TestBucket, prefix: &str) {
    bucket.keys().iter().filter(|key| key.starts_with(prefix)).for_each(|key| bucket.lose(key));
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_that_loses_its_name_keys_is_not_set_back() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let store = site.vault.store();
    let label = adopt(&store, VAULT, None).await.unwrap();
    let newer = serve(&site.vault).await;
    lose_all(&site.vault, keys::NAMES);
    let options = AdoptOptions { holds_leader_lock: true, ..AdoptOptions::default() };
    let before = head(&site.vault, &[]).await.unwrap();
    assert_ne!(adopt_with(&store, VAULT, options).await.unwrap().id, label.id);
    assert_eq!(contents_of(&site.vault).await, newer);
    // The head descends from the former one, and has the same tenant.
    let after = head(&site.vault, &[before.receipt()]).await.unwrap();
    let tenant_of = |it: &Header| {
        (
            it.namespace.clone(),
            it.incarnation,
            it.version,
            it.state,
            it.durable(),
            it.horizon,
            it.settings,
            it.succession,
            it.retired.clone(),
        )
    };
    assert_eq!(tenant_of(&after), tenant_of(&before));
    assert_eq!(tidewell_index::list_names(&store).await.unwrap(), [tenant()]);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_loses_its_name_keys_may_still_be_running() {
    let site = Site::new(1, 1).await;
    lose_all(&site.live, keys::NAMES);
    let outcome = adopt(&site.live.store(), LIVE, None).await;
    assert!(matches!(outcome, Err(BackupError::MayBeRunning { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_name_that_an_adoption_leaves_vacant_passes_on_the_tokens_issued_since() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    owner::delete(&site.live.store(), 9, None).await;
    site.back_up().await;
    let store = site.vault.store();
    let before = store.unix_ms();
    adopt(&store, VAULT, None).await.unwrap();
    let vacated = tidewell_index::lookup(&store, &tenant(), &[])
        .await
        .unwrap()
        .head
        .unwrap()
        .unwrap()
        .succession
        .deleted_unix_ms;
    assert!((before..=store.unix_ms()).contains(&vacated), "{vacated}");
}

#[tokio::test(start_paused = true)]
async fn an_adopted_tenants_gap_begins_with_the_last_run_that_could_copy_it() {
    let site = Site::new(1, 1).await;
    let copied = site.vault.store().unix_ms();
    site.back_up().await;
    site.live.plant(&site.live.head_key(&tenant()), "rotten");
    for _ in 0..2 {
        tokio::time::sleep(Duration::from_hours(1)).await;
        assert_eq!(site.back_up().await.failed.len(), 1);
    }
    let adopted = site.vault.store().unix_ms();
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    let gaps = head(&site.vault, &[]).await.unwrap().token_rule().gaps;
    let issued = [copied - 1, copied + 1000, adopted - 1, adopted + 1000];
    assert_eq!(issued.map(|unix_ms| gaps.contains(unix_ms)), [false, true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_the_adopted_backup_lacks_takes_no_token_of_the_former_cluster() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let store = site.vault.store();
    let before = store.unix_ms();
    let cluster_id = adopt(&store, VAULT, None).await.unwrap().id;
    check_label(&store, &Membership { cluster_id, url: VAULT, name: None }).await.unwrap();
    let (name, generation) = ("younger".parse().unwrap(), tidewell_types::Generation(1 << 50));
    let attached = tidewell_index::attach(&store, &name, generation, Default::default()).await;
    let create = tidewell_index::TenantChange::Create(Default::default());
    let created = attached.unwrap().change(create, None).await.unwrap();
    let from = created.index().header().succession.tokens_from_unix_ms;
    assert!((before..=store.unix_ms()).contains(&from), "{from}");
}
