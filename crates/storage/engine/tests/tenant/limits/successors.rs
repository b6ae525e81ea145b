//! A full tenant's next owner takes the log that the one before may have acknowledged.

use std::num::NonZeroU64;

use tidewell_types::{ErrorCode, Lsn, TenantLimits, TenantSettings};

use super::patient;
use crate::checked::{Checked, WAIT, refusal};
use crate::server::{Server, is_layer_write, simulate};

#[test]
fn a_successor_that_may_hold_less_undurable_log_takes_all_that_was_acknowledged() {
    simulate(async {
        let server = Server::new(patient().layers_of(64 << 20));
        let mut checked = Checked::create(&server, "a").await;
        let uploads = server.bucket.hold(is_layer_write);
        for _ in 0..10 {
            checked.fill(0..4).await;
        }
        let limits = TenantLimits { stored_bytes: NonZeroU64::new(1), ..Default::default() };
        let settings = TenantSettings { limits, ..Default::default() };
        checked.tenant.configure(settings, None).await.unwrap();

        let small = server.neighbour_with(patient().with(|it| it.max_undurable_bytes = 200_000));
        let mut checked = checked.successor(&small).await;
        uploads.release();
        assert_eq!(checked.tip(), Lsn(0));
        for _ in 0..10 {
            checked.fill(0..4).await;
        }
        let more = checked.images(0..4);
        assert_eq!(refusal(checked.try_append(more, WAIT).await), ErrorCode::Full);
    });
}
