# One tenant's held append got other tenants' appends and watches refused

## How it showed

In an outage of the store, one held append of 63 MiB on a server of 500 MB had all of another tenant's watches, flushes
and larger appends refused. Three did so on a server of any size.

## The cause

An append that had arrived was moved from the budget for arriving frames to the one for log that waits. That one admits
a request of any size to any room, is smaller than one append on a small server, and admits nobody at a quarter over its
limit. A connection was also charged to its first token, so showing a token to read first gave a writer a second share.

## The fix

A large append keeps the lease under which it arrived until it is answered, as one over HTTP always did. That budget
looks at the size of a request before it admits it. A lease is always charged to a token for writing. The reclaimer no
longer counts a lease on top of the resident size once its frame is whole.

## The test

`one_tenants_held_append_gets_no_other_tenants_appends_or_watches_refused` and
`a_writer_gets_no_second_share_by_showing_a_token_to_read_first`, in `tidewell/tests/access/shares.rs`.

## What it cost

Large appends that arrive and those that wait now share one budget, so fewer can be in progress at once: two of 60 MiB,
or about 46 of 4 MiB. Further ones are refused as `overloaded`, which clients retry. `tidewell_arriving_bytes` now
includes the appends that wait.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
