use tidewell_types::Lsn;

use super::*;
use crate::plan::Plan;
use crate::record::{Outcome, Query, Receipts, Sample, Sheet, Totals};
use crate::workload::Workload;

const ORIGIN: f64 = 1000.0;

fn plan() -> Plan {
    let text = "cluster = { disk_mb = 1, memory_mb = 1 }
        group = [{ name = 'a', tenants = 2 }, { name = 'b', chain = 2 }]
        phase = [
            { name = 'p', seconds = 2, ingest = { b = 1 } },
            { name = 'q', seconds = 2, ingest = { b = 1 } },
        ]
        event = [{ name = 'rush', at_s = 3, action = 'burst', group = 'b', count = 1 }]";
    Plan::new(Workload::parse(text).unwrap())
}

fn quiet() -> Phases {
    let samples = (0..=4).map(|second| Sample { at_s: second.into(), ..Sample::default() });
    let (sheets, receipts) = (vec![Sheet::default()], vec![Receipts::default(); 3]);
    Phases { origin: ORIGIN, sheets, probes: Vec::new(), receipts, samples: samples.collect() }
}

/// Adds a query whose reads end so, after so many milliseconds.
fn add(sheet: &mut Sheet, at_s: f64, tenant: u32, ends: &[(Outcome, u32)]) {
    let query = Query { at_s, tenant, group: tenant / 2, ..Query::default() };
    sheet.push(query, ends.iter().map(|_| 0));
    for (read, &(outcome, ms)) in sheet.reads.iter_mut().rev().zip(ends) {
        (read.outcome, read.wait_us, read.remote) = (outcome, ms * 1000, ms >= 50);
    }
}

#[track_caller]
fn expect(phases: &Phases, figures: &[(&str, f64)]) {
    let mut report = Report::default();
    summarise(&plan(), phases, &mut report);
    for &(key, expected) in figures {
        let value = report.figures[key];
        assert!((value - expected).abs() <= expected * 0.01, "{key} is {value}, not {expected}");
    }
}

#[test]
fn a_failed_read_waits_for_ever_and_an_expected_refusal_not_at_all() {
    let mut phases = quiet();
    let sheet = &mut phases.sheets[0];
    (1..=98).for_each(|ms| add(sheet, 0.5, 0, &[(Outcome::Answered, ms)]));
    add(sheet, 0.5, 0, &[(Outcome::Refused, 9000)]);
    add(sheet, 2.0, 0, &[(Outcome::Failed, 1)]);
    add(sheet, 2.0, 0, &[(Outcome::Answered, 10_001)]);
    expect(
        &phases,
        &[
            ("run.reads_due", 101.0),
            ("run.reads_ok", 98.0),
            ("run.reads_refused", 1.0),
            ("run.reads_failed", 2.0),
            ("run.p50_ms", 50.0),
            ("run.p99_ms", 1e9),
            ("run.mean_ms", 1e9),
            ("phase.p.group.a.max_ms", 98.0),
            ("phase.p.mean_ms", 49.5),
            ("phase.p.remote_frac", 0.5),
            ("phase.p.remote_p50_ms", 74.0),
            ("phase.q.p50_ms", 1e9),
            ("group.b.p99_ms", 0.0),
        ],
    );
}

#[test]
fn one_bad_second_or_one_busy_tenant_shows_beside_a_good_p99() {
    let mut phases = quiet();
    let sheet = &mut phases.sheets[0];
    (0..5000).for_each(|_| add(sheet, 0.5, 0, &[(Outcome::Answered, 1)]));
    (0..494).for_each(|_| add(sheet, 0.5, 1, &[(Outcome::Answered, 1)]));
    (0..6).for_each(|_| add(sheet, 1.5, 1, &[(Outcome::Answered, 7)]));
    add(sheet, 3.0, 2, &[(Outcome::Answered, 20), (Outcome::Answered, 30)]);
    sheet.queries.last_mut().unwrap().burst = Some(0);
    phases.probes.push(Sheet::default());
    add(&mut phases.probes[0], 3.0, 0, &[(Outcome::Wrong, 1)]);
    expect(
        &phases,
        &[
            ("run.p99_ms", 1.0),
            ("phase.p.worst_second_p99_ms", 7.0),
            ("run.worst_tenant_p99_ms", 7.0),
            ("group.b.query_p99_ms", 50.0),
            ("event.rush.served_s", 0.05),
            ("run.wrong", 1.0),
            ("phase.q.group.a.reads_due", 0.0),
        ],
    );
}

