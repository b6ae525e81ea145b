# Cold reads of long chains took a server past its memory budget

## How it showed

A tenant had 256 pages with about 100 records of 8 KB each, in the store alone. A few hundred valid reads in flight took a
server with a budget of 500 MB to between 980 and 1,260 MB.

## The cause

A request was charged 10 KB for each page. But a page loads up to 128 blocks at once, which is a megabyte, and nothing
bounded the sum for the server. Four more things were not counted:

- the tables that a read was loading, up to 64 at once;
- the tables that it held while it waited, which could not be evicted;
- the whole extent behind one piece of a range, while the read waited for the other piece;
- the windows of 512 KiB that scans were reading ahead.

## The fix

Each page borrows the bytes of its tables, and then of its blocks, before it loads them (`tenant/shared/load_memory.rs`). It
has one loan at a time, and waits only for storage while it has one, so there is no deadlock. A tenant may borrow while it
has no more than is still free, and those that have least go first. A page that needs under 16 KiB borrows nothing.

There are three pools. Requests have a sixteenth of the memory. Cuts and merges have a quarter as much, so readers cannot starve them.
So do reads, cuts and merges whose bytes are all local, because in an outage the other pools fill with loads that wait for the store.
A page that finds no room for all its tables first borrows for the upper ones that are local, since its base may be among them.

A read now copies its blocks' offsets out of a table and lets the table go (`cache/cache/excerpt.rs`). We rejected charging
each read for its tables: thousands of reads share the same few, and would have had to take turns for no reason.
A piece of a range is copied out of its extent, and no more windows are in flight than can be kept.

With the same reads, the server peaked at 321 to 396 MB.

## The tests

`tenant/tests/tenant/read_memory.rs` holds the store's answers, and counts the bytes that were asked for and the tables that
cannot be evicted. It also demands that a neighbour, a local read and a cut go on meanwhile.
`no_more_windows_are_in_flight_than_can_be_kept` is in `cache/src/fetch/readahead.rs`. `a_read_that_waits_for_one_extent_does_not_keep_another_in_memory`,
in `cache/tests/cache/space.rs`, tests the copy of a piece.

## What it cost

Deep cold reads take turns. At 500 MB one tenant loads about 15 MB at once, so a request for 256 of the longest chains needs
about 14 round trips to the store. The wait counts towards the read's 10 s for storage. A page that needs more than one
block takes a lock that all tenants share, twice. A chain of over 128 blocks looks its table up again for each window.
The effect on the speed of ordinary reads was not measured. No format changes.

## Attempts to break it

An independent review found two gaps while a silent store kept a pool full, and both are closed and tested in `read_memory.rs`. A read whose base was on the disk waited, because tables below
that base were only in the store. A cut whose chain was on the disk waited behind other tenants' cuts. Such a cut now queues with local reads, and only when its own pool has no room.
It found no wrong byte and no leaked loan in chains of several windows, with tables evicted and reads given up at random (`tenant/tests/tenant/read_churn.rs`).
