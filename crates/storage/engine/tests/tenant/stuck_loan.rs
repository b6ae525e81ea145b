//! A memtable that has the overdraft, and whose upload is stuck, does not stop other large appends.

use tidewell_index::testing::Logged;
use tidewell_types::{Entry, ErrorCode, Lsn, PAGE_BYTES};
use tokio::time::sleep;

use crate::checked::{Checked, refusal};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_write, simulate};

/// As many as the memory for log would hold.
const PAGES: u64 = 256;
/// The first append leaves its layers in memory, and the second is so large that it keeps its memtable.
const STUCK_PAGES: [u64; 2] = [PAGES / 4 * 3, 2 * PAGES];

fn small_server() -> Server {
    Server::new(
        Setup::manual()
            .without_inline_layers()
            .with(|it| it.log_memory_bytes = PAGES * PAGE_BYTES as u64),
    )
}

/// Leaves the process about this much to lend.
fn set_room(server: &Server, room_bytes: u64) {
    server.host.fit_process(464_000_000 - room_bytes, 437_000_000);
}

fn is_stuck(request: &Logged) -> bool {
    is_layer_write(request) && request.key.contains("stuck")
}

/// Has a tenant, whose uploads must be held, get the loan.
async fn borrower(server: &Server, pages: u64) -> Checked {
    let mut stuck = Checked::create(server, "stuck").await;
    stuck.fill(0..pages).await;
    stuck
}

#[test]
fn large_appends_get_in_beside_a_lent_memtable_whose_upload_is_stuck() {
    for pages in STUCK_PAGES {
        simulate(async {
            let mut server = small_server();
            let outage = server.bucket.hold(is_stuck);
            set_room(&server, 200_000_000);
            let mut stuck = borrower(&server, pages).await;
            let mut other = Checked::create(&server, "other").await;
            for wait in [15 * SECOND, 3 * SECOND] {
                let entries = other.images(0..PAGES);
                other.try_append(entries, wait).await.expect("it waits for another's upload");
                assert_eq!(other.tenant.progress().durable, other.end());
            }
            outage.release();
            stuck.flush().await;
            sleep(SECOND).await;
            // Memtables are lent again, so this needs no store.
            let outage = server.bucket.hold(is_layer_write);
            let entries = other.images(0..PAGES);
            other.try_append(entries, SECOND).await.unwrap();
            outage.release();
            other.flush().await;
            server.wipe();
            for checked in [&mut stuck, &mut other] {
                checked.reattach(&server).await;
                checked.check_at(checked.tip()).await;
            }
        });
    }
}

#[test]
fn nothing_more_is_lent_while_an_append_is_written_through_beside_an_overdue_loan() {
    simulate(async {
        let server = small_server();
        let outage = server.bucket.hold(is_stuck);
        set_room(&server, 200_000_000);
        let stuck = borrower(&server, 2 * PAGES).await;
        let (mut slow, mut third) =
            (Checked::create(&server, "slow").await, Checked::create(&server, "third").await);
        let upload = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("slow"));
        let (entries, thirds) = (slow.images(0..PAGES), third.images(0..PAGES));
        let meanwhile = async {
            upload.caught(1).await;
            let refused = third.try_append(thirds.clone(), 4 * SECOND).await;
            assert_eq!(refusal(refused), ErrorCode::Overloaded);
            outage.release();
            stuck.flush().await;
            let refused = third.try_append(thirds.clone(), 4 * SECOND).await;
            assert_eq!(refusal(refused), ErrorCode::Overloaded);
            upload.release();
        };
        tokio::join!(async { slow.try_append(entries, MINUTE).await.unwrap() }, meanwhile);
        third.try_append(thirds, SECOND).await.unwrap();
    });
}

#[test]
fn a_slow_upload_beside_an_overdue_loan_is_not_ended_by_its_own_copies() {
    simulate(async {
        let server = small_server();
        let _outage = server.bucket.hold(is_stuck);
        set_room(&server, 200_000_000);
        let _stuck = borrower(&server, 2 * PAGES).await;
        let mut slow = Checked::create(&server, "slow").await;
        let entries = vec![Entry { lsn: Lsn(1), changes: slow.images(0..PAGES).concat() }];
        let upload = server.bucket.hold(is_layer_write);
        let refused = slow.try_append_at(entries.clone(), MINUTE).await;
        assert_eq!(refusal(refused), ErrorCode::Overloaded);
        upload.release();
        sleep(SECOND).await;
        let _no_further_upload = server.bucket.hold(is_layer_write);
        slow.try_append_at(entries, SECOND).await.unwrap();
    });
}

