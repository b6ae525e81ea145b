# After a crash, a query misses a NORMAL commit that is then resent

## How it showed

An independent test of SQLite under load and faults, by a model, found it.
One process committed under `NORMAL`, and the server was killed. In 11 of 20 rounds, another's query missed the
row, which appeared a moment later. A constraint that fails in that time rests on the same snapshot.

## The cause

Until the resend, only the writer's process knows of the commit.

## The fix

[Every commit is now durable before it is confirmed](../sqlite-confirms-only-durable-commits.md), so a new
owner has it. No rule for readers could have done that, as the linked page shows.

## The test

`after_a_crash_others_neither_miss_nor_displace_the_commit_of_a_paused_writer`, in
`crates/tidewell/tests/sqlite/writers.rs`.

## What it cost

A commit under `NORMAL` or `OFF` waits for a PUT.
