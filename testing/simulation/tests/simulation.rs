//! A short batch of seeds, and the proof that a seed replays.

use std::process::Command;

fn simulate(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewell-sim"));
    let output = command.args(arguments.split(' ')).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    said
}

/// Only two or three seeds of 160 reach the rarest of these, and a change of the code changes which
/// do. So more seeds run for as long as one is missing, and each of them must pass too.
#[test]
fn the_promises_hold_under_faults_and_the_cluster_recovers() {
    let mut counts = simulate("seeds 0..160");
    let mut further = (160..800).step_by(40);
    for rare in [
        "a failover",
        "an index that had gone back was refused",
        "a server with a wrong bucket was refused",
        "a replaced owner answered a read",
        "a request named an owner whose lease had to be over",
        "an attach left acknowledged log behind",
        "an index write landed after its sender had given up",
        "an index write refused because it had landed already",
        "a controller found tenants that it did not know",
        "a damaged local copy was dropped",
        "a file was evicted for room",
        "an append was held back",
        "an entry had thousands of changes",
        "retention moved a horizon",
        "every clock was ahead",
        "every clock was behind",
        "lsn-at answered after a clock had stepped",
        "a cut was compared with its kept page",
        "a miss used a tail",
        "images were made from tails",
        "undurable log slowed an append",
        "memory for log slowed an append",
        "a gateway's 404",
        "a short page",
        "a 409",
        "a listing missed a new key",
        "a duplicate brought a deleted index back",
        "a stale copy laid over the bucket",
        "a server's proxy refuses the leader",
        "records were restored during the wait for a revocation",
        "lsn-at refused entries that were out of order",
        "an entry was saved in several parts",
        "an entry in parts was begun again",
        "done: inline layers",
        "done: purges",
        "done: undeletes",
        "a retired index expired",
        "a compaction waited for the store in place",
        "an unconfirmed route named a replaced owner",
        "a route was confirmed after a deletion had been dropped",
    ] {
        while !counts.contains(rare) {
            let Some(first) = further.next() else {
                panic!("no seed reached this: {rare}\n{counts}")
            };
            counts += &simulate(&format!("seeds {first}..{}", first + 40));
        }
    }
}

/// These are five seeds, one for each disturbance, and five in which the disk hangs.
#[test]
fn an_overloaded_server_recovers_while_its_load_continues() {
    let counts = simulate("seeds 0..1000 --overload");
    for rare in [
        "a server went round a disk that had stalled",
        "a read waited in its connection's queue",
        "the budget for active reads refused one",
        "the read watermark held the page cache back",
        "undurable log slowed an append",
        "an append was held back",
        "a compaction waited in the scheduler's queue",
    ] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
    assert_eq!(simulate("seed 199"), simulate("seed 199"));
}

/// These are 40 seeds.
#[test]
fn the_promises_hold_while_tenants_that_fit_nowhere_are_deleted_by_force() {
    let counts = simulate("seeds 0..8000 --cramped");
    assert!(counts.contains("a tenant was deleted by force"), "{counts}");
}

/// These are 40 seeds. Only about one ordinary seed in 100 reuses a file.
#[test]
fn the_promises_hold_while_evicted_files_are_reused() {
    let counts = simulate("seeds 0..8000 --churning");
    assert!(counts.contains("an evicted file was written over"), "{counts}");
}

/// These are 60 seeds.
#[test]
fn the_promises_hold_while_tenants_are_branched_and_restored() {
    let counts = simulate("seeds 0..600 --branching");
    for rare in [
        "a branch of a branch",
        "a branch named the layers of a deleted parent",
        "done: restores to a position",
        "done: undoes of a restore",
    ] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
}

/// These are 40 seeds.
#[test]
fn the_promises_hold_while_whole_zones_fail() {
    let counts = simulate("seeds 0..800 --zoned");
    for rare in ["zone: lost", "zone: cut off", "a failover"] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
}

/// These are 20 seeds.
#[test]
fn the_promises_hold_while_replaced_owners_keep_some_clients() {
    let counts = simulate("seeds 0..1000 --stranding");
    for rare in ["until it is replaced", "a replaced owner answered a read"] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
}

/// These are 40 seeds.
#[test]
fn the_promises_hold_while_pages_are_dropped_and_listed_as_changed() {
    let counts = simulate("seeds 100000..100120 --dropping");
    for rare in ["an entry had a drop", "lists of changed pages checked"] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
}

/// These are 40 seeds.
#[test]
fn the_promises_hold_while_writers_take_turns_and_share_flushes() {
    let counts = simulate("seeds 10000000000..10000000280 --locking");
    for rare in ["unsaved log was saved", "unsaved log was lost"] {
        assert!(counts.contains(rare), "no seed reached this: {rare}\n{counts}");
    }
}

/// These are 60 seeds.
#[test]
fn planned_changes_lose_no_acknowledged_log() {
    let counts = simulate("seeds 20000000000..20000000600 --orderly");
    for change in [
        "done: moves",
        "done: drains",
        "done: undeletes",
        "done: restores to a position",
        "server: terminated",
        "controller: killed",
    ] {
        assert!(counts.contains(change), "no seed reached this: {change}\n{counts}");
    }
}

/// In these runs the hot pages' chains grew long just as the deferred compactions began.
#[test]
fn reads_recover_in_time_after_a_spell_of_a_slow_disk() {
    for seed in [29_799, 53_399, 5399, 73_399] {
        simulate(&format!("seed {seed}"));
    }
}

/// The fingerprint covers the time and size of every write to a socket, every object stored, every
/// file named, every page answered, and every count.
#[test]
fn one_seed_gives_one_run() {
    let fingerprint = |arguments| simulate(arguments).rsplit(' ').next().unwrap().to_owned();
    assert_eq!(fingerprint("seeds 1000..1040"), fingerprint("seeds 1000..1040 --jobs 3"));
    assert_ne!(fingerprint("seeds 1000..1001"), fingerprint("seeds 1001..1002"));
}

#[test]
fn a_trace_repeats_line_for_line_and_changes_nothing() {
    let trace = simulate("seed 7 --trace");
    assert!(trace.lines().count() > 100 && trace == simulate("seed 7 --trace"));
    assert!(trace.ends_with(&simulate("seed 7")));
}
