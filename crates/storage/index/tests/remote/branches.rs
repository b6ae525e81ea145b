//! Branches and rewinds. The bucket checks after every write that no index names a missing object.

pub mod resets;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tidewell_index::testing::{Kind, TestBucket, take_over};
use tidewell_index::{
    AttachOptions, Attached, Borrower, ChangeError, CommitError, Committer, DEFAULT_GRACE, Edit,
    MOST_BORROWERS, Rewind, ScrubOptions, TenantChange, attach, check_restorable, keys, scrub,
    write_borrower_key,
};
use tidewell_layer::Namespace;
use tidewell_types::{
    ErrorCode, Generation, Lsn, Retention, TenantName, TenantSettings, UsageCounts,
};
use tokio::time::sleep;

use crate::owner::{Owner, PAST_THE_DELAY, force, start_deleter, tenant, until_caught};

const PURGE: TenantChange = TenantChange::Delete { grace: None };
const DELETE: TenantChange = TenantChange::Delete { grace: Some(DEFAULT_GRACE) };
const RELEASE: TenantChange = TenantChange::Release { expire_by_seconds: None };

fn name(name: &str) -> TenantName {
    name.parse().unwrap()
}

fn rewind(to: Rewind) -> TenantChange {
    TenantChange::Rewind { to, grace: Some(DEFAULT_GRACE) }
}

/// The tenant `t`, which has a chunk, images, and inline layers at both ends. It ends at 3020.
async fn parent(bucket: &Arc<TestBucket>) -> Owner {
    bucket.audit_every_write();
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush_inline().await;
    owner.flush(300).await;
    owner.image(20).await;
    owner.flush_inline().await;
    owner
}

async fn attach_next(bucket: &Arc<TestBucket>, tenant: &str) -> Attached {
    let tenant = name(tenant);
    let is_used = !bucket.index_numbers(&tenant).is_empty();
    let last = if is_used { bucket.head_of(&tenant).generation.0 } else { 0 };
    attach(&bucket.store(), &tenant, Generation(last + 1), AttachOptions::default()).await.unwrap()
}

async fn try_change(
    bucket: &Arc<TestBucket>,
    tenant: &str,
    change: TenantChange,
) -> Result<Owner, ChangeError> {
    let committer = attach_next(bucket, tenant).await.change(change, None).await?;
    Ok(Owner { store: bucket.store(), committer })
}

async fn change(bucket: &Arc<TestBucket>, tenant: &str, change: TenantChange) -> Owner {
    try_change(bucket, tenant, change).await.unwrap()
}

async fn lend(parent: &mut Owner, child: &Attached, lsn: u64) -> TenantChange {
    let lender = parent.committer.index().namespace().clone();
    let (tenant, created) = (child.header().tenant().clone(), child.header().generation);
    let borrower =
        Borrower { lender: lender.clone(), child: Arc::new(Namespace { tenant, created }) };
    write_borrower_key(&parent.store, &borrower).await;
    parent.commit(Edit { lend: Some(Box::new(borrower)), ..Edit::default() }).await.unwrap();
    TenantChange::Branch {
        parent: lender.tenant.clone(),
        loan: parent.receipt(),
        lsn: Lsn(lsn),
        is_at_end: false,
    }
}

pub async fn branch(bucket: &Arc<TestBucket>, parent: &mut Owner, child: &str, lsn: u64) -> Owner {
    let attached = attach_next(bucket, child).await;
    let change = lend(parent, &attached, lsn).await;
    Owner { store: bucket.store(), committer: attached.change(change, None).await.unwrap() }
}

/// Replaces all that the tenant names by one layer of its own, and deletes what that allows.
async fn rewrite(owner: &mut Owner) {
    let mut edit = Edit { remove: owner.strata(), ..Edit::default() };
    let layer = owner.upload(&mut edit).await;
    edit.add.push(crate::owner::stratum(0, owner.durable(), [layer]));
    let (deleter, _running) = start_deleter(&owner.store);
    deleter.enqueue(owner.commit(edit).await.unwrap(), |_| ()).done().await;
    owner.commit(Edit::default()).await.unwrap();
    sleep(PAST_THE_DELAY).await;
}

