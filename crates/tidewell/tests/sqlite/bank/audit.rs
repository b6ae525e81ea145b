//! Holds the database that the store kept against what the clients were told.

use std::collections::{BTreeMap, HashMap};

use super::ledger::{Outcome, Record, SCHEMA, SUMMARY, TOTAL};
use crate::rig::Rig;

const PAST_POSITIONS: u64 = 50;

/// The ids of the transfers that took effect, in the order that they did.
pub async fn order_of_transfers(rig: &Rig) -> Vec<u64> {
    let ids = rig.open("bank").await.ok("SELECT id FROM transfers ORDER BY serial;").await;
    ids.lines().map(|id| id.parse().unwrap()).collect()
}

pub fn broken_promises(record: &Record, order: &[u64]) -> Vec<String> {
    let mut broken = record.surprises.clone();
    let mut places = HashMap::new();
    for (place, &id) in order.iter().enumerate() {
        if places.insert(id, place).is_some() {
            broken.push(format!("transfer {id} happened twice"));
        }
        if record.attempts.get(&id).is_none_or(|it| it.outcome == Outcome::Refused) {
            broken.push(format!("transfer {id} happened, though it was refused or never made"));
        }
    }
    // The last place among the first so many transfers to be confirmed.
    let mut last_places = vec![None];
    for id in &record.saved {
        if !places.contains_key(id) {
            broken.push(format!("transfer {id} was confirmed, and is lost"));
        }
        last_places.push(last_places[last_places.len() - 1].max(places.get(id)));
    }
    for (id, attempt) in &record.attempts {
        if places.get(id).is_some_and(|place| Some(place) <= last_places[attempt.began_after]) {
            broken
                .push(format!("transfer {id} came before one that was confirmed before it began"));
        }
    }
    if !record.readings.is_sorted_by_key(|(lsn, _)| lsn) {
        broken.push("the reader went back in time".into());
    }
    broken
}

/// Gives a plain database the same statements. On its way it must pass through everything that the
/// reader saw, and through the database at the tip and at many past positions, which are counted.
pub async fn compare_with_a_plain_database(rig: &Rig, record: &Record, order: &[u64]) -> usize {
    let tip = rig.open("bank").await.number("PRAGMA tidewell_lsn;").await;
    // The first commit sets the kind of vacuum, and the second has the schema.
    let spread = (0..=PAST_POSITIONS).map(|step| 200 + (tip - 200) * step / PAST_POSITIONS);
    let seen = record.readings.iter().step_by(record.readings.len().div_ceil(20));
    let positions = spread.map(|lsn| (lsn, None)).chain(seen.map(|(lsn, it)| (*lsn, Some(it))));

    let mut contents = BTreeMap::<_, Vec<_>>::new();
    for (lsn, reading) in positions {
        let mut past = rig.open(&format!("bank?lsn={lsn}")).await;
        let summary = past.ok(SUMMARY).await;
        assert!(reading.is_none_or(|it| *it == summary), "position {lsn} has changed");
        let found = (lsn, past.checked_contents().await);
        contents.entry(transfers_in(&summary)).or_default().push(found);
    }
    let compared = contents.values().map(Vec::len).sum();
    assert!(contents.contains_key(&order.len()), "the tip was not among the positions");

    let mut local = rig.local("bank.db").await;
    local.ok(SCHEMA).await;
    let mut summaries = Vec::new();
    for done in 0..=order.len() {
        summaries.push(local.ok(SUMMARY).await);
        for (lsn, found) in contents.remove(&done).unwrap_or_default() {
            assert_eq!(found, local.checked_contents().await, "at {lsn}, after {done} transfers");
        }
        if let Some(id) = order.get(done) {
            local.ok(&format!("BEGIN; {} COMMIT;", record.attempts[id].statements)).await;
        }
    }
    assert!(contents.is_empty(), "the past has transfers that the tip has not");
    for (lsn, reading) in &record.readings {
        assert_eq!(Some(reading), summaries.get(transfers_in(reading)), "the reading at {lsn}");
    }
    compared
}

/// Also checks that the balances add up.
fn transfers_in(summary: &str) -> usize {
    let fields: Vec<u64> = summary.split('|').map(|field| field.parse().unwrap()).collect();
    assert_eq!(fields[1], TOTAL, "the balances do not add up");
    fields[0] as usize
}
