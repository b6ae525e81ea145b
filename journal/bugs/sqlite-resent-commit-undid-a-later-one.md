# A resent commit undid a later DELETE

## How it showed

An independent test of SQLite under load and faults, by a model, found it. One process inserted a row under
`NORMAL`, and the server crashed. Another deleted the row under `FULL`. The first then resent its commit, so the
row stayed, and neither got an error.

## The cause

On the restarted server the `DELETE` found no row, and so made no entry. The lost entry still fitted the log.

## The first fix

Each stamp named the generation in which its entry was made. The first transaction of a generation that changed
nothing appended an empty commit, which displaced the lost one. Independent tests, by models, found three faults.

- A full tenant refused the empty commit, so after a move even `BEGIN IMMEDIATE; SELECT …; COMMIT` failed.
- The empty drop that then took its place [raced with other connections](sqlite-idle-commits-race-on-a-full-tenant.md).
- A `DROP TABLE IF EXISTS` that finds no table is a query to SQLite, so the resend still undid that.

## The fix

[Every commit is now durable before it is confirmed](../sqlite-confirms-only-durable-commits.md), so no
confirmed commit is ever resent. The empty commits and the stamp's field are gone.

## The test

`a_writer_that_has_slept_through_a_crash_undoes_no_later_commit`, in `crates/tidewell/tests/sqlite/endings.rs`,
has both the `DELETE` and the `DROP`.

## What it cost

A commit under `NORMAL` or `OFF` waits for a PUT.
