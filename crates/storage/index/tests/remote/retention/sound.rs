//! With clocks that are right, `lsn-at` answers and history keeps its period, whatever else goes wrong.

use tidewell_index::testing::{Faults, Logged};
use tidewell_index::{Dating, Edit};
use tidewell_types::{Retention, TenantSettings};

use super::{Clocked, DAY, pass};

const PERIOD: u64 = 2 * DAY;

impl Clocked {
    /// Commits with a PUT or a reply that is held up, and tells in which second it landed.
    pub(super) async fn flush_held_up(&mut self, seconds: u64, holds_the_reply: bool) -> u64 {
        let (clocks, edit) = (self.clocks.clone(), self.owner.plan_flush(1).await);
        let (sent, bucket) = (clocks.now(), &clocks.bucket);
        let hold = match holds_the_reply {
            true => bucket.hold_replies(Logged::is_index_put),
            false => bucket.hold(Logged::is_index_put),
        };
        let release = async {
            pass(seconds).await;
            hold.release();
        };
        tokio::join!(release, self.owner.commit(edit)).1.unwrap();
        if holds_the_reply { sent } else { sent + seconds }
    }

    /// Makes the commit that an owner makes a second after its index has come to need one.
    async fn date_last_commit(&mut self) {
        pass(1).await;
        if self.owner.store.dating(self.owner.committer.index()) == Dating::Due {
            self.owner.commit(Edit::default()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_time_is_refused_and_nothing_expires_early_among_slow_commits_and_changes_of_owner() {
    for seed in 0..20 {
        let (mut rng, mut tenant) = (fastrand::Rng::with_seed(seed), Clocked::new().await);
        let settings = TenantSettings { retention: Retention::Seconds(PERIOD), layer_bytes: None };
        tenant.owner.commit(Edit { settings: Some(settings), ..Edit::default() }).await.unwrap();
        // For each ten positions, a second before which they were not durable.
        let mut landed = vec![tenant.clocks.now()];
        for _ in 0..600 {
            let scale = rng.u32(0..13);
            let seconds = rng.u64(..1 << scale);
            match rng.u8(0..8) {
                0 => {
                    tenant.skew_by_seconds(rng.i64(0..=2), 0);
                    tenant.restart().await;
                    pass(2).await;
                }
                1 => tenant.idle_for(20 * seconds).await,
                2 => pass(seconds).await,
                3 => landed.push(tenant.flush_held_up(seconds, rng.bool()).await),
                _ => {
                    landed.push(tenant.clocks.now());
                    let faults = Faults { lost_reply: 0.2, error: 0.2, ..Faults::default() };
                    tenant.clocks.bucket.set_faults(faults);
                    tenant.owner.flush(1).await;
                    tenant.clocks.bucket.set_faults(Faults::default());
                }
            }
            tenant.date_last_commit().await;

            let now = tenant.clocks.now();
            let durable_by = |at| 10 * landed[1..].partition_point(|&it| it <= at) as u64;
            assert!(tenant.horizon() <= durable_by(now - PERIOD), "seed {seed}: expired early");
            for asked in (0..18).map(|scale| now - rng.u64(..1 << scale)) {
                let found = tenant.ask(asked).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
                assert!(found <= Some(durable_by(asked)), "seed {seed}: lsn-at is too late");
            }
        }
        assert!(tenant.horizon() > 0, "seed {seed}: nothing has expired");
    }
}

/// Given up: the next owner sees the same as after a prompt commit whose index was then copied.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is refused")]
async fn no_time_is_refused_if_the_owner_ends_just_as_a_slow_commit_lands() {
    let mut tenant = Clocked::written_for(1).await;
    let landed = tenant.flush_held_up(300, false).await;
    tenant.restart().await;
    assert_eq!(tenant.lsn_at(landed - 100), Some(10));
}
