# An `accept-rollback` that was refused stayed in force

## How it showed

An index was damaged. The operator tried `accept-rollback`, which was refused as `corrupt`, and later put back a version of the index that was not the newest. That version was served at once, and the durable
position fell with no alarm. An independent tester of the operator's procedures found it.

## The cause

The leader kept an acceptance until an attach had made use of it, which could be for its whole term.

## The fix

An acceptance lasts only while a request waits for it. The request holds a `Consent`, so one that times out, or whose caller hangs up, ends it too. A server remembers which generation may attach whatever it finds,
so a tenant that is not attached by then gets a new generation.

## The test

`an_acceptance_that_was_refused…` in `promises/rollback.rs`, and `an_acceptance_ends_with_the_last_request…` in `placement/tests/floors.rs`.

## What it cost

An `accept-rollback` that times out, as in an outage of the store, no longer takes effect by itself later, and must be run again. Its outcome is still unknown, since its attach may be under way.

An independent tester then found that a server which was paused, or whose leader had died, [still carried it out later](a-failed-acceptance-was-carried-out-later.md).