#[test]
fn a_tenant_is_unanswered_until_it_answers_that_read_or_a_later_one() {
    let mut phases = quiet();
    let sheet = &mut phases.sheets[0];
    add(sheet, 0.1, 0, &[(Outcome::Answered, 3000)]);
    add(sheet, 0.2, 0, &[(Outcome::Answered, 100)]);
    add(sheet, 0.5, 1, &[(Outcome::Failed, 10_000)]);
    add(sheet, 1.0, 0, &[(Outcome::Refused, 2000)]);
    add(sheet, 1.0, 1, &[(Outcome::Failed, 10_000)]);
    add(sheet, 3.0, 1, &[(Outcome::Answered, 9500)]);
    add(sheet, 3.5, 2, &[(Outcome::Failed, 1), (Outcome::Failed, 1)]);
    expect(
        &phases,
        &[
            ("phase.p.unanswered_max_s", 12.0),
            ("phase.p.unanswered_tenants", 1.0),
            ("phase.q.group.a.unanswered_max_s", 9.5),
            ("group.b.unanswered_max_s", 1e9),
            ("run.unanswered_tenants", 2.0),
        ],
    );
    let series = summarise(&plan(), &phases, &mut Report::default());
    assert_eq!(series.column("unanswered_max_s"), [12.0, 11.5, 0.0, 1e9]);
    assert_eq!(series.column("reads_ok"), [2.0, 0.0, 0.0, 1.0]);
    assert_eq!(series.column("answers"), [1.0, 0.0, 0.0, 1.0]);
}

#[test]
fn log_belongs_to_the_phase_in_which_it_was_due() {
    let (plan, mut phases) = (plan(), quiet());
    let Receipts { acknowledged, durable } = &mut phases.receipts[2];
    acknowledged.note(ORIGIN - 9.0, plan.tip(2, 0.0));
    durable.note(ORIGIN - 8.0, plan.tip(2, 0.0));
    acknowledged.note(ORIGIN + 2.5, plan.tip(2, 2.0));
    acknowledged.note(ORIGIN + 3.5, plan.tip(2, 3.0));
    acknowledged.note(ORIGIN + 3.6, Lsn(1));
    expect(
        &phases,
        &[
            ("phase.p.ingest_mb", 2.0),
            ("phase.p.ingest_lag_p99_ms", 2480.0),
            ("phase.q.group.b.ingest_mb", 1.0),
            ("phase.q.ingest_lag_p99_ms", 1e9),
            ("phase.p.undurable_peak_mb", 0.0),
            ("run.undurable_peak_mb", 3.0),
            ("run.durable_lag_max_s", 1.5),
            ("group.a.ingest_lag_p99_ms", 0.0),
        ],
    );
}

#[test]
fn totals_and_the_bill_count_only_their_own_phase() {
    let mut phases = quiet();
    for (sample, second) in phases.samples.iter_mut().zip(0..) {
        let (store_gets, store_puts) = (7 + 1000 * second, 100 * second.max(2));
        sample.machine.cpu_s = 3.0 * sample.at_s;
        sample.totals = Totals { store_gets, store_puts, ..Totals::default() };
        sample.memory_bytes = (9 - second) * 1_000_000;
    }
    expect(
        &phases,
        &[
            ("run.store_gets", 4000.0),
            ("phase.p.store_puts", 0.0),
            ("phase.q.store_usd_month", 1036.8 + 1296.0),
            ("phase.q.cpu_cores", 3.0),
            ("run.mem_peak_mb", 9.0),
            ("phase.q.mem_peak_mb", 6.0),
        ],
    );
}