/// Stops the store, and has so many tenants flush that the server notices.
async fn begin_outage(server: &Server) -> Vec<Checked> {
    let mut modest = Vec::new();
    for number in 0..16 {
        modest.push(Checked::create(server, &format!("modest{number}")).await);
    }
    server.bucket.set_down(true);
    for checked in &mut modest {
        checked.touch([0]).await;
        checked.tenant.flush(None, SECOND / 10).await.unwrap_err();
    }
    modest
}

/// Whether the append's refusal says that it is being written through.
async fn is_written_through(checked: &mut Checked, entries: &[Entry<Vec<u8>>]) -> bool {
    let refused = checked.try_append_at(entries.to_vec(), 15 * SECOND).await.unwrap_err();
    assert_eq!(refused.code, ErrorCode::Overloaded);
    refused.message.contains("must be saved first")
}

#[test]
fn no_second_loan_is_granted_while_the_store_is_down() {
    simulate(async {
        let server = small_server();
        let _stuck_upload = server.bucket.hold(is_stuck);
        set_room(&server, 200_000_000);
        let mut other = Checked::create(&server, "other").await;
        let _stuck = borrower(&server, 2 * PAGES).await;
        let _modest = begin_outage(&server).await;
        let entries = vec![Entry { lsn: Lsn(1), changes: other.images(0..PAGES).concat() }];
        for _ in 0..4 {
            assert!(!is_written_through(&mut other, &entries).await, "it has a loan of no use");
        }
        server.bucket.set_down(false);
        other.try_append_at(entries, 15 * SECOND).await.unwrap();
        other.check_at(other.tip()).await;
    });
}

/// Still open: small writes succeed, so the server sees no outage.
#[test]
#[should_panic(expected = "it has a loan of no use")]
fn no_second_loan_is_granted_while_the_store_takes_nobodys_layers() {
    simulate(async {
        let server = small_server();
        let _stuck_uploads = server.bucket.hold(is_layer_write);
        set_room(&server, 200_000_000);
        let mut other = Checked::create(&server, "other").await;
        let _stuck = borrower(&server, 2 * PAGES).await;
        let mut modest = Checked::create(&server, "modest").await;
        modest.touch([0]).await;
        modest.tenant.flush(None, MINUTE).await.unwrap_err();
        let entries = vec![Entry { lsn: Lsn(1), changes: other.images(0..PAGES).concat() }];
        assert!(!is_written_through(&mut other, &entries).await, "it has a loan of no use");
    });
}

#[test]
fn a_second_loan_is_given_back_in_an_outage_although_nobody_wants_it() {
    simulate(async {
        let server = small_server();
        let _stuck_upload = server.bucket.hold(is_stuck);
        set_room(&server, 200_000_000);
        let _stuck = borrower(&server, 2 * PAGES).await;
        let (mut slow, mut third) =
            (Checked::create(&server, "slow").await, Checked::create(&server, "third").await);
        let upload = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("slow"));
        let entries = vec![Entry { lsn: Lsn(1), changes: slow.images(0..PAGES).concat() }];
        assert!(is_written_through(&mut slow, &entries).await);
        let _modest = begin_outage(&server).await;
        sleep(MINUTE).await;
        server.bucket.set_down(false);
        // To take the loan back only now would need 20 s.
        let thirds = third.images(0..PAGES);
        third.try_append(thirds, 10 * SECOND).await.expect("the loan was kept");
        upload.release();
        sleep(SECOND).await;
        slow.try_append_at(entries, MINUTE).await.unwrap();
        slow.check_at(slow.tip()).await;
    });
}

/// Still open: the stuck flush may go on at any moment, so the room for its layers is not lent.
#[test]
#[should_panic(expected = "it waits for another's upload")]
fn a_large_append_gets_in_beside_a_stuck_memtable_with_little_room() {
    simulate(async {
        let server = small_server();
        let _outage = server.bucket.hold(is_stuck);
        set_room(&server, 90_000_000);
        let _stuck = borrower(&server, 2 * PAGES).await;
        let mut other = Checked::create(&server, "other").await;
        let entries = other.images(0..PAGES);
        other.try_append(entries, MINUTE).await.expect("it waits for another's upload");
    });
}
