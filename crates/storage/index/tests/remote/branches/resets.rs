//! A branch stays one tenant, with its own settings, through resets and restores.

use tidewell_index::{Force, lookup, read_index};

use super::*;
use crate::owner::restore_of;

pub async fn reset(bucket: &Arc<TestBucket>, parent: &mut Owner, child: &str) -> Owner {
    let attached = attach_next(bucket, child).await;
    let TenantChange::Branch { parent, loan, .. } = lend(parent, &attached, 0).await else {
        unreachable!()
    };
    let grace = Some(DEFAULT_GRACE);
    let change = TenantChange::Reset { parent, loan, may_change_parent: false, grace };
    Owner { store: bucket.store(), committer: attached.change(change, None).await.unwrap() }
}

fn kept(owner: &Owner) -> Vec<u64> {
    owner.committer.index().header().kept_states().map(|it| it.incarnation.0).collect()
}

#[tokio::test(start_paused = true)]
async fn a_purge_gives_up_the_states_that_resets_replaced_and_spares_an_earlier_tenant() {
    for how in ["at once", "after a deletion", "by force"] {
        let bucket = TestBucket::new(1);
        let mut parent = parent(&bucket).await;
        branch(&bucket, &mut parent, "b", 20).await;
        let earlier = kept(&change(&bucket, "b", DELETE).await);
        branch(&bucket, &mut parent, "b", 20).await;
        reset(&bucket, &mut parent, "b").await;
        change(&bucket, "b", rewind(Rewind::To(Lsn(30)))).await;
        let last = reset(&bucket, &mut parent, "b").await;
        assert_eq!(kept(&last).len(), 4);
        let purged = match how {
            "at once" => change(&bucket, "b", PURGE).await,
            "after a deletion" => {
                change(&bucket, "b", DELETE).await;
                let incarnation = last.committer.index().incarnation();
                change(&bucket, "b", TenantChange::Purge(incarnation)).await
            }
            _ => {
                let (store, name) = (bucket.store(), name("b"));
                let etag = lookup(&store, &name, &[]).await.unwrap().etag;
                let force = Some(Force { etag: etag.as_deref() });
                let options = AttachOptions { force, ..AttachOptions::default() };
                let generation = Generation(bucket.seconds() * 1000);
                let attached = attach(&store, &name, generation, options).await.unwrap();
                Owner { committer: attached.change(PURGE, None).await.unwrap(), store }
            }
        };
        assert_eq!(kept(&purged), earlier, "{how}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_a_replaced_state_takes_the_earlier_ones_and_spares_the_later() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    branch(&bucket, &mut parent, "b", 20).await;
    let meant = reset(&bucket, &mut parent, "b").await.committer.index().incarnation();
    let later = reset(&bucket, &mut parent, "b").await.committer.index().incarnation();
    change(&bucket, "b", DELETE).await;
    assert_eq!(kept(&change(&bucket, "b", TenantChange::Purge(meant)).await), [later.0]);
}

#[tokio::test(start_paused = true)]
async fn a_reset_keeps_a_retention_that_is_shorter_than_the_parents() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    let settings = TenantSettings { retention: Retention::Seconds(60), ..Default::default() };
    let edit = Edit { settings: Some(settings), ..Edit::default() };
    branch(&bucket, &mut parent, "b", 20).await.commit(edit).await.unwrap();
    assert_eq!(reset(&bucket, &mut parent, "b").await.committer.index().settings(), settings);
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_is_restored_from_a_copy_is_still_its_parents_branch() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    let source_of = |owner: &Owner| owner.committer.index().header().source.clone();
    let source = source_of(&branch(&bucket, &mut parent, "b", 20).await);
    let copy = read_index(&bucket.store(), &name("b")).await.unwrap();
    reset(&bucket, &mut parent, "b").await;
    assert_eq!(source_of(&change(&bucket, "b", restore_of(&bucket, copy)).await), source);

    let unrelated = read_index(&bucket.store(), &tenant()).await.unwrap();
    let restored = source_of(&change(&bucket, "b", restore_of(&bucket, unrelated)).await).unwrap();
    assert_eq!((restored.namespace, restored.branch_point), (source.unwrap().namespace, Lsn(0)));
    reset(&bucket, &mut parent, "b").await;
}
