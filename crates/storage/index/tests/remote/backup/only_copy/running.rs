//! A cluster that runs while its bucket is adopted confirms no commit that the new cluster lacks.

use tidewell_index::{
    AttachError, AttachOptions, Attached, BucketAdopted, Force, LabelWatch, TenantChange, attach,
    lookup,
};
use tidewell_store::Store;
use tidewell_types::{Generation, TenantSettings};

use super::eras::LOCKED;
use super::*;

/// A server of the former cluster, which has read the label as it started.
struct Server {
    process: Arc<TestBucket>,
    store: Store,
    label: LabelWatch,
}

impl Server {
    async fn start(bucket: &Arc<TestBucket>) -> Server {
        let process = bucket.client();
        let (store, label) =
            (Store::new(process.clone(), process.options()), LabelWatch::default());
        read_label(&store, LIVE).await.unwrap();
        label.check(&store).await.unwrap();
        Server { process, store, label }
    }

    /// Attaches above whatever it finds, as a leader would have it do.
    async fn attach(&self, name: &TenantName, is_forced: bool) -> Result<Attached, AttachError> {
        let etag = lookup(&self.store, name, &[]).await.unwrap().etag;
        let force = is_forced.then_some(Force { etag: etag.as_deref() });
        let options = AttachOptions { label: Some(&self.label), force, ..AttachOptions::default() };
        let mut generation = Generation(1);
        loop {
            match attach(&self.store, name, generation, options).await {
                Err(AttachError::Superseded { stored }) => generation = Generation(stored.0 + 1),
                attached => return attached,
            }
        }
    }

    /// Takes a tenant over or creates it, and returns the LSN of a commit if one is confirmed.
    async fn commit(&self, name: &TenantName) -> Option<u64> {
        let attached = self.attach(name, false).await.ok()?;
        let create = TenantChange::Create(TenantSettings::default());
        let committer = match attached.header().state {
            IndexState::Tombstone => attached.change(create, None).await.ok()?,
            _ => attached.load().await.ok()?,
        };
        let mut owner = Owner { store: self.store.clone(), committer };
        owner.commit(owner.plan_inline("paid".into())).await.ok()?;
        Some(owner.durable())
    }
}

async fn durable_lsn(bucket: &Arc<TestBucket>, name: &TenantName) -> Option<u64> {
    read_label(&bucket.store(), LIVE).await.unwrap();
    Some(read_index(&bucket.store(), name).await.ok()?.durable().lsn.0)
}

