use std::collections::{BTreeSet, HashMap};

use tidewell_types::Lsn;

use super::arrivals::{Arrival, Arrivals, position};
use super::schedule::{Plan, Tenant};
use crate::workload::Workload;

/// One group with these keys: 10 s at 2 MB/s and 4,000 reads/s, 5 s idle, then 10 s at half that.
fn plan(keys: &str) -> Plan {
    let text = format!(
        "cluster = {{ disk_mb = 1, memory_mb = 1 }}
        phase = [
            {{ name = 'p', seconds = 10, reads = {{ a = 4000 }}, ingest = {{ a = 2 }} }},
            {{ name = 'q', seconds = 5 }},
            {{ name = 'r', seconds = 10, reads = {{ a = 2000 }}, ingest = {{ a = 1 }} }},
        ]
        [[group]]
        name = 'a'
        {keys}"
    );
    Plan::new(Workload::parse(&text).unwrap())
}

fn queries(plan: &Plan) -> Vec<(Arrival, Vec<u32>)> {
    let (arrivals, mut all) = (Arrivals::new(plan), Vec::new());
    arrivals.for_each(|arrival| all.push((arrival, arrivals.pages(arrival).collect())));
    all
}

fn near(value: usize, expected: usize, tolerance: f64) -> bool {
    (value as f64 / expected as f64 - 1.0).abs() < tolerance
}

fn commonest(pages: impl Iterator<Item = u32>) -> u32 {
    let mut counts = HashMap::<u32, u32>::new();
    pages.for_each(|page| *counts.entry(page).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).unwrap().0
}

#[test]
fn a_position_is_the_size_of_the_records_before_it() {
    let plan = plan("pages = 3\nhistory_mb = 40");
    let (log, mut bytes, mut kinds) = (&plan.tenants[0].log, 0, [0; 4]);
    for entry in 0..log.setup_entries {
        for number in log.records_of(entry) {
            let (record, mut buffer) = (log.record(number), [1; 8192]);
            kinds[record.kind as usize] += 1;
            let (offset, payload) = log.payload(&record, &mut buffer);
            assert!(usize::from(offset) + payload.len() <= 8192);
            let zeros = payload.split(|&byte| byte != 0).map(<[u8]>::len).max().unwrap();
            assert!((payload.len() / 2..payload.len() / 2 + 5).contains(&zeros));
            bytes += 24 + payload.len() as u64;
        }
        assert_eq!(log.end_of(entry + 1), Lsn(bytes));
        assert_eq!(log.entries_through(Lsn(bytes)), entry + 1);
        assert_eq!(log.entries_through(Lsn(bytes - 1)), entry);
    }
    assert!((40_000_000..40_033_000).contains(&(bytes - log.images_end().0)));
    let total: usize = kinds.iter().sum();
    for (count, percent) in kinds.into_iter().zip([2, 60, 28, 10]) {
        assert!(near(count * 100, total * percent, 0.03), "{kinds:?}");
    }
}

#[test]
fn a_history_has_an_entry_for_each_of_its_files() {
    let plan = plan("tenants = 50\nhistory_mb = 0.001\nhistory_files = 56");
    assert!(plan.tenants.iter().all(|tenant| tenant.log.setup_entries >= 128 + 56));
}

#[test]
fn log_is_due_at_its_rate_however_it_is_shared() {
    for keys in ["", "tenants = 20000", "tenants = 90\ntenant_skew = 1\nawake = 0.2\nwake_s = 7"] {
        let plan = plan(keys);
        let due = |at_s| (0..plan.tenants.len()).map(|t| plan.tip(t, at_s).0 as usize).sum();
        let [start, five, ten, fifteen, end]: [usize; 5] = [-1.0, 5.0, 10.0, 15.0, 99.0].map(due);
        assert_eq!(start as u64, plan.tenants.iter().map(|t| t.log.setup_end().0).sum::<u64>());
        assert!(near(five - start, 10_000_000, 0.06), "{keys}: {}", five - start);
        assert_eq!(ten, fifteen);
        assert!(near(end - start, 30_000_000, 0.04), "{keys}: {}", end - start);
    }
}

