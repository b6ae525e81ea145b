# The backup of a branch overwrote its parent's copy

## How it showed

An independent test of the operator's tools, by a model, found it. A cluster went back to a
snapshot, and a tenant was written again and branched. The next backup refused the tenant and
advised restoring from the earlier copy, whose layer it overwrote in the same run.

## The cause

A bucket that has gone back uses keys again. Only the receipt of a tenant's own entry guarded
against that, and a new branch has no entry.

## The fix

Before a run replaces any object, it checks that no copy in the manifest needs other bytes under
that key. Testing the lender's receipt would not have been enough, since a lender that was purged
before the first run has no entry either.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_branch_of_a_tenant_that_has_gone_back_does_not_replace_that_tenants_copy`.

## What it cost

A run that is about to replace an object reads every index of the backup once, and keeps 16 bytes
for each object. Other runs pay nothing.