/// Runs `first` up to its request of this number, then all of `second`, and then the rest of `first`.
/// `None` if `first` makes fewer requests.
async fn interleave<A, B>(
    (process, request): (&TestBucket, usize),
    first: impl Future<Output = A>,
    second: impl Future<Output = B>,
) -> Option<(A, B)> {
    let (pause, mut first) = (pause_at(process, request), Box::pin(first));
    tokio::select! {
        biased;
        () = pause.caught(1) => {}
        _ = &mut first => return None,
    }
    let second = Box::pin(second).await;
    pause.release();
    Some((first.await, second))
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_adoption_at_any_point_of_an_attach_keeps_all_that_is_confirmed() {
    for name in [tenant(), "newcomer".parse().unwrap()] {
        for request in 0.. {
            let bucket = Site::new(1, 1).await.live;
            let (server, store) = (Server::start(&bucket).await, bucket.store());
            let (commit, adoption) = (server.commit(&name), adopt_with(&store, LIVE, LOCKED));
            let outcomes = interleave((&server.process, request), commit, adoption).await;
            let Some((confirmed, adopted)) = outcomes else { break };
            adopted.unwrap();
            assert!(durable_lsn(&bucket, &name).await >= confirmed, "{name} {request}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_attach_at_any_point_of_an_adoption_confirms_only_what_is_carried_over() {
    for name in [tenant(), "newcomer".parse().unwrap()] {
        for request in 0.. {
            let bucket = Site::new_without_era(1, 1).await.live;
            let (server, process) = (Server::start(&bucket).await, bucket.client());
            let store = process.store();
            let (commit, adoption) = (server.commit(&name), adopt_with(&store, LIVE, LOCKED));
            let outcomes = interleave((&process, request), adoption, commit).await;
            let Some((adopted, confirmed)) = outcomes else { break };
            adopted.unwrap();
            assert!(durable_lsn(&bucket, &name).await >= confirmed, "{name} {request}");
            assert_eq!(server.commit(&name).await, None);
            assert_eq!(server.label.adopted().await, BucketAdopted);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_fences_a_forced_attach_and_begins_its_era_above_it() {
    for request in 0.. {
        let bucket = Site::new(1, 1).await.live;
        let (server, process, name) = (Server::start(&bucket).await, bucket.client(), tenant());
        let store = process.store();
        let force = async {
            bucket.set_clock(bucket.seconds() + 5);
            server.attach(&name, true).await
        };
        let outcomes = interleave((&process, request), adopt_with(&store, LIVE, LOCKED), force);
        let Some((adopted, attached)) = outcomes.await else { break };
        let label = match adopted {
            Ok(label) => label,
            Err(_) => adopt_with(&store, LIVE, LOCKED).await.unwrap(),
        };
        if let Ok(attached) = attached {
            assert!(attached.header().generation < label.eras.first_generation(), "{request}");
            assert!(
                attached.change(TenantChange::Delete { grace: None }, None).await.is_err(),
                "{request}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_adoption_stops_a_running_cluster_whatever_becomes_of_its_label() {
    for is_adopted in [false, true] {
        for fate in ["renamed", "damaged", "lost", "left to a backup's"] {
            let site = Site::new(1, 1).await;
            site.back_up().await;
            let (bucket, server) = (&site.live, Server::start(&site.live).await);
            if is_adopted {
                adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
            }
            match fate {
                "renamed" => drop(init_label(&bucket.store(), LIVE, Some("new")).await.unwrap()),
                "damaged" => bucket.plant(&labels_of(bucket)[0], "rotten"),
                _ => labels_of(bucket).iter().for_each(|key| bucket.lose(key)),
            }
            if fate == "left to a backup's" {
                owner::Backup::of(&site.vault).copy_over(bucket);
            }
            assert_eq!(server.commit(&tenant()).await.is_none(), is_adopted, "{fate}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_claim_from_which_a_cluster_came_does_not_stop_it_but_the_next_one_does() {
    for is_backup in [false, true] {
        let site = Site::new(1, 1).await;
        site.back_up().await;
        let (bucket, name) = (if is_backup { &site.vault } else { &site.live }, tenant());
        adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
        let server = Server::start(bucket).await;
        bucket.lose(&labels_of(bucket)[0]);
        assert!(server.commit(&name).await.is_some(), "{is_backup}");

        let (process, claim) = (bucket.client(), labels_of(bucket).len() + 1);
        let store = process.store();
        let fence = process.hold(|it| it.kind == Kind::Put && it.key.starts_with("index/"));
        until_caught(&fence, Box::pin(adopt_with(&store, LIVE, LOCKED))).await;
        assert_eq!(labels_of(bucket).len(), claim);
        assert_eq!(server.label.check(&server.store).await, Err(BucketAdopted), "{is_backup}");
    }
}

/// Adopts the bucket after `fault` has struck the head, of which its owner knows nothing.
async fn assert_owner_is_fenced_after(fault: impl FnOnce(&TestBucket, &str)) -> Arc<TestBucket> {
    let Site { live, owner, .. } = Site::new(1, 1).await;
    fault(&live, &live.head_key(&tenant()));
    adopt_with(&live.store(), LIVE, LOCKED).await.unwrap();
    let mut owner = owner.into_inner();
    let committed = owner.commit(owner.plan_inline("paid".into())).await;
    assert!(committed.is_err(), "the former owner still commits");
    live
}

#[tokio::test(start_paused = true)]
async fn an_adoption_fences_an_owner_whose_head_is_damaged() {
    let bucket = assert_owner_is_fenced_after(|bucket, head| bucket.plant(head, "rotten")).await;
    read_label(&bucket.store(), LIVE).await.unwrap();
    assert!(lookup(&bucket.store(), &tenant(), &[]).await.unwrap().head.is_err());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the former owner still commits")]
async fn an_adoption_fences_an_owner_whose_head_is_lost() {
    assert_owner_is_fenced_after(TestBucket::lose).await;
}

#[tokio::test(start_paused = true)]
async fn the_label_costs_an_attach_one_listing_beside_its_last() {
    let server = Server::start(&Site::new(1, 1).await.live).await;
    server.process.take_log();
    let (name, held) = (tenant(), server.process.hold(|request| request.kind == Kind::Put));
    let mut attach = pin!(server.attach(&name, false));
    until_caught(&held, &mut attach).await;
    let listings = server.process.hold(|request| request.kind == Kind::List);
    held.release();
    tokio::select! {
        () = listings.caught(2) => listings.release(),
        _ = &mut attach => panic!("it has not listed twice"),
    }
    attach.await.unwrap();
    let log = server.process.take_log();
    assert_eq!(log.iter().filter(|request| request.key.starts_with("label/")).count(), 1);
}
