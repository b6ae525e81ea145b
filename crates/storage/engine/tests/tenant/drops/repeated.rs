//! An undated entry that is refused and sent again has the time of the request that was accepted.

use std::time::Duration;

use tidewell_types::{DatedEntry, Entry, ErrorCode, LogEntry, Lsn, Part};
use tokio::time::sleep;

use super::drop_of;
use crate::checked::{Checked, WAIT, refusal};
use crate::server::{SECOND, Server, Setup, simulate};

/// Sends `count` entries from position 100 on twice.
async fn repeat(count: u64, is_part: bool) {
    let server = Server::new(Setup::manual());
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..4).await;
    checked.flush().await;
    sleep(SECOND).await;
    let (tenant, previous, mut encoded) = (&checked.tenant, checked.end(), Vec::new());
    for lsn in 100..100 + count {
        Entry { lsn: Lsn(lsn), changes: vec![drop_of(1, 2)] }.encode(&mut encoded).unwrap();
    }
    let part = Part { number: 0, after: previous.digest, is_last: true };
    let send = async |wait| match is_part {
        true => {
            let entry = encoded.clone().into();
            tenant.append_part(Lsn(100), previous, part, None, entry, wait).await.map(drop)
        }
        false => tenant.append(previous.lsn, None, &encoded, wait).await.map(drop),
    };
    assert_eq!(refusal(send(Duration::ZERO).await), ErrorCode::Overloaded);
    sleep(5 * SECOND).await;
    let between_ms = server.store.unix_ms();
    sleep(5 * SECOND).await;
    send(WAIT).await.unwrap();
    let found = tenant.lsn_at(between_ms).await.unwrap().lsn;
    assert_eq!(found, previous.lsn, "it has the time of the refused request");
    assert_eq!(tenant.lsn_at(server.store.unix_ms()).await.unwrap().lsn, Lsn(99 + count));
}

#[test]
fn undated_entries_are_dated_by_the_request_that_is_accepted() {
    simulate(repeat(1, false));
    simulate(repeat(3, false));
    simulate(repeat(1, true));
}

#[test]
fn an_append_of_dated_and_undated_entries_is_invalid() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let checked = Checked::create(&server, "a").await;
        // In the last two, the entries that differ lie in the first and in a later batch.
        for (count, odd_one, is_dated) in
            [(2, 1, true), (2, 2, true), (20_000, 2, false), (20_000, 20_000, true)]
        {
            let mut encoded = Vec::new();
            for lsn in 1..=count {
                let entry = Entry { lsn: Lsn(lsn), changes: vec![drop_of(1, 2)] };
                let unix_ms = ((lsn == odd_one) == is_dated).then_some(1000);
                LogEntry::encode(&DatedEntry { entry, unix_ms }, &mut encoded).unwrap();
            }
            let append = checked.tenant.append(Lsn(0), None, &encoded, Duration::ZERO).await;
            assert_eq!(refusal(append), ErrorCode::Invalid);
        }
    });
}
