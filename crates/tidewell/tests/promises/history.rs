//! The recorded-history check. `scripts/check-promises` runs it for longer, with a fresh seed.

use std::time::Duration;
use std::{env, fs};

use tidewell_check::{Fact, Promise, Record, judge, run};

use crate::rig::{TIDEWELL, scratch};

fn setting(variable: &str, default: u64) -> u64 {
    env::var(variable).map_or(default, |text| text.parse().expect(variable))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_clients_see_under_faults_keeps_every_promise() {
    let (seed, seconds) = (setting("CHECK_SEED", 1), setting("CHECK_SECONDS", 15));
    println!("seed {seed}, with faults for at least {seconds} s");
    let dir = scratch();
    let record = run(TIDEWELL.as_ref(), dir.path(), seed, Duration::from_secs(seconds)).await;
    let record = record.unwrap();
    let verdict = judge(&record);
    println!("{verdict}");
    if !verdict.violations.is_empty() {
        let line = |(at, what, into): &_| format!("{at:.3?} {what}: {into}\n");
        let faults: String = record.injected.iter().map(line).collect();
        fs::write(dir.path().join("faults.log"), faults).unwrap();
        panic!("seed {seed} broke a promise; the logs are in {}", dir.keep().display());
    }
    for needed in ["pages at durable positions", "pages above durable", "pages at the horizon"] {
        assert!(verdict.counts.contains_key(&format!("checked, {needed}")), "no {needed}");
    }
    assert_one_wrong_page_is_found(record);
}

/// Shows on this very record that the judge was looking.
fn assert_one_wrong_page_is_found(mut record: Record) {
    let (name, mut tenant) = record.tenants.pop_first().unwrap();
    let page = tenant.events.iter_mut().rev().find_map(|event| match &mut event.fact {
        Fact::Pages { pages, .. } => pages.first_mut(),
        _ => None,
    });
    page.unwrap().1 ^= 1;
    let verdict = judge(&Record { tenants: [(name, tenant)].into(), ..record });
    let broken: Vec<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(broken, [Promise::ExactReads]);
}
