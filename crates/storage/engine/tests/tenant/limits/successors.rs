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

#[test]
fn images_do_not_fill_a_tenant_and_a_successor_inherits_no_room_that_has_been_used() {
    simulate(async {
        let server = Server::new(patient());
        let checked = Checked::create(&server, "a").await;
        let limits =
            TenantLimits { stored_bytes: NonZeroU64::new(1_000_000), ..Default::default() };
        checked
            .tenant
            .configure(TenantSettings { limits, ..Default::default() }, None)
            .await
            .unwrap();
        let neighbour = server.neighbour_with(patient());
        let mut checked = checked.successor(&neighbour).await;
        checked.fill(0..80).await;
        checked.compact().await;
        let usage = checked.tenant.usage().await.unwrap();
        assert!(usage.stored_bytes > 1_300_000 && usage.counted_bytes < 700_000, "{usage:?}");

        let mut checked = checked.successor(&server).await;
        for _ in 0..5 {
            checked.fill(0..9).await;
        }
        let more = checked.images(0..1);
        assert_eq!(refusal(checked.try_append(more, WAIT).await), ErrorCode::Full);
    });
}
