# A JSON body of tiny entries took seven times its size

## How it showed

One body of 95 MiB whose entries were all `[9,[]]` took a server with a budget of 500 MB to 681 MB before it was
refused.

## The cause

Serde takes an array for a struct, so 7 bytes became an entry of 32, in a list that doubles as it grows. An entry
without changes was refused only after the whole body had been decoded.

## The fix

An entry and a change must be JSON objects, as the protocol has always shown them. An entry without changes is refused
as soon as it is read.

## The test

`the_largest_body_of_the_smallest_entries_keeps_the_server_within_its_budget`, in `tidewell/tests/access/memory.rs`.

## What it cost

Entries and changes that are written as arrays, which no document allowed, are refused as `invalid`.

## Attempts to break it

An independent review sent the largest body while both ports were full, which
[passed the budget](busy-http-connections-passed-the-budget.md).
