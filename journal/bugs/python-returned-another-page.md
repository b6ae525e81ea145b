# The Python example returned another page after Ctrl-C

## How it showed

After a `KeyboardInterrupt` in a read, each later read returned the page of the one before. An append that had raised was sent
with the next call, so a caller who repeated it applied it twice, and one that was refused as `unauthorized` was applied later.

## The cause

Every request had id 1, and the socket was closed for only three kinds of exception, so the late answer passed for the next.
The writer kept the entry of a failed append, and did not remember that the append had failed.

## The fix

Requests have their own ids, which are checked, and any exception in an exchange closes the socket. The writer drops an entry that
was refused and cannot have arrived. It keeps one that may have arrived as `in_doubt`, and takes the next append for a repeat if that has the same changes.

## The test

In `tidewell/tests/python.rs`: `a_read_that_follows_an_interrupted_one…`, `an_append_that_raised…` and `an_append_that_was_refused…`.

## What the fix cost

Nothing.

## Attempts to break it

An independent review found two faults in `in_doubt`. It outlasted a flush, so a new append of equal changes was confirmed and never applied. And an invalid
entry whose refusal was lost stayed at the head of the log, so every later append was refused. The next call now settles the doubt first
(`an_append_that_follows_a_flush…`, `an_invalid_append_whose_refusal…`).

A second review found that if an append's answer was lost, and its repeat was garbled into `invalid`, the writer dropped an entry that the server had taken. It reported
that entry as not applied, and then took it for a second writer's. It now reads the marks first (`an_append_that_arrived_is_not_dropped…`).

A third review found that the marks do not show a first copy that is still on its way, which was then applied after the refusal. The writer now sends the entry once more before it reads them (`an_append_that_is_still_on_its_way…`).

A fourth review garbled that copy too, with the same result. No number of refusals rules out a copy on its way, so such an append now raises and stays in doubt (`…stays_in_doubt_if_every_repeat…`).
It is dropped only if it is refused again once its caller has gone on to another call. So an invalid entry that took several attempts also fails the next call.
