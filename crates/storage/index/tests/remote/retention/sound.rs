//! With clocks that are right, history keeps its period, whatever else goes wrong.

use tidewell_index::Edit;
use tidewell_index::testing::{Faults, Logged};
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
}

#[tokio::test(start_paused = true)]
async fn nothing_expires_early_among_slow_commits_and_changes_of_owner() {
    for seed in 0..20 {
        let (mut rng, mut tenant) = (fastrand::Rng::with_seed(seed), Clocked::new().await);
        let settings = TenantSettings {
            retention: Retention::Seconds(PERIOD),
            layer_bytes: None,
            ..Default::default()
        };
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
            pass(1).await;

            let now = tenant.clocks.now();
            let durable_by = |at| 10 * landed[1..].partition_point(|&it| it <= at) as u64;
            assert!(tenant.horizon() <= durable_by(now - PERIOD), "seed {seed}: expired early");
        }
        assert!(tenant.horizon() > 0, "seed {seed}: nothing has expired");
    }
}
