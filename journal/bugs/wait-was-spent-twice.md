# A request spent its `wait_ms` twice

## How it showed

A watch with a wait of 8 s, which arrived while its tenant was being attached, was answered after 15 s.

## The cause

Appends, flushes and watches waited for the attach for up to `wait_ms`, and then had the whole of it again. So did every
request over HTTP.

## The fix

The time that it took to find the tenant is taken out of the wait.

## The test

`a_wait_for_the_attach_is_taken_out_of_a_requests_wait`, in `tidewell/tests/scale/trouble.rs`.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
