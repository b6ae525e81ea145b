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
the store is down.

## A regression

An independent test of this fix, by a model, found that a full tenant refuses the empty commit. After a move, even
`BEGIN IMMEDIATE; SELECT …; COMMIT` failed. A full tenant accepts drops, so the extension then drops a page that
no database has. That leaves no stamp, so each connection does it once, with a PUT. The test is
`a_full_tenant_with_a_new_owner_confirms_transactions_that_change_nothing`, in `full.rs`. An owner accepts 1 MiB
of such drops, so by the manual's figure the failure returns after thousands of connections. That was not run.

## What remains

A `DROP TABLE IF EXISTS` that finds no table is a query to SQLite, which does not tell the extension of its commit.
Like [any query](sqlite-query-misses-a-commit-that-is-resent.md), it can miss the commit that is then resent.
`testing/known-issues/sql/resent_commit_undoes_a_later_drop.py` shows it.
