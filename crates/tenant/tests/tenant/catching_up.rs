//! A tenant that has fallen behind gets its images, which cost far less than merges of the same deltas.

use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::long_jobs::{assert_all_is_exact, cold, pile_up};
use crate::server::{SECOND, Server, simulate};

#[test]
fn images_that_are_due_do_not_wait_for_a_merge_that_they_would_cover() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 6, 20).await;
        let images = server.hold_next_upload();
        server.host.pause_compaction(false);
        images.caught(1).await;
        server.host.pause_compaction(true);
        pile_up(&mut checked, 6, 20).await;
        let merge = server.hold_next_upload();
        server.host.pause_compaction(false);
        merge.caught(1).await;
        drop(images);
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "the next images wait for the merge");
        drop(merge);
        assert_all_is_exact(&server, &[checked]).await;
    });
}