#[test]
fn an_answer_counts_towards_the_throughput_of_the_phase_in_which_it_arrived() {
    let mut phases = quiet();
    let sheet = &mut phases.sheets[0];
    (0..8).for_each(|_| add(sheet, 0.5, 0, &[(Outcome::Answered, 1)]));
    (0..2).for_each(|_| add(sheet, 1.5, 0, &[(Outcome::Answered, 1000)]));
    (0..4).for_each(|_| add(sheet, 2.5, 0, &[(Outcome::Answered, 1)]));
    (0..8).for_each(|_| add(sheet, 3.5, 0, &[(Outcome::Answered, 1000)]));
    (0..20).for_each(|_| add(sheet, 3.5, 0, &[(Outcome::Failed, 1)]));
    expect(
        &phases,
        &[
            ("phase.p.offered_reads_s", 5.0),
            ("phase.p.answered_reads_s", 4.0),
            ("phase.q.offered_reads_s", 16.0),
            ("phase.q.answered_reads_s", 3.0),
            ("run.throughput_drop", 0.25),
            ("run.overload_factor", 4.0),
        ],
    );
}

/// The host withholds 0.19, 0.2, 3 and 1 cores in the four seconds, whose reads take 1 to 4 ms.
fn disturbed() -> Phases {
    let mut phases = quiet();
    for (sample, withheld_s) in phases.samples.iter_mut().zip([7.0, 7.19, 7.39, 10.39, 11.39]) {
        sample.machine.withheld_s = withheld_s;
    }
    for ms in 1..=4 {
        add(&mut phases.sheets[0], f64::from(ms) - 0.5, 0, &[(Outcome::Answered, ms)]);
    }
    phases
}

#[test]
fn calm_seconds_have_figures_of_their_own_and_change_no_others() {
    expect(
        &disturbed(),
        &[
            ("run.p99_ms", 4.0),
            ("run.calm_p99_ms", 1.0),
            ("run.calm_frac", 0.25),
            ("run.calm_enough", 0.0),
            ("phase.p.group.a.calm_p99_ms", 1.0),
            ("phase.p.group.b.calm_p99_ms", 0.0),
            ("phase.p.calm_enough", 1.0),
            ("phase.q.calm_frac", 0.0),
            ("phase.q.withheld_cores", 2.0),
        ],
    );
}

#[test]
fn too_few_calm_seconds_give_no_verdict() {
    let (mut plan, mut report) = (plan(), Report::default());
    for key in ["run.calm_p99_ms", "phase.p.calm_p99_ms", "run.p99_ms", "phase.p.p99_ms"] {
        plan.workload.max.insert(key.into(), 1.5);
    }
    summarise(&plan, &disturbed(), &mut report);
    report.judge(&plan.workload, false);
    report.failures.retain(|key| key.ends_with("p99_ms"));
    report.failures.sort();
    assert_eq!(report.failures, ["phase.p.p99_ms", "run.calm_p99_ms", "run.p99_ms"]);
    assert!(headline::render(&plan, &report).contains("1 met, 0 missed, 1 undecided"));
}

#[test]
fn pools_the_disk_and_the_tools_lateness_are_given_for_each_second() {
    let mut phases = disturbed();
    phases.sheets[0].queries[2].late_us = 1001;
    for (sample, second) in phases.samples.iter_mut().zip(0u64..) {
        (sample.machine.device.reads, sample.machine.device.read_ms) = (10 * second, second.pow(2));
        sample.pool_cpu_s.extend((second != 2).then(|| ("reader".into(), 2.0)));
    }
    let mut report = Report::default();
    let series = summarise(&plan(), &phases, &mut report);
    assert_eq!(series.column("pool.reader.cores"), [2.0, 0.0, 2.0, 2.0]);
    assert_eq!(series.column("disk_read_ms"), [0.1, 0.3, 0.5, 0.7]);
    expect(&phases, &[("run.pool.reader.cores", 1.5), ("phase.p.gen_late_s", 0.0)]);
    assert!(headline::render(&plan(), &report).contains("THE TOOL WAS LATE in 1 s"));
}

#[test]
fn the_closing_lines_stay_short_whatever_has_failed() {
    let (mut phases, mut report) = (disturbed(), Report::default());
    phases.samples[1].pool_cpu_s.extend((0..50).map(|pool| (format!("{pool:015}"), 99.0)));
    summarise(&plan(), &phases, &mut report);
    report.figures.values_mut().for_each(|value| *value += 123_456_789.0);
    report.failures = Vec::from_iter((0..50).map(|key| format!("{key:0100}")));
    let lines = headline::render(&plan(), &report);
    assert!(lines.len() < 1500 && lines.contains("and 45 more"), "{lines}");
}
