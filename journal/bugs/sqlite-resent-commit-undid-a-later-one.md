# A resent commit undid a later DELETE

## How it showed

An independent test of SQLite under load and faults, by a model, found it. One process inserted a row under
`NORMAL`, and the server crashed. Another deleted the row under `FULL`. The first then resent its commit, so the
row stayed, and neither got an error.

## The cause

On the restarted server the `DELETE` found no row, and so made no entry. The lost entry still fitted the log.

## The fix

Each stamp now names the tenant's generation in which its entry was made. If the last entry is of the present
generation, no confirmed commit can be missing after it. Otherwise a transaction that changes nothing appends an
empty commit, and waits until that is durable. The lost commit is then displaced, and its connection fails.

An entry for every such transaction would be simpler. But Django's settings begin each transaction with
`BEGIN IMMEDIATE`, so each request would wait for a PUT. A note in the connection would not help a program that
opens one for each request.

## The test

`a_commit_that_is_resent_does_not_undo_a_later_one_that_changed_nothing`, in
`crates/tidewell/tests/sqlite/endings.rs`.

## What it cost

The stamp grew by eight bytes, which earlier versions ignore, and which are zero in their tenants. A transaction
that changes nothing reads the stamp if the log has grown. The first in a generation takes a PUT, and so fails if
the store is down or the tenant is full.

## What remains

An independent test of this fix, by a model, found two cases. Their scripts are in `testing/known-issues/sql/`.

- A `DROP TABLE IF EXISTS` that finds no table takes no write lock. Like
  [any query](sqlite-query-misses-a-commit-that-is-resent.md), it can miss the commit that is then resent.
- A full tenant refuses the empty commit. So after a move, even `BEGIN IMMEDIATE; SELECT …; COMMIT` fails as full.
  The extension cannot tell that from a `DELETE` of no row, and to confirm it would bring this bug back.
