# `syncfs` on PostgreSQL's mount did not wait for the bucket

## How it showed

An independent test of PostgreSQL, by a model, added a rule to `pg_hba.conf` during an outage. `sync -f`
succeeded, and a crash lost the rule.

## The cause

The kernel answers `sync` and `syncfs` for a FUSE mount by itself. Only from version 7.47 of the protocol can a
mount ask for them, and only as root. Linux 6.18 does not offer that.

## The fix

A change that another program makes is durable before it returns, so a later `syncfs` has nothing to wait for.
That holds for the files whose `fsync` waits for everything: the configuration, and whatever PostgreSQL does not
know. PostgreSQL's own changes, such as to its log files, do not wait. It syncs what it needs with `fsync`.

Waiting at `close` would have missed files that stay open, and cost PostgreSQL a round trip for each of its own.

## The test

`what_syncfs_covers_of_another_programs_changes_is_durable` (`tidewell`, `postgres`).

## What it cost

On a store of 20 ms, an edit takes 30 ms. Copying 10 MB into the data directory took 1.6 s in place of 0.23 s, in
debug builds on a very busy machine. An editor that truncates a file in place leaves it empty for one PUT longer.
`syncfs` still does not wait for PostgreSQL's own writes, such as asynchronous commits, or for another program's
among the relations, the WAL and the status of transactions.
