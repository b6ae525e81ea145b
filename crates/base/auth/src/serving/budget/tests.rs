use super::*;

fn lease_of(budget: &Budget, tenant: &str) -> BudgetLease {
    budget.lease(&crate::Scope::Write(tenant.parse().unwrap()).into(), CancellationToken::new())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_gets_half_however_many_leases_it_takes_and_gives_it_all_back() {
    let budget = Budget::new(1000);
    let flood = |name: &str| -> Vec<BudgetLease> {
        let take = || {
            let mut lease = lease_of(&budget, name);
            lease.grow(10).ok().map(|()| lease)
        };
        std::iter::from_fn(take).collect()
    };
    let floods = [flood("first"), flood("second")];
    assert_eq!(floods.each_ref().map(Vec::len), [50, 25]);
    drop(floods);
    assert!(budget.used() == 0 && budget.0.lock().callers.is_empty());
}

#[test]
fn ten_floods_of_any_size_leave_room_for_an_ordinary_append() {
    for piece_bytes in [64 << 10, 1 << 20, 4 << 20, 6 << 20] {
        let (budget, mut floods) = (Budget::new(192 << 20), Vec::new());
        for flood in 0..10 {
            let mut lease = lease_of(&budget, &format!("t{flood}"));
            while lease.grow(piece_bytes).is_ok() {}
            floods.push(lease);
        }
        assert_eq!(lease_of(&budget, "calm").grow(4 << 20), Ok(()));
    }
}

/// Each of `floods` tenants takes all the leases of `piece_bytes` that it can, twice over. As in a
/// server, a lease is dropped once it has been displaced.
fn flood(budget: &Budget, floods: usize, piece_bytes: u64) -> Vec<BudgetLease> {
    let mut leases = Vec::<BudgetLease>::new();
    for flood in (0..floods).chain(0..floods) {
        loop {
            let mut lease = lease_of(budget, &format!("t{flood}"));
            let is_granted = lease.grow(piece_bytes).is_ok();
            assert!(budget.used() <= 192 << 20);
            leases.retain(|lease| !lease.eviction.is_cancelled());
            if !is_granted {
                break;
            }
            leases.push(lease);
        }
    }
    leases
}

#[test]
fn twenty_floods_leave_room_for_an_ordinary_append() {
    for (floods, piece_kib) in [20, 35].into_iter().flat_map(|floods| {
        [64, 1 << 10, 4 << 10, 5 << 10, 6 << 10, 60 << 10].map(|piece_kib| (floods, piece_kib))
    }) {
        let budget = Budget::new(192 << 20);
        let leases = flood(&budget, floods, piece_kib << 10);
        assert_eq!(lease_of(&budget, "calm").grow(4 << 20), Ok(()), "{floods} {piece_kib}");
        drop(leases);
        let Accounts { used, leaving, callers, .. } = &*budget.0.lock();
        assert_eq!((*used, *leaving, callers.len()), (0, 0, 0));
    }
}

#[test]
fn five_hundred_floods_leave_room_for_a_small_append() {
    for piece_bytes in [64 << 10, 300 << 10, 4 << 20] {
        let budget = Budget::new(192 << 20);
        let _leases = flood(&budget, 500, piece_bytes);
        assert_eq!(lease_of(&budget, "calm").grow(128 << 10), Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn ordinary_appends_do_not_displace_each_other() {
    let budget = Budget::new(192 << 20);
    let leases = Vec::from_iter((0..100).map(|writer| {
        let mut lease = lease_of(&budget, &format!("t{writer}"));
        _ = lease.grow((4 << 20) - 1000 * writer);
        lease
    }));
    assert!(leases.iter().all(|lease| !lease.eviction.is_cancelled()));
}

#[tokio::test(start_paused = true)]
async fn a_cut_bounds_further_leases_and_displaces_no_append_that_is_under_way() {
    let budget = Budget::new(192 << 20);
    let mut large = lease_of(&budget, "large");
    large.grow(64 << 20).unwrap();
    budget.cut_by(75);
    let floods = flood(&budget, 100, 1 << 20);
    assert!((40..=48).contains(&floods.len()) && !large.eviction.is_cancelled());
    drop((floods, large));
    assert!(lease_of(&budget, "large").grow(64 << 20).is_err());
    budget.cut_by(0);
    assert_eq!(lease_of(&budget, "large").grow(96 << 20), Ok(()));
}

/// What each of so many tenants can take, in leases of each of these sizes.
fn hog(budget: &Budget, tenants: usize, sizes_mib: &[u64]) -> Vec<BudgetLease> {
    let pieces = (0..tenants).flat_map(|tenant| sizes_mib.iter().map(move |mib| (tenant, mib)));
    let take = |(tenant, mib): (usize, &u64)| {
        let mut lease = lease_of(budget, &format!("t{tenant}"));
        lease.grow(mib << 20).ok().map(|()| lease)
    };
    pieces.filter_map(take).collect()
}

#[test]
fn one_flood_leaves_room_for_the_largest_frame_and_then_for_an_ordinary_one() {
    for sizes_mib in [&[96][..], &[64, 32], &[1; 200]] {
        let budget = Budget::new(192 << 20);
        let (_flood, mut large) = (hog(&budget, 1, sizes_mib), lease_of(&budget, "large"));
        assert_eq!(budget.used(), 96 << 20);
        assert_eq!(large.grow((64 << 20) + 1000), Ok(()));
        assert!(lease_of(&budget, "large").grow(1 << 20).is_err());
        assert_eq!(lease_of(&budget, "calm").grow(4 << 20), Ok(()));
        assert!(!large.eviction.is_cancelled());
    }
}

#[test]
fn one_flood_leaves_room_for_a_large_json_body() {
    let budget = Budget::new(192 << 20);
    let (_flood, mut body) = (hog(&budget, 1, &[96]), lease_of(&budget, "large"));
    (0..33).try_for_each(|_| body.grow(1 << 20)).unwrap();
}

#[test]
fn two_unfinished_large_appends_leave_room_for_a_third() {
    let budget = Budget::new(192 << 20);
    let _floods = hog(&budget, 2, &[64]);
    lease_of(&budget, "large").grow(6 << 20).unwrap();
}

#[tokio::test(start_paused = true)]
async fn fifty_unfinished_appends_leave_room_for_another() {
    let budget = Budget::new(192 << 20);
    let leases = flood(&budget, 50, 4 << 20);
    tokio::time::advance(std::time::Duration::from_secs(2)).await;
    lease_of(&budget, "calm").grow(4 << 20).unwrap();
    assert_eq!(leases.iter().filter(|lease| lease.eviction.is_cancelled()).count(), 1);
}

#[test]
fn an_administrators_held_appends_leave_room_for_its_modest_answer() {
    let (budget, token) = (Budget::new(192 << 20), CancellationToken::new);
    let hold = || {
        let mut lease = budget.lease(&CallerId::ADMIN, token());
        lease.grow(512 << 10).ok().map(|()| lease)
    };
    let _held = Vec::from_iter(std::iter::from_fn(hold));
    assert_eq!(budget.lease_for_answer(&CallerId::ADMIN, token()).grow(1 << 20), Ok(()));
}
