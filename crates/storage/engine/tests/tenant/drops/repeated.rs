//! An undated entry that is refused and sent again has the time of the request that was accepted.

use std::time::Duration;

use tidewell_types::{DatedEntry, Entry, ErrorCode, LogEntry, Lsn, Part};
use tokio::time::sleep;

use super::drop_of;
use crate::checked::{Checked, WAIT, refusal};
use crate::server::{SECOND, Server, Setup, simulate};

/// Sends entries from position 100 on twice, of which those that are `dated` have a time in the future.
async fn repeat(dated: &[bool], is_part: bool) {
    let server = Server::new(Setup::manual());
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..4).await;
    checked.flush().await;
    sleep(SECOND).await;
    let (tenant, previous, mut encoded) = (&checked.tenant, checked.end(), Vec::new());
    for (lsn, is_dated) in (100..).zip(dated) {
        let entry = Entry { lsn: Lsn(lsn), changes: vec![drop_of(1, 2)] };
        let unix_ms = is_dated.then(|| server.store.unix_ms() + 3_600_000);
        LogEntry::encode(&DatedEntry { entry, unix_ms }, &mut encoded).unwrap();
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
    let undated = dated.iter().filter(|&&is_dated| !is_dated).count() as u64;
    assert_eq!(tenant.lsn_at(server.store.unix_ms()).await.unwrap().lsn, Lsn(99 + undated));
}

#[test]
fn undated_entries_are_dated_by_the_request_that_is_accepted() {
    simulate(repeat(&[false], false));
    simulate(repeat(&[false; 3], false));
    simulate(repeat(&[false], true));
}

/// Still open: such an append's times are in a layer that has been uploaded already.
#[test]
#[should_panic(expected = "it has the time of the refused request")]
fn undated_entries_beside_dated_ones_are_dated_by_the_request_that_is_accepted() {
    simulate(repeat(&[false, true], false));
}
