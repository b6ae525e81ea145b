use std::net::{Ipv4Addr, Ipv6Addr};

use futures::FutureExt;
use tokio::time::timeout;

use super::*;
use crate::scope::Scope;

const HOME: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// A connection that does nothing, until it is evicted.
fn hold_idle(permit: ConnectionPermit) -> CancellationToken {
    let eviction = permit.eviction();
    tokio::spawn(async move { permit.eviction().cancelled().await });
    eviction
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_takes_the_permit_of_the_oldest_stranger_once_its_grace_is_over() {
    let (limiter, start) = (ConnectionLimiter::new(4), Instant::now());
    let [mut claimed, mut idle] = [limiter.acquire(HOME).await, limiter.acquire(HOME).await];
    claimed
        .claim(&CallerId::ADMIN, Duration::MAX)
        .and(idle.claim(&CallerId::ADMIN, Duration::MAX))
        .unwrap();
    idle.release();
    let evictions =
        [claimed, idle, limiter.acquire(HOME).await, limiter.acquire(HOME).await].map(hold_idle);
    let _newcomer = limiter.acquire(HOME).await;
    assert_eq!(evictions.map(|it| it.is_cancelled()), [false, false, true, false]);
    assert!(start.elapsed() >= GRACE);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_waits_for_a_claimed_permit_until_its_connection_is_idle() {
    let limiter = ConnectionLimiter::new(1);
    let mut busy = limiter.acquire(HOME).await;
    busy.claim(&CallerId::ADMIN, Duration::MAX).unwrap();
    let mut newcomer = Box::pin(limiter.acquire(HOME));
    assert!(timeout(100 * GRACE, &mut newcomer).await.is_err());
    busy.release();
    hold_idle(busy);
    timeout(3 * GRACE, newcomer).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_takes_a_claimed_permit_once_its_token_has_expired() {
    let (limiter, start) = (ConnectionLimiter::new(2), Instant::now());
    let [mut renewed, mut expired] = [limiter.acquire(HOME).await, limiter.acquire(HOME).await];
    renewed.claim(&CallerId::ADMIN, 10 * GRACE).unwrap();
    expired.claim(&CallerId::ADMIN, 20 * GRACE).unwrap();
    renewed.claim(&CallerId::ADMIN, 100 * GRACE).unwrap();
    let evictions = [renewed, expired].map(hold_idle);
    let _newcomer = timeout(30 * GRACE, limiter.acquire(HOME)).await.unwrap();
    assert_eq!(evictions.map(|it| it.is_cancelled()), [false, true]);
    assert!(start.elapsed() >= 20 * GRACE);
}

#[tokio::test]
async fn a_tenant_claims_half_of_the_permits_and_leaves_the_rest_to_others() {
    let limiter = ConnectionLimiter::new(16);
    let flood = |name: &str| -> Vec<ConnectionPermit> {
        let take = || {
            let mut permit = limiter.acquire(HOME).now_or_never().unwrap();
            permit
                .claim(&CallerId::from(Scope::Read(name.parse().unwrap())), Duration::MAX)
                .ok()
                .map(|()| permit)
        };
        std::iter::from_fn(take).collect()
    };
    let floods = [flood("first"), flood("second")];
    assert_eq!(floods.each_ref().map(Vec::len), [8, 4]);
    drop(floods);
    assert_eq!(flood("second").len(), 8);
}

/// A connection that has had one request answered, and whether it may stay open.
async fn ask_once(limiter: &ConnectionLimiter, caller: &CallerId) -> (CancellationToken, bool) {
    let mut permit = limiter.acquire(HOME).await;
    permit.claim(caller, Duration::MAX).unwrap();
    let may_stay = permit.release();
    (hold_idle(permit), may_stay)
}

#[tokio::test(start_paused = true)]
async fn a_tenants_idle_connections_do_not_push_out_the_controllers() {
    let (limiter, shop) =
        (ConnectionLimiter::new(8), CallerId::from(Scope::Read("shop".parse().unwrap())));
    for _ in 0..7 {
        ask_once(&limiter, &shop).await;
    }
    let (probes, may_stay) = ask_once(&limiter, &CallerId::ADMIN).await;
    for _ in 0..20 {
        ask_once(&limiter, &shop).await;
    }
    assert!(may_stay && !probes.is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn a_tenant_cannot_keep_a_large_port_full_of_idle_connections() {
    let (limiter, mut staying) = (ConnectionLimiter::new(16 << 10), 0);
    for _ in 0..2 * MOST_IDLE {
        let (_, may_stay) =
            ask_once(&limiter, &CallerId::from(Scope::Read("shop".parse().unwrap()))).await;
        staying += usize::from(may_stay);
    }
    assert_eq!(staying, MOST_IDLE);
}

/// Opens connections for `caller` until one is refused. Each lasts until it is evicted.
async fn claim_all(limiter: &ConnectionLimiter, caller: &CallerId, most: usize) -> usize {
    for claimed in 0..most {
        let mut permit = limiter.acquire(HOME).await;
        if permit.claim(caller, Duration::MAX).is_err() {
            return claimed;
        }
        hold_idle(permit);
    }
    most
}

#[tokio::test(start_paused = true)]
async fn a_hundred_floods_leave_room_for_a_tenants_four_connections() {
    let limiter = ConnectionLimiter::new(1907);
    let writing = |name: String| CallerId::from(Scope::Write(name.parse().unwrap()));
    for flood in (0..100).chain(0..100) {
        claim_all(&limiter, &writing(format!("t{flood}")), usize::MAX).await;
    }
    assert_eq!(claim_all(&limiter, &writing("calm".into()), 4).await, 4);
}

#[tokio::test(start_paused = true)]
async fn strangers_get_half_of_a_port_that_memory_bounds() {
    let limiter = ConnectionLimiter::new(1907);
    for _ in 0..1907 {
        hold_idle(limiter.acquire(HOME).await);
    }
    assert!(limiter.connections() <= 1907 / 2 + 1, "{}", limiter.connections());
}

/// How long the kernel's queue takes to drain into a small port, if it is full of strangers.
async fn time_to_drain_queue() -> Duration {
    let limiter = ConnectionLimiter::new(512);
    let drain = async || {
        let start = Instant::now();
        for count in 0..4096 {
            // One in a hundred leaves by itself.
            Some(limiter.acquire(HOME).await).filter(|_| count % 100 > 0).map(hold_idle);
        }
        start.elapsed()
    };
    drain().await;
    drain().await
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_behind_a_flood_waits_no_longer_at_a_small_port_than_at_a_large_one() {
    assert!(time_to_drain_queue().await < Duration::from_millis(1100));
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_of_the_controller_gets_past_ten_thousand_strangers_a_second() {
    let per_second = 4096.0 / time_to_drain_queue().await.as_secs_f64();
    assert!(per_second > 10_000.0, "the queue overflows above {per_second:.0} a second");
}

/// Whether a newcomer from `HOME` keeps its place at a small port for 300 ms, which is long enough
/// for a distant handshake, while 20,000 strangers a second come from `source_of` their numbers.
async fn outlasts_flood(limiter: &ConnectionLimiter, source_of: fn(u32) -> IpAddr) -> bool {
    let flood = async |numbers: std::ops::Range<u32>| {
        for number in numbers {
            hold_idle(limiter.acquire(source_of(number)).await);
            if number % 20 == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    };
    flood(0..1000).await;
    let newcomer = hold_idle(limiter.acquire(HOME).await);
    flood(1000..7000).await;
    !newcomer.is_cancelled()
}

#[tokio::test(start_paused = true)]
async fn a_flood_from_a_few_machines_replaces_only_its_own_connections() {
    let from_twenty = |number| Ipv4Addr::from_bits(10 << 24 | (number % 20)).into();
    assert!(outlasts_flood(&ConnectionLimiter::new(128), from_twenty).await);
    let from_one_network = |number| Ipv6Addr::from_bits(1 << 125 | u128::from(number)).into();
    assert!(outlasts_flood(&ConnectionLimiter::new(128), from_one_network).await);
}

#[tokio::test(start_paused = true)]
async fn a_flood_from_countless_machines_spares_the_address_that_the_controller_has_called_from() {
    let limiter = ConnectionLimiter::new(128);
    ask_once(&limiter, &CallerId::ADMIN).await;
    assert!(outlasts_flood(&limiter, |number| Ipv4Addr::from_bits(10 << 24 | number).into()).await);
}

#[tokio::test(start_paused = true)]
async fn newcomers_that_only_replace_idle_connections_are_not_taken_for_a_flood() {
    let (limiter, shop) =
        (ConnectionLimiter::new(8), CallerId::from(Scope::Read("shop".parse().unwrap())));
    for _ in 0..100 {
        ask_once(&limiter, &shop).await;
    }
    let (first, start) = (hold_idle(limiter.acquire(HOME).await), Instant::now());
    while !first.is_cancelled() {
        hold_idle(limiter.acquire(HOME).await);
    }
    assert!(start.elapsed() >= GRACE);
}

/// The longest that the kernel's queue takes to drain, if each connection ends just before its grace
/// does, and shows `token` then.
async fn time_behind_strangers_that_leave_in_time(token: Option<CallerId>) -> Duration {
    let limiter = ConnectionLimiter::new(128);
    let drain = async || {
        let start = Instant::now();
        for _ in 0..4096 {
            let (mut permit, token) = (limiter.acquire(HOME).await, token.clone());
            tokio::spawn(permit.eviction().run_until_cancelled_owned(async move {
                tokio::time::sleep(GRACE / 5 * 4).await;
                token.map(|caller| permit.claim(&caller, Duration::MAX))
            }));
        }
        start.elapsed()
    };
    drain().await.max(drain().await)
}

#[tokio::test(start_paused = true)]
async fn a_flood_whose_connections_leave_within_their_grace_keeps_nobody_waiting() {
    for token in [None, Some(CallerId::from(Scope::Read("shop".parse().unwrap())))] {
        let waited = time_behind_strangers_that_leave_in_time(token.clone()).await;
        assert!(waited < Duration::from_millis(1500), "{waited:?} with {token:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_slow_handshakes_of_many_tenants_is_not_taken_for_a_flood() {
    let (limiter, mut evictions) = (ConnectionLimiter::new(128), Vec::new());
    for count in 0..4096 {
        let mut permit = limiter.acquire(HOME).await;
        let caller = CallerId::from(Scope::Read(format!("t{}", count / 8).parse().unwrap()));
        evictions.push(permit.eviction());
        tokio::spawn(async move {
            tokio::time::sleep(GRACE / 5 * 4).await;
            permit.claim(&caller, Duration::MAX)
        });
    }
    assert!(!evictions.iter().any(CancellationToken::is_cancelled));
}

#[tokio::test(start_paused = true)]
async fn strangers_get_their_grace_again_once_a_flood_is_over() {
    let limiter = ConnectionLimiter::new(128);
    for _ in 0..1000 {
        let permit = limiter.acquire(HOME).await;
        tokio::spawn(timeout(2 * GRACE, async move { permit.eviction().cancelled().await }));
    }
    tokio::time::sleep(6 * GRACE).await;
    let (first, start) = (hold_idle(limiter.acquire(HOME).await), Instant::now());
    while !first.is_cancelled() {
        hold_idle(limiter.acquire(HOME).await);
    }
    assert!(start.elapsed() >= GRACE);
}

/// How many of 20,000 strangers in a second get a handshake, if they are `talkative`. A newcomer
/// from `source` must then get its own at once.
async fn handshakes_in_flood(talkative: bool, source: IpAddr) -> usize {
    let (limiter, handshakes) = (ConnectionLimiter::new(128), Arc::new(Mutex::new(0)));
    for number in 0..20_000 {
        let (permit, handshakes) = (limiter.acquire(HOME).await, handshakes.clone());
        tokio::spawn(permit.eviction().run_until_cancelled_owned(async move {
            let has_spoken = sleep(if talkative { Duration::ZERO } else { 100 * GRACE });
            permit.turn_to_shake_hands(has_spoken).await;
            *handshakes.lock() += usize::from(talkative);
            sleep(100 * GRACE).await;
        }));
        if number % 20 == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    let newcomer = limiter.acquire(source).await;
    assert!(newcomer.turn_to_shake_hands(async {}).now_or_never().is_some());
    *handshakes.lock()
}

#[tokio::test(start_paused = true)]
async fn a_flood_gets_few_handshakes_and_a_newcomer_gets_its_own_at_once() {
    let handshakes = handshakes_in_flood(true, Ipv4Addr::new(10, 0, 0, 1).into()).await;
    assert!(handshakes < 2000, "{handshakes}");
    handshakes_in_flood(false, HOME).await;
}

#[tokio::test(start_paused = true)]
async fn no_handshake_waits_at_a_port_that_has_room() {
    let (limiter, mut permits) = (ConnectionLimiter::new(128), Vec::new());
    for _ in 0..1000 {
        limiter.acquire(HOME).await;
    }
    for _ in 0..100 {
        permits.push(limiter.acquire(HOME).await);
    }
    assert!(permits.iter().all(|it| it.turn_to_shake_hands(async {}).now_or_never().is_some()));
}

/// Given up: until it has shown a token, nothing tells it from the flood.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was replaced during its handshake")]
async fn a_newcomer_that_shares_the_address_of_a_flood_gets_in() {
    let has_lasted = outlasts_flood(&ConnectionLimiter::new(128), |_| HOME).await;
    assert!(has_lasted, "it was replaced during its handshake");
}
