//! The client's side of overload control, under open-loop load on a paused clock.
//!
//! Every time here is simulated, so no test depends on the machine's speed. `-- --nocapture` prints
//! the figures of `journal/retry-budget.md`.

mod model;

use std::ops::Range;
use std::time::Duration;

use model::{Cluster, IS_REFUSED, SPEED, WAITS};
use tidewell_client::{Client, Position, Tenant};
use tidewell_types::{ErrorCode, Generation, Lsn, PageNo};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const IS_SERVED: Lsn = Lsn(1);
const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// What became of one read. `began` counts from the start of its load.
struct Outcome {
    /// No other read of the same load has this page.
    page: PageNo,
    began: Duration,
    took: Duration,
    refusal: Option<ErrorCode>,
}

fn tenants(client: &Client, numbers: Range<usize>) -> Vec<Tenant> {
    numbers.map(|number| client.tenant(&format!("t{number}").parse().unwrap())).collect()
}

/// Starts `rate` reads each millisecond for `length`, whatever becomes of the earlier ones.
async fn load(tenants: &[Tenant], lsn: Lsn, rate: usize, length: Duration) -> Vec<Outcome> {
    let (start, mut reads) = (Instant::now(), JoinSet::new());
    let mut tenants = tenants.iter().cycle();
    while start.elapsed() < length {
        for tenant in tenants.by_ref().take(rate) {
            let tenant = tenant.clone();
            let (began, page) = (start.elapsed(), PageNo(reads.len() as u64));
            reads.spawn(async move {
                let read = tenant.read_page(Position { lsn, generation: Generation(1) }, page);
                let refusal = read.await.err().map(|failed| failed.error.code);
                Outcome { page, began, took: start.elapsed() - began, refusal }
            });
        }
        sleep(MS).await;
    }
    reads.join_all().await
}

fn failures(outcomes: &[Outcome]) -> usize {
    outcomes.iter().filter(|it| it.refusal.is_some()).count()
}

/// The 99th percentile of the time that the reads took which began in `period`.
fn p99(outcomes: &[Outcome], period: Range<Duration>) -> Duration {
    let within = outcomes.iter().filter(|it| period.contains(&it.began));
    let mut times: Vec<_> = within.map(|it| it.took).collect();
    times.sort();
    times[times.len() * 99 / 100]
}

/// The shorter freeze leaves the connections open, and the client gives them up in the longer one.
#[tokio::test(start_paused = true)]
async fn after_a_freeze_new_reads_are_sent_at_once_and_the_backlog_drains_without_a_storm() {
    for (freeze, drain_limit) in [(1500 * MS, 4000 * MS), (2500 * MS, 6500 * MS)] {
        let cluster = Cluster::start();
        let (start, tenants) = (Instant::now(), tenants(&cluster.client(), 0..20));
        let hiccup = async {
            sleep(SECOND).await;
            cluster.freeze_for(freeze).await;
        };
        let (reads, ()) =
            tokio::join!(load(&tenants, IS_SERVED, SPEED * 7 / 10, 11 * SECOND), hiccup);
        let (thawed, state) = (SECOND + freeze, cluster.state.lock());
        let (failed, refused) = (failures(&reads), state.refused);
        let new_reads = Vec::from_iter(reads.iter().filter(|it| it.began >= thawed + 200 * MS));
        let slow = new_reads.iter().filter(|it| it.took > 5 * MS).count();
        let old_reads = reads.iter().filter(|it| it.began < thawed);
        let drained = old_reads.map(|it| it.began + it.took).max().unwrap() - thawed;
        println!(
            "{freeze:?}: {failed} failed, {refused} refusals, {slow} of {} new reads were slow, \
             drained in {drained:?}",
            new_reads.len()
        );
        assert_eq!(failed, 0);
        assert!(refused < reads.len() / 100);
        assert!(new_reads.iter().all(|it| state.first_arrivals[&it.page] <= start + it.began + MS));
        // The server cannot tell old reads from new ones, so it does put a few new ones behind.
        assert!(slow < new_reads.len() / 50);
        assert!(drained <= drain_limit);
        assert!(p99(&reads, 10 * SECOND..11 * SECOND) <= 2 * MS);
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_surge_few_retries_are_refused_and_the_server_stays_busy() {
    let cluster = Cluster::start();
    let tenants = tenants(&cluster.client().with_deadline(2 * SECOND), 0..20);
    let count_arrivals = async {
        sleep(4 * SECOND).await;
        cluster.state.lock().arrived
    };
    let (reads, arrived) =
        tokio::join!(load(&tenants, IS_SERVED, 2 * SPEED, 4 * SECOND), count_arrivals);
    let (answered, retries) = (reads.len() - failures(&reads), arrived - reads.len());
    println!("{} reads, {answered} answered, {retries} retries", reads.len());
    assert!(answered >= SPEED * 4000);
    assert!(retries <= reads.len() / 5);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_refuses_everything_gets_only_the_floor_and_no_read_fails_early() {
    let cluster = Cluster::start();
    let tenants = tenants(&cluster.client(), 0..20);
    let reads = load(&tenants, IS_REFUSED, 5, SECOND).await;
    let retries = cluster.state.lock().arrived - reads.len();
    println!("{} reads, {retries} retries", reads.len());
    assert!((265..=315).contains(&retries), "100 at once, 75 in 1.75 s, and then 12 a second");
    assert!(reads.iter().all(|it| it.refusal == Some(ErrorCode::Overloaded)));
    assert!(reads.iter().all(|it| it.took >= 9900 * MS));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_refused_reads_drains_at_the_servers_speed_with_no_new_reads_to_pay_for_it() {
    let cluster = Cluster::start();
    cluster.state.lock().to_refuse = 20_000;
    let reads = load(&tenants(&cluster.client(), 0..20), IS_SERVED, 200, 100 * MS).await;
    let slowest = reads.iter().map(|it| it.took).max().unwrap();
    println!("{} reads, {} failed, the slowest took {slowest:?}", reads.len(), failures(&reads));
    assert_eq!(failures(&reads), 0);
    assert!(slowest <= 2 * SECOND, "the server needs one second");
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_at_the_server_hold_up_no_other_read_even_of_their_own_tenant() {
    let cluster = Cluster::start();
    let tenant = tenants(&cluster.client().with_deadline(3 * SECOND), 0..1);
    let (_, cheap) =
        tokio::join!(load(&tenant, WAITS, 20, SECOND), load(&tenant, IS_SERVED, 1, SECOND));
    assert_eq!(failures(&cheap), 0);
    assert!(p99(&cheap, 20 * MS..SECOND) <= 2 * MS);
}

#[tokio::test(start_paused = true)]
async fn one_tenants_flood_of_retries_leaves_another_its_share_of_the_budget() {
    let cluster = Cluster::start();
    let client = cluster.client();
    let (flooding, modest) = (tenants(&client, 0..1), tenants(&client, 1..2));
    let refused_once = async {
        sleep(SECOND).await;
        cluster.state.lock().to_refuse = 100;
        load(&modest, IS_SERVED, 1, MS).await
    };
    let (_, read) = tokio::join!(load(&flooding, IS_REFUSED, 10, 2 * SECOND), refused_once);
    assert_eq!(failures(&read), 0);
    assert!(read[0].took <= 50 * MS, "{:?}", read[0].took);
}
