# A tenant on a server that old records called removed was never failed over

## How it showed

After the records were lost and an older backup was restored, a server that the backup called removed claimed a tenant.
When that server died, the tenant stayed unserved, and `node drain` and `node remove` were refused.

## The cause

The claim was believed, but a removed server is neither probed, failed over nor drained.

## The fix

A removed server that proves to have a tenant is a draining one again, and is removed once it is empty. That also mends
records that are in this state already.

## The test

`a_tenant_on_a_server_that_old_records_call_removed_is_failed_over`, in `placement::tests::rebuild`.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
