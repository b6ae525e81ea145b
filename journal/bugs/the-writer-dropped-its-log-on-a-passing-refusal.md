# The library's writer dropped its unsaved log on a refusal that passed

## How it showed

A token was renewed a moment late, or a server answered `corrupt` until an index was repaired. The writer stopped and let go of the log
that was not durable. After a crash of the server, that log was lost although its writer was alive.

## The cause

The writer stopped for every error that is not retryable. Those two are final for a request, but not for a log.

## The fix

On `unauthorized` and `corrupt` the writer keeps its log, and tries again every second, or at once when its user begins to wait. A call
that is waiting when the refusal comes still returns it, so that nobody hangs on a wrong token. The same wait can be repeated later.

## The test

`a_writer_keeps_its_log_through_a_refusal_that_passes` in `client/tests/scripted/writer.rs`.

## What the fix cost

A refused writer holds its memory, and sends a few requests a second until it is dropped. An entry whose wait returned such a
refusal may still be saved, as after a timeout. So a SQLite commit that was reported as in doubt for that reason now takes effect when the token is renewed.

## Attempts to break it

An independent review checked by reading that a writer sends nothing onto an index that has gone back. It found that `tidewell append` did not say that
such a refusal leaves its entries in doubt, and [mended that](append-took-a-rivals-entry-for-its-own.md).
