//! Pins the load that a seed stands for, so that figures stay comparable from version to version.
//!
//! The digests were taken with version 0.2.0. A change that alters one makes another benchmark.

use crc_fast::{CrcAlgorithm, Digest};
use tidewell_types::{LogEntry, Lsn};

use super::Plan;
use super::arrivals::{Arrivals, position};
use crate::workload::Workload;

const SOAK: &str = include_str!("../../../../bench/workloads/soak.toml");
const ROWS: &str = include_str!("../../../../bench/workloads/real-steady.toml");
const EVERYTHING: &str = include_str!("../../../../crates/tidewell/tests/bench/everything.toml");

fn plans() -> [Plan; 3] {
    [(SOAK, 0.002), (ROWS, 0.002), (EVERYTHING, 1.0)].map(|(text, scale)| {
        let mut workload = Workload::parse(text).unwrap();
        workload.seed = 7;
        workload.scale(scale);
        Plan::new(workload)
    })
}

fn digest() -> Digest {
    Digest::new(CrcAlgorithm::Crc64Nvme)
}

fn add(digest: &mut Digest, numbers: impl IntoIterator<Item = u64>) {
    numbers.into_iter().for_each(|number| digest.update(&number.to_le_bytes()));
}

#[test]
fn a_seed_gives_the_same_arrivals_positions_and_pages_as_ever() {
    let digests = plans().map(|plan| {
        let (arrivals, mut digest) = (Arrivals::new(&plan), digest());
        arrivals.for_each(|it| {
            let lsn = position(&plan, it.group, it.tenant, it.at_s, Lsn(1000));
            add(&mut digest, [it.at_s.to_bits(), it.group as u64, it.tenant as u64, lsn.0]);
            add(&mut digest, arrivals.pages(it).map(u64::from));
        });
        digest.finalize()
    });
    assert_eq!(digests, [3221404597643012015, 10123471950782777510, 4633070011652017701]);
}

#[test]
fn a_seed_gives_each_entry_the_same_due_time_as_ever() {
    let digests = plans().map(|plan| {
        let mut digest = digest();
        for (tenant, each) in plan.tenants.iter().enumerate() {
            for entries in each.log.setup_entries..=plan.entries_due(tenant, plan.end_s()) {
                let lsn = each.log.end_of(entries);
                add(&mut digest, [lsn.0, plan.due_s(tenant, lsn).to_bits()]);
            }
        }
        digest.finalize()
    });
    assert_eq!(digests, [5481577802761700072, 9585852239412318988, 13833806825032697963]);
}

/// Covers two first images of every third tenant, and all of its later entries, as they are sent.
#[test]
fn a_seed_gives_the_same_records_as_ever() {
    let digests = plans().map(|plan| {
        let (mut digest, mut encoded) = (digest(), Vec::new());
        for (tenant, each) in plan.tenants.iter().enumerate().step_by(3) {
            let first = u64::from(each.log.pages()).saturating_sub(2);
            let entries = first..plan.entries_due(tenant, plan.end_s());
            for entry in each.log.entries(entries, &mut Vec::new()) {
                encoded.clear();
                entry.encode(&mut encoded).unwrap();
                assert_eq!(encoded.len(), entry.encoded_bytes());
                digest.update(&encoded);
            }
        }
        digest.finalize()
    });
    assert_eq!(digests, [9733474866781300090, 5700672819015541110, 9035488854668102747]);
}
