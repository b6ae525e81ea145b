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

None has been tried yet. The lock should be kept.

## The test

`full_tenant_fails_concurrent_reading_transactions.py`, expected to fail.

## What it cost

Nothing yet.
