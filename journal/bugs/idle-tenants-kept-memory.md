# Idle tenants kept up to 9 MB each for ever

## How it showed

64 tenants each wrote 20 MB, flushed and went idle. A server of 500 MB then stayed at 623 MB, with no log and next to no cache.

## The cause

A frozen memtable leaves the lengths of its pages' chains to the next one, for its cuts. Only the next append took that table, and only then was it charged.

## The fix

The table is charged as memory for log, and all such tables together get a sixteenth of that. One that does not fit is not kept, and one that no append
has taken within 5 s is dropped. Only that of a memtable with at most 32 pages stays, which is about a kilobyte.

## The test

`tenants_that_have_gone_idle_keep_nothing_of_their_memtables` (`tenant`).

## What it cost

A tenant that pauses for over 5 s after a flush begins to count its chains anew. They can then grow beyond 112 records until a merge cuts them, which
makes reads of those pages slower.
