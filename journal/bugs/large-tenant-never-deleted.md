# A large tenant with a damaged index could never be deleted

## How it showed

With 163,840 layers and 200 ms for each page of a listing, a forced deletion was cut off after 30 s and began again, for ever.
A purge of millions of objects would have done the same after 600 s.

## The cause

The forced deletion listed every object to find the highest generation, within the limit of an ordinary call. The purge
deleted nothing until it had listed everything.

## The fix

The forced deletion jumps from one generation to the next, so it needs at most about a page for each. It also has the 600 s of
other calls that list. The purge deletes each page as it gets it.

## The test

`a_forced_deletion_finds_the_last_generation_without_listing_every_layer` and
`a_purge_that_is_always_cut_short_still_removes_everything` (`remote`).

## What it cost

The controller may wait for up to 600 s for a server that hangs in a forced deletion and still seems well.

## Attempts to break it

An independent review read the fix and repeated the original cases, which held.
