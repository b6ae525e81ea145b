# `DROP SUBSCRIPTION` in a copy took the original's slot

## Who found it

An independent test of PostgreSQL, by a model, found the first case below. The other two were known limits of
[the fix that detaches a copy's subscriptions](a-copy-used-its-originals-slot.md).

## How it showed

1. A prepared transaction had altered a subscription when a branch was made. `DROP SUBSCRIPTION` in the branch then
   dropped the original's slot at the publisher.
2. If a table was in its first synchronization, it dropped that table's own slot.
3. If the `CREATE SUBSCRIPTION` itself was only prepared, the copy's first start did not see it. Once committed, it was
   enabled and had the original's slot.

## The cause

The first start edits the catalog, and a prepared transaction can lock a row or hide it. The fallback only stopped the
workers, but `DROP SUBSCRIPTION` connects from the user's own session. And the name of a table's slot is in no catalog. It is
computed from the subscription's OID, the table's OID and the system identifier, which a copy shares with its original.

## The fix

There is one rule: a copy is either wholly detached, or its server cannot connect to a publisher.

- To detach, the first start disables all subscriptions and clears their slots' names, as before. In each database that has one,
  it also replaces the connection string of any with an unsynchronized table. PostgreSQL drops a subscription that has no slot's name
  even if it cannot connect.
- If there are prepared transactions, it rebuilds a unique index of `pg_subscription` and rolls that back. The build waits for any row
  whose fate is open, and so runs into the lock timeout. No query sees such a row.
- If any step meets a lock, the copy is quarantined. Its postmaster gets two defaults with which libpq refuses to connect, and whose value is the
  name of the file that marks the copy. `DROP SUBSCRIPTION` then fails with that name, and with PostgreSQL's own hint.

These options were considered, and none was built:

| Option | Why it lost |
|---|---|
| Roll the prepared transaction back | Its coordinator may have decided to commit it. |
| Refuse to start | Only a running server can end the transaction, and a restore may have no other point to go to. |
| Give a copy a new system identifier | It mends only the second case, and tools that archive WAL tie an archive to that identifier. |
| Replace every connection string | Resuming after an undelete would need the publisher's password again. |
| Edit every version of each row in the catalog's file | It needs no quarantine, but it depends on each version's layout of rows and on page checksums. |
| Hide `libpqwalreceiver` from the server | It would spare `dblink`, but a subscription with an unsynchronized table could then not be dropped at all. |

## The tests

`crates/tidewell/tests/postgres/subscriptions.rs` has all three cases, and a restore that resumes beside an unrelated prepared transaction.
`testing/regressions/drop_in_an_undetached_copy_takes_the_originals_slot.py` is the finder's script. It now accepts the refusal, follows
the hint, and demands that the subscription is gone and the slot is not.

## What it cost

A copy's first start runs PostgreSQL once more for each database that has a subscription, and once more if there are prepared
transactions. Other copies pay nothing. It was not timed.

The quarantine also stops `dblink`, `postgres_fdw` and a standby that is made from the copy. A connection string that sets both `service` and
`ssl_max_protocol_version` would get through it.

## What a second test found

An independent test of this fix, by a model, found two bugs that it had caused.

### A killed recovery

If the single-user process of a first start was killed, the copy came up in quarantine, and stayed there. It needed no subscription and no prepared transaction.
The first version took every failure for a lock, provided that a second run without a query succeeded.

Now only a lock timeout quarantines. The command reads its SQLSTATE in PostgreSQL's log, whose lines carry that code during these runs. Any other failure fails the start
before the label is replaced, so the next start begins again. A database whose name has a line break had been quarantined, and would now never have started, so names are passed in hexadecimal.

| Other option | Why it lost |
|---|---|
| Quarantine only if there are prepared transactions | A kill beside an unrelated one would still quarantine. |
| Try once more | A second kill would, and so would any lasting failure. |
| Go by the exit status | It is 1 after both a lock timeout and `SIGTERM`. |

The cost is that a copy does not start if a database that has a subscription cannot be opened. The tests are `a_failure_that_is_no_lock_fails_the_start_of_a_copy`,
`a_subscription_is_detached_whatever_its_database_is_called` and `testing/regressions/killed_recovery_quarantines_a_copy.py`.

### A prepared read

A prepared transaction that had read `pg_stat_subscription` quarantined a copy that had never had a subscription. A reader keeps a lock on the catalog's indexes, and the rebuild needs an exclusive one.
The rebuild is now skipped if the catalog has no pages, since no row can then be in doubt. The tests are `a_prepared_read_quarantines_no_copy_without_subscriptions` and
`testing/regressions/prepared_read_quarantines_a_copy.py`.

If the catalog has pages, such a read still causes a needless quarantine, which `a_prepared_read_quarantines_no_copy_that_has_a_subscription` shows. Building a new index would not wait for readers, but
PostgreSQL allows none on a shared catalog.

## What a third test found

If the configuration set `client_encoding`, and a database with a subscription had a name beyond ASCII, no copy started. PostgreSQL had converted the name on its way out.
The single-user runs now set `SQL_ASCII`. The test is `testing/regressions/client_encoding_keeps_a_copy_from_starting.py`.
