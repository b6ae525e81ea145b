# Commits of no change race on a full tenant

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

With three threads, 128 to 192 of 200 transactions that began exclusive and only read failed with an
I/O error. This began with `08fdd5a5`.

## The cause

The refused append releases the write lock, and `fence_full_tenant` asks for it again without
waiting. This comes from reading.

## The fix

[Every commit is now durable before it is confirmed](../sqlite-confirms-only-durable-commits.md). A transaction
that changes nothing therefore has no lost commit to displace, and appends nothing.

## The test

`a_full_tenant_with_a_new_owner_confirms_transactions_that_change_nothing`, in
`crates/tidewell/tests/sqlite/full.rs`.

## What it cost

Nothing beyond that decision.
