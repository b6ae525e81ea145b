# In a daemon, the extension opened nothing or read the program's socket

## How it showed

An independent test of applications on SQLite, by a model, found it. A program used a database, forked, and closed
all descriptors. Every open in the child then failed. If the child had sockets of its own, bytes vanished from one.

## The cause

The workspace built Tokio with all its features. Its signal driver has one socket pair for the process, made once.
The child's runtime duplicated that descriptor's number, and drained whatever had it by then.

## The fix

Only the programs ask for Tokio's `signal` and `process`. Cargo unites the features of all that it builds at once,
so every script builds the extension by itself, as the manual and the packages did. `scripts/check-sqlite` now
tests that library, where it tested the workspace's.

## The test

`a_daemon_opens_a_database_and_keeps_its_descriptors_to_itself`, in `crates/tidewell/tests/sqlite/hosts.rs`.

## What it cost

`scripts/check-sqlite` compiles the extension's dependencies once more. A library from `cargo build --workspace`
still has the driver, since Tokio cannot start its I/O without it.