#[test]
fn an_entry_becomes_the_tip_at_its_due_time() {
    for keys in ["tenants = 9\ntenant_skew = 1", "tenants = 9\nawake = 0.3\nwake_s = 0.7"] {
        let plan = plan(keys);
        for (tenant, Tenant { log, .. }) in plan.tenants.iter().enumerate() {
            for entries in log.setup_entries + 1..=plan.entries_due(tenant, plan.end_s()) {
                let lsn = log.end_of(entries);
                let due_s = plan.due_s(tenant, lsn);
                assert!(plan.tip(tenant, due_s - 1e-4) < lsn, "{keys}: {lsn} at {due_s}");
                assert!(plan.tip(tenant, due_s + 1e-4) >= lsn, "{keys}: {lsn} at {due_s}");
            }
        }
    }
}

#[test]
fn queries_arrive_poisson_at_the_rate_of_their_reads() {
    let all = queries(&plan("batch = 2\nchain = 2"));
    let times: Vec<_> = all.iter().map(|(arrival, _)| arrival.at_s).collect();
    let between = |from, to| times.iter().filter(|&at_s| (from..to).contains(at_s)).count();
    assert!(times.is_sorted() && all.iter().all(|(_, pages)| pages.len() == 4));
    assert!(near(between(0.0, 10.0), 10_000, 0.04) && near(between(15.0, 25.0), 5000, 0.05));
    assert_eq!(between(10.0, 15.0), 0);
    let longer_than_the_mean = times[..9000].windows(2).filter(|pair| pair[1] - pair[0] > 0.001);
    assert!(near(longer_than_the_mean.count(), (9000.0 / 1f64.exp()) as usize, 0.06));
}

#[test]
fn the_seed_alone_fixes_the_arrivals() {
    let mut other = plan("tenants = 5").workload;
    assert_eq!(queries(&plan("tenants = 5")), queries(&Plan::new(other.clone())));
    other.seed = 2;
    assert_ne!(queries(&plan("tenants = 5")), queries(&Plan::new(other)));
}

#[test]
fn only_tenants_in_the_window_get_reads_and_log() {
    let plan = plan("tenants = 10\nawake = 0.3\nwake_s = 1");
    let during = queries(&plan).into_iter().filter(|(query, _)| (8.0..9.0).contains(&query.at_s));
    let read: BTreeSet<_> = during.map(|(query, _)| query.tenant).collect();
    let written = (0..10).filter(|&tenant| plan.tip(tenant, 8.0) < plan.tip(tenant, 9.0));
    assert_eq!(read, [8, 9, 0].into());
    assert_eq!(read, written.collect());
}

#[test]
fn each_kind_of_keys_reads_its_own_pages() {
    let pages = |plan: &Plan| queries(plan).into_iter().flat_map(|(_, pages)| pages);
    let scan = plan("read_keys = 'scan'\npages = 10\nread_span = 0.5\nbatch = 3");
    assert!(pages(&scan).zip(0..).all(|(page, cursor)| page == cursor % 5));
    assert_eq!(pages(&plan("read_span = 0.25")).collect::<BTreeSet<_>>().len(), 32);

    let random = plan("pages = 1000\nread_skew = 1\nwrite_skew = 1");
    let log = &random.tenants[0].log;
    let most_written = commonest((1000..9000).map(|number| log.record(number).page));
    assert_ne!(commonest(pages(&random)), most_written);
    let written = plan("pages = 1000\nread_keys = 'written'\nwrite_skew = 1");
    assert_eq!(commonest(pages(&written)), most_written);
}

#[test]
fn each_kind_of_position_stays_within_its_bounds() {
    let horizon = Lsn(1_500_000);
    let drawn = |lsn: &str| {
        let plan = plan(&format!("history_mb = 1\nretain_mb = 1\nlsn = '{lsn}'"));
        let all = (0..1000).map(|n| position(&plan, 0, 0, 12.0 + f64::from(n) / 1e3, horizon));
        (all.clone().min().unwrap(), all.max().unwrap())
    };
    let plan = plan("history_mb = 1");
    let (tip, images_end) = (plan.tip(0, 10.0), plan.tenants[0].log.images_end());
    assert_eq!(position(&plan, 0, 0, 5.0, horizon), plan.tip(0, 4.9));
    let (lowest, highest) = drawn("history");
    assert!((horizon.0..horizon.0 + 200_000).contains(&lowest.0));
    assert!((tip.0 - 200_000..=tip.0).contains(&highest.0));
    assert!((500_000..517_000).contains(&(drawn("pinned").0.0 - images_end.0)));
    assert_eq!(drawn("expired").1, Lsn(horizon.0 - 1));
    assert!(drawn("future").0 > plan.tip(0, 1e6));
}
