# An upload that the store cut off got a sound server failed over

## Who found it

An independent test of what the code assumes of object stores, by a model.

## How it showed

The store refused one tenant's layers with `SlowDown`, and closed the connection before it had read
them. The tenant's server became `storeless`, and lost its other tenants too.

## The cause

The reply was lost with the connection, so the failure counted against the server's path. Another
tenant's writes on another server were taken for proof that the store was sound.

## The fix

A server reports a stall only if [a trial](../verdicts-end-with-their-evidence.md) of the same size fails
too. That does not depend on how the store refuses the tenant.

## The test

`a_store_that_fails_one_tenants_requests_stalls_no_server`, in the server's `health_report.rs`. It
replaces `a_write_that_stalls_on_every_owner_of_its_tenant_takes_only_one_server_out`, which allowed
one needless failover.

## What it cost

While the refusals last, the server uploads about one more layer's worth for each of them.
