# A commit in doubt landed after the program had looked for it

## How it showed

An independent test of earlier leads, by a model, found it. The network delayed a commit's append, and a full tenant refused the copy that was
sent again. The program looked, as the manual says, and found no row. The limit was lifted, the delayed bytes arrived, and the
program's repeat paid twice.

## The cause

The connection fenced a commit in doubt only after a conflict. After any other final refusal, such as `full` or `unauthorized`, it saw
that the log ended below the commit, and gave the commit up. But the refusal of one copy says nothing of another.

## The fix

A commit in doubt is given up only once it is saved or can never be. Otherwise the connection appends a fence at its position. If that
fails too, so does the transaction, and the next one tries again.

## The test

`a_look_does_not_miss_a_commit_that_can_still_arrive_at_a_tenant_that_was_full`, in `crates/tidewell/tests/sqlite/delayed.rs`, and
`a_token_that_can_only_read_does_not_look_past_a_commit_in_doubt`, in `tokens.rs`.

## What it cost

Such a connection cannot read until its token may write, or another connection has committed. At first that was so
[in a full tenant too](sqlite-doubt-made-a-full-tenant-unreadable.md). After a large commit in doubt, the next transaction may wait for one more PUT.
