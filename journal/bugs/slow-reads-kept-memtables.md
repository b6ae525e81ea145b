# One tenant's slow reads kept flushed memtables, and held every other tenant's appends

## How it showed

A writer with one token appended a chain of 400,000 records behind enough short ones to use up the memtable's allowance for cuts. It asked for that page 96 times in one read, flushed, and began again.
Within 10 s a server of 500 MB kept 216 MB of flushed memtables. In the next 40 s it took one append of a calm tenant, and refused 18.

One such read was enough if its memtable had the overdraft. For 40 s, another tenant's appends of 41 MB were all refused.

A slow store does the same with no attacker, to a tenant whose reads allow long waits.

## The cause

A read keeps the view that it began with, and so every memtable in it, also after those have been flushed and retired. Nothing bounded that time. Their memory was counted, so the process
stayed within its budget, but it was counted against everybody: once such memtables overdraw the memory for log, all appends are held. The overdraft's one loan lasts until its memtable is freed.

## The fix

A read that has lasted a second already looks every second whether its attachment has ended. It now also looks whether it keeps a retired memtable that is in the way (`tenant/read/stale_view.rs`). That is one with the loan,
or any one while the log and the flushed memtables are half way from their limit to the hold. The read then begins again with a view that has no cached pages, and of the memtables only those that it needs
and that have not been flushed. So it is not refused for this, and a tenant that keeps writing cannot make it begin again for ever. Its wait for storage is not prolonged.

## The test

`tenant/tests/tenant/slow_reads.rs`. Under the first attack the real server now took all 197 appends of the calm tenant, the slowest in 0.1 s. Under the second it took all 37 large ones.

## What it cost

Such a read loses the work that it has done, though not the fetches that are under way, and its pages are not cached. If its position was not durable when it began and the horizon has passed it since, it is refused as `below_horizon`, as a new read would be.
Appends can still be held for the second that passes before a read looks. No format or frame has changed.

## Attempts to break it

An independent tester ran mixed faults with 18 kills at `--memory-mb 500`. All 4.4 million pages that were read were exact, and the peak was 446 MB.
The tester also found that [a cut which waits for the store](a-waiting-cut-kept-the-overdraft.md) kept memtables in the same way.
