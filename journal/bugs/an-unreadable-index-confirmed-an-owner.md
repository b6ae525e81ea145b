# An unreadable index confirmed an owner

## How it showed

It was found by reading. With old records and a damaged index, a new leader vouched for an owner that might have been replaced.

## The cause

After it registers, a server reads the index of each of its tenants. It repeated only the checks that failed as retryable, and so took
`corrupt` for a check that had passed.

## The fix

Only a read that finds the attachment's own root counts. An unreadable index ends the attachment, as it does at a commit, and the loss is
reported before the server says that it is sure of the rest.

## The test

`an_unreadable_index_confirms_no_owner_and_gives_no_lease` in `tenant/tests/tenant/leases.rs`.

## What the fix cost

A tenant whose index is damaged answers `corrupt` as soon as its owner has read that index. Before, it served what it had until its next commit.

## Attempts to break it

An independent review froze an owner, let its successor save more log and killed it, put back the records from before the
failover, cut the index short, and thawed the old owner. For 14 s the route was unconfirmed or `corrupt`, and every read was
`corrupt`, also at that server itself. With the index restored, the successor's log was read.
