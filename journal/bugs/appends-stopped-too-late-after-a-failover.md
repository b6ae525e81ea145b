# After a failover had been undone, a nearly full server outgrew a server as large

## How it showed

An independent tester of [an earlier fix](a-failover-held-every-append.md#attempts-to-break-it) found it, on two servers of 500 MB. One server's own tenants took 58/64 of its memory for indexes.
A failover brought that to 62/64, and the newcomers were moved back. Its own tenants then grew to 63/64 instead of 60/64. When it failed in its turn, 45 of its 13,840 tenants did not fit on the other, empty server.

## The cause

An attach raises the point at which appends stop. That point fell back only once the indexes were under seven eighths, which is 56/64.

## The fix

The point now follows the indexes down. It is a sixty-fourth above the least that they have taken since the last attach, and as before between 60/64 and 63/64 (`tenant/shared/index_memory.rs`).

## The test

`what_grows_after_a_failover_fits_elsewhere_although…` (`tenant/tests/tenant/index_memory.rs`). On the real servers, appends now stopped at 60/64, and the other server took all 13,840 tenants.

## What it cost

Availability: on a server that an attach has left above 59/64, room that expiry or compaction frees above that mark is no longer given back to writers. They keep their sixty-fourth above the lowest point.
No format or frame has changed.

## The second fix

An independent tester of this fix found that it is incomplete, on two servers of 500 MB. One server's own tenants took 59/64, and a failover brought that to 62/64. The 760 newcomers were moved back 190 at a time,
and the server's own tenants wrote in between. They ended at 63/64 in both of two runs. When that server failed, 241 of its 14,080 tenants were served nowhere, although the other server had been empty. No data was lost, and the peak was 347 MB.
With the same moves and writes only afterwards, appends stopped at 60/64 and all tenants fitted.

The point fell only when all indexes together took less than they had since the last attach. Writers that are held a sixty-fourth above that take at once what a leaving tenant frees.
So it fell only if more than a sixty-fourth left between their writes.

A detach now lowers the point by what its tenant took. The test is `what_grows_while_a_failover_is_being_undone…`. The cost is that tenants which leave a server whose
appends are held give its writers no room until the indexes are under 60/64. [Rebalancing](full-indexes-moved-no-tenant.md) goes on until then.
