# A purge on a slow store deleted nothing

## How it showed

An independent tester found it by attacking [the fix for old tombstones](old-tombstone-purged-a-living-tenant.md), which had caused it. A deleted tenant had objects of about 50 generations, and each request to the store took 1.5 s.
None of them was deleted in 660 s.

## The cause

Before each deletion the purge walked through the tenant's objects, with a request for each generation. A verdict counts from the start of that look and lasts at most 64 s, so it had always run out.

## The fix

A purge walks through the objects once, as it begins. Its later looks judge the index by the floors and the markers.

## The test

`a_purge_ends_although_a_walk…`, in `remote/tests/remote/tombstones.rs`.

## What it cost

If a tenant is brought back and its tombstone is then put back, both while one purge waits, it takes a floor or a marker to show that. A newer object alone no longer does.
The same holds for a tombstone that an owner finds in place of the root that it is to delete.

## The first case again

Another independent tester found the first case faulty. Its store cut every page of a listing short, so no listing could end, and it still deletes nothing. The test above shows the bug without that flaw.
With 30% or 60% of the pages cut short, the fixed server purged everything in 32 and 54 s. With 90% it began after 124 s, and the earlier build had not begun after 135 s. Those are single runs.

## What else the tester tried

1,407 creations and 1,371 deletions under ordinary faults brought no tenant back and made none `corrupt`. All 40 variants of a deletion under an old tombstone held.
