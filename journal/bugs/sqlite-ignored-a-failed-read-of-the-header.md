# SQLite said "no such table" when only its header could not be fetched

## How it showed

A review by a model predicted it, and an independent test of the extension showed it. A connection read
`PRAGMA tidewell_lsn` after another had created a table. The tenant was evicted, the store went down, and a query of that
table got "no such table".

The same timing was one of three ways in which `nor_does_it_deny_the_table_to_a_statement_that_a_function_prepares` could fail
now and then. The other two were the test's own. It sent `SIGSTOP` without waiting for the server to stop, and it expected a
`timeout` of one second to suffice on a healthy cluster.

## The cause

Before SQLite reports a failed prepare, it locks the file and reads the schema cookie, and it ignores an error of either step.
[The earlier fix](sqlite-denied-a-new-table.md) covered only the lock, which needs no page.

## The fix

A shared lock fetches SQLite's whole first page, and pins it outside the cache. A failure to fetch it is the lock's, so no
read between the lock and the cookie can fail.

## The tests

`nor_does_it_if_the_server_answers_but_cannot_fetch_the_header`, in `crates/tidewell/tests/sqlite/unreadable.rs`. The older test
now waits until the server has stopped. Where the cluster is healthy, it repeats a call only if `tidewell_error` says that the
timeout ran out. The other tests with a short `timeout` now set up their connections in that way.

## What it cost

No request is added with pages of up to 8 KiB, since SQLite read that page next anyway. With larger pages, a lock may fetch up to
56 KiB that SQLite had in its own cache.
