//! A large append that keeps trying gets its turn in the budget for arriving bytes.

use std::time::Duration;

use tidewell_auth::serving::{Budget, BudgetLease};
use tidewell_auth::{CallerId, Scope};
use tokio_util::sync::CancellationToken;

/// The budget of a server of up to 3,200 MB.
const BUDGET_BYTES: u64 = 192 << 20;
const TRIES: usize = 1000;

/// A lease that has grown by so many pieces of this size, unless one was refused.
fn receive(budget: &Budget, tenant: &str, pieces: usize, piece_mib: u64) -> Option<BudgetLease> {
    let mut lease = budget
        .lease(&CallerId::from(Scope::Write(tenant.parse().unwrap())), CancellationToken::new());
    (0..pieces).try_for_each(|_| lease.grow(piece_mib << 20)).ok().map(|()| lease)
}

#[test]
fn the_largest_json_body_gets_its_turn_beside_ordinary_appends() {
    let budget = Budget::new(BUDGET_BYTES);
    assert!(receive(&budget, "large", 96, 1).is_some());
    let is_taken = |_| {
        let _ordinary = receive(&budget, "calm", 1, 4);
        receive(&budget, "large", 96, 1).is_some()
    };
    assert!((0..TRIES).any(is_taken), "it was never taken");
}

#[test]
fn the_largest_frame_gets_its_turn_beside_others_that_came_later() {
    let budget = Budget::new(BUDGET_BYTES);
    assert!(receive(&budget, "large", 1, 64).is_some());
    let is_taken = |_| {
        let _others = ["first", "second"].map(|tenant| receive(&budget, tenant, 1, 60));
        receive(&budget, "large", 1, 64).is_some()
    };
    assert!((0..TRIES).any(is_taken), "it was never taken");
}

#[test]
fn floods_that_begin_again_at_once_keep_no_frame_or_body_out() {
    for (pieces, piece_mib) in [(1, 6), (1, 64), (33, 1), (96, 1)] {
        for flood_mib in [&[96, 72][..], &[64, 64, 40], &[96], &[6; 30]] {
            let budget = Budget::new(BUDGET_BYTES);
            let begin = |flood: usize| receive(&budget, &format!("t{flood}"), 1, flood_mib[flood]);
            let mut floods = Vec::from_iter((0..flood_mib.len()).map(begin));
            let is_taken = |attempt: usize| {
                // One at a time, so that the budget is never empty.
                let flood = attempt % floods.len();
                floods[flood] = None;
                floods[flood] = begin(flood);
                let _ordinary = receive(&budget, "calm", 1, 4).unwrap();
                let large = receive(&budget, "large", pieces, piece_mib);
                assert!(budget.used() <= BUDGET_BYTES);
                large.is_some()
            };
            assert!((0..TRIES).any(is_taken), "{pieces} of {piece_mib} MiB beside {flood_mib:?}");
        }
    }
}

