//! Entries in parts, when their server or the controller fails.

use tidewell_types::PAGE_BYTES;

use super::*;

fn images(count: u64) -> impl Iterator<Item = Result<(PageNo, Change<Vec<u8>>), Error>> {
    (0..count).map(|page| Ok((PageNo(page), Change::Image { data: vec![7; PAGE_BYTES] })))
}

/// The marks of a server that has taken `last_part` of the entry at LSN 1.
fn marks_after(last_part: &Asked, generation: u64) -> Marks {
    let Operation::Append { end_digest: digest, part: Some(_), .. } = last_part.operation else {
        panic!("{:?} is not a part", last_part.operation)
    };
    marks(generation, Mark { lsn: Lsn(1), digest }, Mark { lsn: Lsn(1), digest })
}

#[tokio::test]
async fn a_long_part_follows_its_tenant_although_no_ping_is_overdue() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let script = async {
        let _unanswered = scene.server.next().await;
        let _old = scene.replace_server(2).await;
        let again = scene.server.next().await;
        again.tell(marks_after(&again, 2));
    };
    let append = writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(100));
    assert_eq!(tokio::join!(soon(append), script).0.unwrap().generation, Generation(2));
}
