# The check of a SQLite connection's history failed sound statements, and missed one rollback

## How it showed

An independent tester found these by attacking [the fix for a stale schema](sqlite-kept-a-schema-that-was-given-up.md).

- A connection had never heard that its last commit was saved, and a rollback then gave that commit up. Every statement failed until somebody else wrote. If the horizon had passed by then, it used the old schema, and erased another table.
- In an outage of the store, an idle connection failed every statement, although all the pages that it wanted were local.
- A restart of the server during a transaction's first read failed it as expired, although only the connection's previous snapshot had expired.

## The cause

A log that ended in the last digest that the connection had seen was taken to continue its history, even if the witness lay above that. And a snapshot kept its predecessor's witness until its own first read,
and took every failure to read that old position for its own.

## The fix

A witness above the end of the log always means another history. A snapshot gets its own witness as it moves, so the old one is never read again. If either cannot be read in 10 s, the connection
drops its pages and its schema, as after a rollback, and goes on.

## The tests

`a_connection_that_never_heard_of_the_saving…`, `an_idle_connection_reads_in_an_outage…` and `a_restart_amid_a_first_read…`, in `tidewell/tests/sqlite/expiry.rs`.

## What it cost

In an outage, an idle connection's first statement can wait 10 s, and its `PRAGMA schema_version` then differs from that of others.

## Attempts to break it

Another independent tester found that a connection kept its schema if it was paused just after it had read the marks, across a rollback and a rise of the horizon. Its expired witness was judged by the generation in those marks.
It is now judged by the newest generation that the client knows after the refusal (`a_connection_that_is_paused_across_a_rollback…`). Otherwise 148 rollbacks, 216 tenants of rebuilt clusters and 1,303 random transactions gave no wrong answer.
