# An index that was set back gave a replaced owner a lease

## How it showed

A tenant was taken from an owner that was cut off from the controller, and the index was then put back to a version that named that owner. The owner
renewed its lease from the store, and answered beside its successor. It could also commit, and report that log durable.

## The cause

The root was the only thing in the bucket that told of a successor. In S3 equal bytes have equal ETags, so even the owner's conditional PUT held again.

## The fix

An attach writes a [floor marker](rollback-unnoticed-without-floors.md) before its wait for earlier leases begins. Every check of the index lists the markers
beside its read of the root, and a marker of a higher generation fences the owner. An owner whose lease has run out makes that check before it reports a commit,
or deletes what the commit dropped.

## The test

`an_index_that_is_set_back_gives…` and `a_replaced_owner_reports_no_commit…` in `tenant/tests/tenant/leases.rs`.

## What it cost

A listing beside each read of the index that checks an owner. While a controller leads, that is one for each tenant whenever its server registers. While none leads, it
is one every 1.3 s for each tenant in use, and S3 prices a listing at 12.5 GETs. A commit that nobody is waiting for then takes a check too. A store that refuses listings gives no lease.

[A restore that deletes the successor's markers too](rolled-back-index-adopted.md#what-remains) still gives the lease, and nothing can prevent that.

## Attempts to break it

An independent review found that an owner whose lease still lasted could report a commit on a root that had been put back. [Its successor now seals it](commit-lost-to-a-rollback-during-a-takeover.md).