/// Returns how much is left.
async fn sweep(committer: &Committer) -> u64 {
    sleep(PAST_THE_DELAY).await;
    committer.sweeper().sweep().await.unwrap().left
}

fn objects_of(bucket: &TestBucket, tenant: &str) -> usize {
    bucket.keys().iter().filter(|key| key.starts_with(&keys::objects_of(&name(tenant)))).count()
}

#[track_caller]
fn assert_whole(bucket: &TestBucket) {
    assert_eq!(bucket.dangling(), Vec::<String>::new());
}

fn refusal<T>(result: Result<T, ChangeError>) -> ErrorCode {
    match result.map(drop) {
        Err(ChangeError::Refused(error)) => error.code,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_ends_inside_its_parents_layer_and_uploads_no_layer() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    for (lsn, strata) in [(0, 0), (5, 1), (10, 1), (20, 3), (25, 4), (3020, 303)] {
        bucket.take_log();
        let child = branch(&bucket, &mut parent, &format!("at{lsn}"), lsn).await;
        assert_eq!((child.durable(), child.strata().len()), (lsn, strata));
        for (own, lent) in child.strata().iter().zip(parent.strata()) {
            assert_eq!((own.tiles(), own.end()), (lent.tiles(), lent.end().min(Lsn(lsn))));
        }
        let is_layer = |key: &str| keys::parse_object(key).is_some() && !key.ends_with(".chunk");
        assert!(!bucket.take_log().iter().any(|request| is_layer(&request.key)));
        let marks = child.committer.index().recent_marks();
        assert!(lsn == 0 || !parent.committer.index().recent_marks().contains(&marks[0]));
    }
    assert_whole(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_branch_needs_an_index_that_lists_it_and_covers_its_position() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    parent.collect(20).await;
    for (lsn, code) in [(19, ErrorCode::BelowHorizon), (3021, ErrorCode::Invalid)] {
        let attached = attach_next(&bucket, "child").await;
        let change = lend(&mut parent, &attached, lsn).await;
        assert_eq!(refusal(attached.change(change, None).await), code);
    }
    let for_an_earlier_attachment =
        lend(&mut parent, &attach_next(&bucket, "child").await, 30).await;
    let late = try_change(&bucket, "child", for_an_earlier_attachment).await;
    assert_eq!(refusal(late), ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_parent_keeps_what_is_borrowed_and_frees_it_once_the_branch_has_let_go() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    let mut child = branch(&bucket, &mut parent, "child", 105).await;
    rewrite(&mut parent).await;
    sweep(&parent.committer).await;
    // Ten deltas, two images, the borrower's key, and the parent's one layer.
    assert_eq!(objects_of(&bucket, "t"), 14);
    assert!(!parent.committer.sweeper().has_borrowers_to_drop());
    let report = scrub(&bucket.store(), &ScrubOptions::default(), |_, _| ()).await.unwrap();
    assert!(report.is_sound() && report.orphans.is_empty(), "{report:?}");
    check_restorable(&bucket.store(), &name("child"), child.receipt().number).await.unwrap();

    rewrite(&mut child).await;
    assert_eq!(objects_of(&bucket, "t"), 14, "a branch must not delete its parent's layers");
    sweep(&parent.committer).await;
    assert_eq!(objects_of(&bucket, "t"), 1);
    parent.commit(Edit::default()).await.unwrap();
    assert!(!parent.committer.index().header().may_have_borrowers());
    assert_whole(&bucket);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_swept_while_a_branch_holds_its_loan_and_a_later_attach_ends_that() {
    for is_made in [true, false] {
        let bucket = TestBucket::new(1);
        let mut parent = parent(&bucket).await;
        let attached = attach_next(&bucket, "child").await;
        let branch = lend(&mut parent, &attached, 3020).await;
        let purged = change(&bucket, "t", PURGE).await;
        let before = objects_of(&bucket, "t");
        assert!(sweep(&purged.committer).await > 0);
        assert_eq!(objects_of(&bucket, "t"), before);
        if !is_made {
            change(&bucket, "child", RELEASE).await;
        }
        assert_eq!(attached.change(branch, None).await.is_ok(), is_made);
        assert_eq!(sweep(&purged.committer).await > 0, is_made);
        assert_eq!(objects_of(&bucket, "t") > 0, is_made);
        assert_whole(&bucket);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_stalls_deletes_nothing_of_a_branch_that_is_made_meanwhile() {
    let bucket = TestBucket::new(1);
    let stalled = bucket.client();
    drop(parent(&bucket).await);
    let mut parent = Owner::attach(stalled.store(), 2).await;
    branch(&bucket, &mut parent, "first", 10).await;
    let hold = stalled.hold(|it| it.kind == Kind::Get && it.key.starts_with("index/first/"));
    let sweeper = parent.committer.sweeper();
    let mut sweeping = pin!(sweeper.sweep());
    until_caught(&hold, &mut sweeping).await;
    branch(&bucket, &mut parent, "second", 3020).await;
    let mut edit = Edit { remove: parent.strata(), ..Edit::default() };
    let layer = parent.upload(&mut edit).await;
    edit.add.push(crate::owner::stratum(0, 3020, [layer]));
    parent.commit(edit).await.unwrap();
    hold.release();
    sweeping.await.unwrap();
    assert_whole(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_grandchild_outlives_both_ancestors_and_their_names_and_the_last_purge_leaves_nothing() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    let mut child = branch(&bucket, &mut parent, "child", 3015).await;
    child.flush(2).await;
    drop(branch(&bucket, &mut child, "grandchild", 3030).await);
    drop((parent, child));
    for ancestor in ["child", "t"] {
        sweep(&change(&bucket, ancestor, PURGE).await.committer).await;
        change(&bucket, ancestor, RELEASE).await;
        let namesake = change(&bucket, ancestor, TenantChange::Create(Default::default())).await;
        sweep(&namesake.committer).await;
    }
    // Only a retired index names the layers now.
    change(&bucket, "grandchild", DELETE).await;
    for ancestor in ["child", "t"] {
        assert!(sweep(&change(&bucket, ancestor, PURGE).await.committer).await > 0);
    }
    change(&bucket, "grandchild", TenantChange::Undelete(None)).await;
    assert_whole(&bucket);

    for tenant in ["grandchild", "t", "child"] {
        assert_eq!(sweep(&change(&bucket, tenant, PURGE).await.committer).await, 0);
        assert_eq!(objects_of(&bucket, tenant), 0);
        assert!(
            !change(&bucket, tenant, RELEASE).await.committer.index().header().may_have_borrowers()
        );
    }
    assert_eq!(bucket.orphans(), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn a_repeated_purge_costs_the_same_however_long_the_chain_to_its_last_borrower() {
    let mut costs = Vec::new();
    for depth in [2, 20] {
        let bucket = TestBucket::new(1);
        let mut last = parent(&bucket).await;
        for number in 1..=depth {
            last = branch(&bucket, &mut last, &format!("b{number}"), 3020).await;
        }
        for number in 1..depth {
            change(&bucket, &format!("b{number}"), PURGE).await;
        }
        let root = change(&bucket, "t", PURGE).await.committer;
        let lent = sweep(&root).await;
        bucket.take_log();
        assert!(sweep(&root).await == lent && lent > 0);
        costs.push(bucket.take_log().len());

        // A branch that the last sweep has not seen becomes the only holder.
        let mut heir = branch(&bucket, &mut last, "heir", 3020).await;
        rewrite(&mut last).await;
        assert_eq!(sweep(&root).await, lent);
        assert_whole(&bucket);
        rewrite(&mut heir).await;
        assert_eq!(sweep(&root).await, 0);
    }
    assert_eq!(costs[0], costs[1]);
}

#[tokio::test(start_paused = true)]
async fn a_branch_can_be_branched_back_to_its_deleted_parents_name() {
    let bucket = TestBucket::new(1);
    let mut child = branch(&bucket, &mut parent(&bucket).await, "child", 3020).await;
    change(&bucket, "t", PURGE).await;
    let mut again = branch(&bucket, &mut child, "t", 2000).await;
    let mut last = branch(&bucket, &mut again, "last", 1000).await;
    rewrite(&mut child).await;
    rewrite(&mut again).await;
    for owner in [&mut again, &mut child] {
        for _ in 0..2 {
            sweep(&owner.committer).await;
            owner.commit(Edit::default()).await.unwrap();
        }
    }
    assert_whole(&bucket);
    rewrite(&mut last).await;
    sweep(&again.committer).await;
    assert_eq!(objects_of(&bucket, "t"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_branch_whose_head_is_unreadable_stops_its_parents_sweep() {
    let bucket = TestBucket::new(1);
    let mut parent = parent(&bucket).await;
    branch(&bucket, &mut parent, "child", 3020).await;
    rewrite(&mut parent).await;
    bucket.plant(&bucket.head_key(&name("child")), vec![7; 100]);
    let before = bucket.keys();
    assert!(sweep(&parent.committer).await > 0);
    assert_eq!(bucket.keys(), before);
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_loses_its_newest_indexes_costs_its_own_branch_no_layer() {
    // It has kept its attach index, the loan, and the two commits of a rewrite.
    for lost in 1..=4 {
        let bucket = TestBucket::new(1);
        let mut parent = parent(&bucket).await;
        let mut child = branch(&bucket, &mut parent, "child", 105).await;
        branch(&bucket, &mut child, "grandchild", 105).await;
        rewrite(&mut child).await;
        rewrite(&mut parent).await;
        assert_eq!(bucket.index_numbers(&name("child")).len(), 4);
        (0..lost).for_each(|_| bucket.lose(&bucket.head_key(&name("child"))));
        sweep(&parent.committer).await;
        assert!(!parent.committer.sweeper().has_borrowers_to_drop());
        assert_whole(&bucket);
    }
}

#[tokio::test(start_paused = true)]
async fn a_middle_generation_that_is_deleted_by_force_still_leads_the_walk_to_its_branch() {
    let bucket = TestBucket::new(1);
    let mut root = branch(&bucket, &mut parent(&bucket).await, "root", 3020).await;
    root.flush(2).await;
    change(&bucket, "t", PURGE).await;
    let mut middle = branch(&bucket, &mut root, "t", 3040).await;
    branch(&bucket, &mut middle, "last", 3040).await;
    rewrite(&mut root).await;
    bucket.lose(&bucket.head_key(&tenant()));
    let forced = force(&bucket.store(), 1000 * bucket.seconds(), &[middle.receipt()]).await;
    assert!(sweep(&root.committer).await > 0, "a damaged head must stop the walk");
    let tombstone = forced.unwrap().change(PURGE, None).await.unwrap();
    sweep(&root.committer).await;
    sweep(&tombstone).await;
    assert_whole(&bucket);

    change(&bucket, "last", PURGE).await;
    sweep(&root.committer).await;
    assert_eq!(sweep(&tombstone).await, 0);
    assert_eq!((objects_of(&bucket, "root"), objects_of(&bucket, "t")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_is_restored_keeps_what_it_lent_from_the_history_that_it_gave_up() {
    let bucket = TestBucket::new(1);
    branch(&bucket, &mut parent(&bucket).await, "child", 3020).await;
    let for_good = TenantChange::Rewind { to: Rewind::To(Lsn(15)), grace: None };
    let mut parent = change(&bucket, "t", for_good).await;
    rewrite(&mut parent).await;
    // Only the index that the branch's own restore retires names the later layers now.
    rewrite(&mut change(&bucket, "child", rewind(Rewind::To(Lsn(5)))).await).await;
    sweep(&parent.committer).await;
    assert_eq!(change(&bucket, "child", rewind(Rewind::Undo)).await.durable(), 3020);
    assert_whole(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_the_loss_of_a_layer_that_only_a_branch_names() {
    // The first layer is inline, and the second is not.
    for stratum in 0..2 {
        let bucket = TestBucket::new(1);
        let child = branch(&bucket, &mut parent(&bucket).await, "child", 105).await;
        change(&bucket, "t", PURGE).await;
        bucket.lose(&child.strata()[stratum].tiles()[0].layer.key());
        let report = scrub(&bucket.store(), &ScrubOptions::default(), |_, _| ()).await.unwrap();
        assert!(!report.is_sound(), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_deletion_keeps_the_branches_that_only_the_lost_index_listed() {
    for is_unreadable in [true, false] {
        let bucket = TestBucket::new(1);
        let mut parent = parent(&bucket).await;
        branch(&bucket, &mut parent, "child", 3020).await;
        match is_unreadable {
            true => bucket.plant(&bucket.head_key(&tenant()), vec![7; 100]),
            false => bucket.lose(&bucket.head_key(&tenant())),
        }
        let forced = force(&bucket.store(), 1000 * bucket.seconds(), &[parent.receipt()]).await;
        drop(parent);
        let tombstone = forced.unwrap().change(PURGE, None).await.unwrap();
        assert!(sweep(&tombstone).await > 0);
        assert_whole(&bucket);
        change(&bucket, "child", PURGE).await;
        sweep(&tombstone).await;
        assert_eq!(objects_of(&bucket, "t"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewind_keeps_what_it_replaces_so_that_it_can_be_undone_and_redone() {
    let bucket = TestBucket::new(1);
    let original = parent(&bucket).await.strata();
    assert_eq!(refusal(try_change(&bucket, "t", rewind(Rewind::Undo)).await), ErrorCode::Conflict);
    let too_late = try_change(&bucket, "t", rewind(Rewind::To(Lsn(3021)))).await;
    assert_eq!(refusal(too_late), ErrorCode::Invalid);

    let mut rewound = change(&bucket, "t", rewind(Rewind::To(Lsn(15)))).await;
    rewound.flush(1).await;
    rewrite(&mut rewound).await;
    sweep(&rewound.committer).await;
    let undone = change(&bucket, "t", rewind(Rewind::Undo)).await;
    assert_eq!(undone.strata(), original);
    assert!(undone.committer.index().incarnation() > rewound.committer.index().incarnation());
    sweep(&undone.committer).await;
    assert_eq!(change(&bucket, "t", rewind(Rewind::Undo)).await.strata(), rewound.strata());
    let reloaded = take_over(&bucket.store(), &tenant(), Generation(99)).await.unwrap();
    assert_eq!(reloaded.index().header().retired.len(), 1);
    assert_whole(&bucket);
}

#[tokio::test(start_paused = true)]
async fn an_undo_never_reaches_an_earlier_tenant_of_the_name() {
    let bucket = TestBucket::new(1);
    parent(&bucket).await;
    change(&bucket, "t", rewind(Rewind::To(Lsn(15)))).await;
    change(&bucket, "t", DELETE).await;
    let undo = || try_change(&bucket, "t", rewind(Rewind::Undo));
    assert_eq!(refusal(undo().await), ErrorCode::NoSuchTenant);
    change(&bucket, "t", TenantChange::Create(Default::default())).await;
    assert_eq!(refusal(undo().await), ErrorCode::Conflict);
}

/// Whoever bills starts each new value of `created` from zero.
#[tokio::test(start_paused = true)]
async fn usage_is_kept_for_exactly_as_long_as_the_tenant_keeps_its_namespace() {
    let bucket = TestBucket::new(1);
    let mut owner = parent(&bucket).await;
    let used =
        UsageCounts { reads: 1, log_bytes: 2, store_requests: 3, commits: 4, other_requests: 5 };
    owner.commit(Edit { used, ..Edit::default() }).await.unwrap();
    let original = owner.committer.index().clone();
    let restore = || TenantChange::Restore {
        named_until_unix_ms: None,
        store: bucket.store(),
        index: original.clone(),
        grace: None,
    };
    let after = async |next| {
        let index = change(&bucket, "t", next).await.committer.index().clone();
        (index.namespace() == original.namespace(), index.header().usage)
    };
    for next in [rewind(Rewind::To(Lsn(15))), rewind(Rewind::Undo), restore()] {
        assert_eq!(after(next).await, (true, used));
    }
    after(DELETE).await;
    assert_eq!(after(TenantChange::Undelete(None)).await, (true, used));
    after(DELETE).await;
    assert_eq!(after(restore()).await, (false, UsageCounts::default()));
}

#[tokio::test(start_paused = true)]
async fn each_tenant_of_a_name_can_have_the_most_branches() {
    let bucket = TestBucket::new(1);
    let mut former = Owner::attach(bucket.store(), 1).await;
    former.flush(1).await;
    // Loans whose branches are never made fill the list just as well.
    let lend_to = async |parent: &mut Owner, number: usize| {
        lend_in_vain(parent, &format!("x-{number}"), 1).await
    };
    branch(&bucket, &mut former, "old", 10).await;
    for number in 1..MOST_BORROWERS {
        lend_to(&mut former, number).await.unwrap();
    }
    change(&bucket, "t", PURGE).await;
    let is_borrower = |key: &&String| keys::parse_borrower(key).is_some();
    bucket.keys().iter().filter(is_borrower).for_each(|key| bucket.lose(key));

    let mut next = Owner::attach(bucket.store(), 3).await;
    for number in 0..MOST_BORROWERS {
        lend_to(&mut next, number).await.unwrap();
    }
    lend_to(&mut next, MOST_BORROWERS).await.unwrap_err();
    for child in (0..MOST_BORROWERS).map(|number| name(&format!("x-{number}"))) {
        attach(&bucket.store(), &child, Generation(2), AttachOptions::default()).await.unwrap();
    }
    for _ in 0..2 {
        assert_eq!(sweep(&next.committer).await, 0);
        next.commit(Edit::default()).await.unwrap();
    }
    sweep(&change(&bucket, "t", PURGE).await.committer).await;
    assert_whole(&bucket);
}

/// Lists a borrower that is never made.
async fn lend_in_vain(parent: &mut Owner, child: &str, generation: u64) -> Result<(), CommitError> {
    let child = Arc::new(Namespace { tenant: name(child), created: Generation(generation) });
    let borrower = Borrower { lender: parent.committer.index().namespace().clone(), child };
    parent.commit(Edit { lend: Some(Box::new(borrower)), ..Edit::default() }).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn rule_b7_the_earlier_loans_of_a_name_make_room_for_branches_and_keep_their_layers() {
    let bucket = TestBucket::new(1);
    let mut parent = Owner::attach(bucket.store(), 1).await;
    parent.flush(1).await;
    branch(&bucket, &mut parent, "old", 10).await;
    for generation in 1..MOST_BORROWERS as u64 {
        lend_in_vain(&mut parent, &format!("x-{generation}"), 1).await.unwrap();
    }
    lend_in_vain(&mut parent, "new", 1).await.unwrap_err();
    // As a reset does. The branch that has the layers leaves the list.
    lend_in_vain(&mut parent, "old", 11).await.unwrap();
    for child in (1..MOST_BORROWERS).map(|number| name(&format!("x-{number}"))) {
        attach(&bucket.store(), &child, Generation(2), AttachOptions::default()).await.unwrap();
    }
    attach(&bucket.store(), &name("old"), Generation(12), AttachOptions::default()).await.unwrap();
    sweep(&change(&bucket, "t", PURGE).await.committer).await;
    assert_whole(&bucket);

    let mut next = Owner::attach(bucket.store(), 3).await;
    for generation in 1..=MOST_BORROWERS as u64 {
        lend_in_vain(&mut next, "often-reset", generation).await.unwrap();
    }
    lend_in_vain(&mut next, "new", 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_restore_takes_back_a_setting_or_shortens_the_retention() {
    let bucket = TestBucket::new(1);
    let of = |owner: Owner| owner.committer.index().settings();
    let settings = |megabytes: u64, seconds| TenantSettings {
        layer_bytes: Some(megabytes << 20),
        retention: Retention::Seconds(seconds),
        ..TenantSettings::default()
    };
    let set = async |mut owner: Owner, settings| {
        owner.commit(Edit { settings: Some(settings), ..Edit::default() }).await.unwrap();
        let index = owner.committer.index().clone();
        TenantChange::Restore {
            named_until_unix_ms: None,
            store: bucket.store(),
            index,
            grace: Some(DEFAULT_GRACE),
        }
    };
    let undo = async || of(change(&bucket, "t", rewind(Rewind::Undo)).await);
    let earlier = set(Owner::attach(bucket.store(), 1).await, settings(1, 5)).await;
    set(change(&bucket, "t", rewind(Rewind::To(Lsn(0)))).await, settings(2, 90)).await;
    assert_eq!(undo().await, settings(2, 90));
    assert_eq!(of(change(&bucket, "t", earlier).await), settings(2, 90));

    let other = change(&bucket, "other", TenantChange::Create(TenantSettings::default())).await;
    let other = set(other, settings(3, 900)).await;
    assert_eq!(of(change(&bucket, "t", other).await), settings(2, 900));
    assert_eq!(undo().await, settings(2, 90));
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_no_loss_in_a_state_that_is_collected_during_its_second_look() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(300).await;
    let is_layer = |key: &String| owner.strata().iter().any(|it| it.tiles()[0].layer.key() == *key);
    let chunk =
        bucket.keys().into_iter().find(|it| it.starts_with("objects/") && !is_layer(it)).unwrap();
    change(&bucket, "t", DELETE).await;
    // This makes the scrub look again. The first look has read the chunk once.
    bucket.lose(&owner.strata()[0].tiles()[0].layer.key());
    let reads = AtomicU32::new(0);
    let auditor = bucket.client();
    let hold =
        auditor.hold(move |it| it.key == chunk && reads.fetch_add(1, Ordering::Relaxed) == 1);
    let (store, options) = (auditor.store(), ScrubOptions::default());
    let mut scrubbing = pin!(scrub(&store, &options, |_, _| ()));
    until_caught(&hold, &mut scrubbing).await;
    let purge = TenantChange::Purge(owner.committer.index().incarnation());
    sweep(&change(&bucket, "t", purge).await.committer).await;
    hold.release();
    let report = scrubbing.await.unwrap();
    assert!(report.is_sound(), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_tenant_keeps_its_tokens_through_restores_until_another_has_had_its_name() {
    let bucket = TestBucket::new(1);
    let index = Owner::attach(bucket.store(), 1).await.committer.index().clone();
    let restore = TenantChange::Restore {
        named_until_unix_ms: None,
        store: bucket.store(),
        index,
        grace: None,
    };
    let tokens_from = async || {
        change(&bucket, "t", DELETE).await;
        change(&bucket, "t", restore.clone())
            .await
            .committer
            .index()
            .header()
            .succession
            .tokens_from_unix_ms
    };
    assert_eq!([tokens_from().await, tokens_from().await], [0, 0]);
    change(&bucket, "t", DELETE).await;
    change(&bucket, "t", TenantChange::Undelete(None)).await;
    assert_eq!(tokens_from().await, 0);

    change(&bucket, "t", DELETE).await;
    change(&bucket, "t", TenantChange::Create(TenantSettings::default())).await;
    assert!(tokens_from().await > 0);
}

#[tokio::test(start_paused = true)]
async fn another_clusters_tenant_of_the_same_name_takes_no_older_tokens() {
    let (bucket, elsewhere) = (TestBucket::new(1), TestBucket::new(2));
    let index = Owner::attach(elsewhere.store(), 1).await.committer.index().clone();
    Owner::attach(bucket.store(), 1).await;
    change(&bucket, "t", PURGE).await;
    let restore = TenantChange::Restore {
        named_until_unix_ms: None,
        store: elsewhere.store(),
        index,
        grace: None,
    };
    let restored = change(&bucket, "t", restore).await;
    assert!(restored.committer.index().header().succession.tokens_from_unix_ms > 0);
}

#[tokio::test(start_paused = true)]
async fn an_imported_tenants_tokens_do_not_reach_an_earlier_tenant_of_its_generation() {
    let (bucket, elsewhere) = (TestBucket::new(1), TestBucket::new(2));
    let first_of = async |from: &Arc<TestBucket>| {
        let index = Owner::attach(from.store(), 1).await.committer.index().clone();
        TenantChange::Restore { named_until_unix_ms: None, store: from.store(), index, grace: None }
    };
    let (own, imported) = (first_of(&bucket).await, first_of(&elsewhere).await);
    let mut tokens_from = Vec::new();
    for next in [TenantChange::Create(TenantSettings::default()), imported, own] {
        sleep(PAST_THE_DELAY).await;
        change(&bucket, "t", DELETE).await;
        let owner = change(&bucket, "t", next).await;
        tokens_from.push(owner.committer.index().header().succession.tokens_from_unix_ms);
    }
    assert!(tokens_from[2] > tokens_from[1], "{tokens_from:?}");
}