#[test]
fn a_caller_that_waits_for_a_slow_sender_keeps_out_nothing_that_fits_beside_it() {
    let budget = Budget::new(BUDGET_BYTES);
    let _slow = receive(&budget, "slow", 1, 96).unwrap();
    for _ in 0..10 {
        assert!(receive(&budget, "waiting", 1, 96).is_none());
        assert!(receive(&budget, "large", 1, 64).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_that_is_not_used_is_lost_although_its_caller_sends_smaller_frames() {
    let budget = Budget::new(BUDGET_BYTES);
    let slow = receive(&budget, "slow", 1, 96).unwrap();
    assert!(receive(&budget, "idle", 1, 96).is_none());
    drop(slow);
    let _passing = receive(&budget, "passing", 1, 70).unwrap();
    for _ in 0..3 {
        assert!(receive(&budget, "idle", 1, 6).is_none());
        assert!(receive(&budget, "large", 1, 64).is_none());
        tokio::time::advance(Duration::from_secs(10)).await;
    }
    assert!(receive(&budget, "large", 1, 64).is_some());
}

/// Sends one frame after another as a connection would, a second at a time.
struct Sender {
    caller: CallerId,
    frame_bytes: u64,
    /// How much it sends in the first second of a frame, and in each later one.
    pace: [u64; 2],
    frame: Option<Frame>,
    arrived: usize,
}

struct Frame {
    lease: BudgetLease,
    eviction: CancellationToken,
    is_refused: bool,
    sent_bytes: u64,
}

impl Sender {
    fn new(tenant: &str, frame_mib: u64, pace: [u64; 2]) -> Sender {
        let caller = CallerId::from(Scope::Write(tenant.parse().unwrap()));
        Sender { caller, frame_bytes: frame_mib << 20, pace, frame: None, arrived: 0 }
    }

    fn close_if_displaced(&mut self) {
        self.frame.take_if(|frame| frame.eviction.is_cancelled());
    }

    fn send(&mut self, budget: &Budget) {
        self.close_if_displaced();
        let frame = self.frame.get_or_insert_with(|| {
            let eviction = CancellationToken::new();
            let mut lease = budget.lease(&self.caller, eviction.clone());
            Frame {
                is_refused: lease.grow(self.frame_bytes).is_err(),
                lease,
                eviction,
                sent_bytes: 0,
            }
        });
        let bytes = self.pace[usize::from(frame.sent_bytes > 0)];
        frame.lease.note_arrival(bytes);
        frame.sent_bytes += bytes;
        if frame.sent_bytes >= self.frame_bytes {
            self.arrived += usize::from(!frame.is_refused);
            self.frame = None;
        }
    }

    /// As [`Sender::send`], but it connects again at once if it is refused.
    fn attack(&mut self, budget: &Budget) {
        self.frame.take_if(|frame| frame.is_refused);
        self.send(budget);
    }
}

const FAST: [u64; 2] = [1 << 30; 2];
const TRICKLE: [u64; 2] = [8 << 10; 2];

/// How many seconds the first frame of `honest` takes beside `attackers`, unless that is over an hour.
async fn seconds_beside(mut honest: Sender, mut attackers: Vec<Sender>) -> Option<u64> {
    let budget = Budget::new(BUDGET_BYTES);
    for second in 0..3600 {
        attackers.iter_mut().for_each(|attacker| attacker.attack(&budget));
        honest.send(&budget);
        assert!(budget.used() <= BUDGET_BYTES);
        if honest.arrived > 0 {
            return Some(second);
        }
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    None
}

fn attackers(count: usize, frame_mib: u64, pace: [u64; 2]) -> Vec<Sender> {
    (0..count).map(|it| Sender::new(&format!("t{it}"), frame_mib, pace)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_large_append_does_not_wait_long_for_two_that_trickle() {
    // The last is the slowest pace that keeps a turn.
    for (pace, most_seconds) in [(TRICKLE, 35), ([60 << 20, 1], 35), ([256 << 10; 2], 300)] {
        for (count, flood_mib, frame_mib) in [(2, 64, 64), (2, 64, 96), (1, 96, 96)] {
            let honest = Sender::new("large", frame_mib, FAST);
            let seconds = seconds_beside(honest, attackers(count, flood_mib, pace)).await;
            let most_seconds = most_seconds * flood_mib / 64;
            assert!(seconds.is_some_and(|it| it <= most_seconds), "it still waits: {seconds:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_further_tenant_that_trickles_adds_at_most_a_turn() {
    for (count, flood_mib) in [(3, 64), (10, 64), (10, 96), (30, 6), (6, 30)] {
        let honest = Sender::new("large", 64, FAST);
        let seconds = seconds_beside(honest, attackers(count, flood_mib, TRICKLE)).await;
        assert!(
            seconds.is_some_and(|it| it <= 35 * count as u64),
            "{count} of {flood_mib}: {seconds:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_on_a_slow_link_keeps_its_place_while_it_sends_a_refused_frame() {
    for pace in [TRICKLE, [1 << 20; 2]] {
        let honest = Sender::new("slow", 64, [400_000; 2]);
        let seconds = seconds_beside(honest, attackers(3, 64, pace)).await;
        assert!(seconds.is_some_and(|it| it <= 600), "{seconds:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writers_that_are_too_slow_for_a_turn_all_get_through() {
    for (writers, frame_mib) in [(3, 64), (6, 64), (30, 10)] {
        let budget = Budget::new(BUDGET_BYTES);
        let pace = |it: usize| [20_000 + 1000 * it as u64; 2];
        let new = |it| Sender::new(&format!("t{it}"), frame_mib, pace(it));
        let mut slow = Vec::from_iter((0..writers).map(new));
        // That is twice as long as they would take one after the other.
        for _ in 0..2 * writers as u64 * (frame_mib << 20) / 20_000 {
            slow.iter_mut().for_each(|writer| writer.send(&budget));
            slow.retain(|writer| writer.arrived == 0);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(slow.len(), 0, "{writers} of {frame_mib} MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn the_oldest_slow_frame_is_never_displaced_for_a_request_that_fits_beside_it() {
    let budget = Budget::new(BUDGET_BYTES);
    let (mut slow, mut others) = (Sender::new("slow", 64, TRICKLE), attackers(3, 96, [1 << 20; 2]));
    for _ in 0..8192 {
        slow.send(&budget);
        others.iter_mut().for_each(|other| other.attack(&budget));
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert!(slow.arrived == 1 && others.iter().all(|other| other.arrived > 10));
}

#[tokio::test(start_paused = true)]
async fn slow_writers_that_do_not_fit_together_do_not_cut_each_other_off_for_ever() {
    for (frame_mib, cut_percent) in [(64, 30), (96, 0)] {
        let budget = Budget::new(BUDGET_BYTES);
        budget.cut_by(cut_percent);
        let new = |(tenant, pace)| Sender::new(tenant, frame_mib, [pace; 2]);
        let mut slow = Vec::from([("first", 100_000), ("second", 110_000)].map(new));
        for _ in 0..4 * (frame_mib << 20) / 100_000 {
            slow.iter_mut().for_each(|writer| writer.send(&budget));
            slow.retain(|writer| writer.arrived == 0);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(slow.len(), 0, "{frame_mib} MiB with a cut of {cut_percent}%");
    }
}

#[tokio::test(start_paused = true)]
async fn ordinary_appends_get_in_beside_many_unfinished_ones_however_those_are_sent() {
    let paces = [TRICKLE, [(4 << 20) - 1000, 1], [256 << 10; 2], [1 << 20; 2]];
    for (count, cut_percent) in [(50, 0), (200, 0), (50, 75)] {
        for (pace, begins_anew) in paces.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let budget = Budget::new(BUDGET_BYTES);
            budget.cut_by(cut_percent);
            let (mut calm, mut others) = (Sender::new("calm", 4, FAST), attackers(count, 4, pace));
            for _ in 0..60 {
                for other in &mut others {
                    other.frame.take_if(|_| begins_anew);
                    other.attack(&budget);
                    if other.frame.is_none() {
                        other.attack(&budget);
                    }
                }
                others.iter_mut().for_each(Sender::close_if_displaced);
                tokio::time::advance(Duration::from_secs(1)).await;
                calm.send(&budget);
                assert!(budget.used() <= BUDGET_BYTES);
            }
            let case = format!("{count} at {pace:?}, {begins_anew}, cut by {cut_percent}%");
            assert!(calm.arrived >= 50, "{} of 60 beside {case}", calm.arrived);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn more_slow_ordinary_appends_than_fit_all_get_through() {
    let budget = Budget::new(BUDGET_BYTES);
    let mut slow = attackers(100, 4, [40 << 10; 2]);
    // Each takes 103 s, and 45 fit. Half of those are spared, so five rounds are enough.
    for _ in 0..5 * 110 {
        slow.iter_mut().for_each(|writer| writer.attack(&budget));
        slow.retain(|writer| writer.arrived == 0);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert_eq!(slow.len(), 0);
}

/// Given up: the slow frame may be the cause of the cut, and the other would have to wait for hours.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the slow one never arrives")]
async fn a_slow_frame_gets_through_beside_fast_ones_while_the_budgets_are_cut() {
    let budget = Budget::new(BUDGET_BYTES);
    let mut slow = Sender::new("slow", 64, [100_000; 2]);
    let mut large = Sender::new("large", 64, FAST);
    budget.cut_by(30);
    for _ in 0..3600 {
        slow.send(&budget);
        large.send(&budget);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert!(slow.arrived > 0, "the slow one never arrives");
}

/// A known issue: what has caused the cut does not give way.
#[test]
#[should_panic(expected = "it was never taken")]
fn the_largest_frame_gets_in_although_the_budgets_stay_cut() {
    let budget = Budget::new(BUDGET_BYTES);
    budget.cut_by(65);
    assert!((0..TRIES).any(|_| receive(&budget, "large", 1, 64).is_some()), "it was never taken");
}

/// Given up: the two do not fit together, so the other would have to wait for hours.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the slow one never arrives")]
async fn a_slow_body_of_the_largest_size_gets_through_beside_fast_ones() {
    let slow = Sender::new("slow", 96, [100_000; 2]);
    seconds_beside(slow, attackers(1, 96, FAST)).await.expect("the slow one never arrives");
}

/// Given up: to keep its place for as long as its refused frame takes would let a trickle hold up the line.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the slow one never arrives")]
async fn a_very_slow_writer_gets_its_turn_beside_two_that_keep_the_budget_full() {
    let slow = Sender::new("slow", 64, [100_000; 2]);
    seconds_beside(slow, attackers(2, 64, TRICKLE)).await.expect("the slow one never arrives");
}
