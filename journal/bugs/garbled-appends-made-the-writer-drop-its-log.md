# An append that was garbled twice made the writer drop its log

## How it showed

Two appends in a row were garbled in transit until they were malformed. The library's writer stopped, and let go of all its unsaved log, although a server had
acknowledged some of that and then lost it. SQLite lost a commit that it had confirmed under `synchronous=NORMAL`, and said so. `tidewell append` said "nothing was changed" of an
entry that the server had taken, when its flush was garbled twice.

## The cause

The writer [believed `invalid` the second time](a-garbled-append-was-saved.md). But a link that garbles one request may garble any number, and the refusal says nothing of the log before that request.

## The fix

`invalid` from a server is now [a refusal that may pass](the-writer-dropped-its-log-on-a-passing-refusal.md). From the second one on, a call that is waiting returns it, and the writer keeps its log and
tries again. SQLite keeps such a writer while it holds a confirmed commit. `tidewell append` says that the entries may or may not be saved. An entry that is malformed to begin with is still refused before it is taken.

The Python example drops only its last entry. It was thought to need no change, but [could drop one that had arrived](python-dropped-an-entry-that-had-arrived.md).

## The tests

`a_writer_keeps_its_log_however_often…` in `client/tests/scripted/writer.rs`. In `tidewell/tests`, through relays that garble: `sqlite/garbled.rs`, and `an_append_whose_later_requests_are_garbled…`
in `cli/append.rs`. `acknowledged_log_is_kept…` in `python.rs` passed before.

## Attempts to break it

An independent tester attacked the fix with real processes. 5,700 confirmed SQLite commits survived 6,004 garbled requests and 14 kills. 173 flips of single bits in the requests of `tidewell append` gave
no double entry, and none that was falsely confirmed. The tester also found three gaps, which are fixed: [a refusal during a close](sqlite-close-gave-up-at-a-refusal.md),
[a garbled incarnation or name](a-garbled-request-passed-for-a-deletion.md), and [the Python example](python-dropped-an-entry-that-had-arrived.md).

## What the fix cost

A writer whose append can never be taken, as when it advances further than its token allows, holds its memory and sends that append every second until it is dropped.
`tidewell append` then says that the entries may or may not be saved, although they were not.

## What remains

Garbled marks also made a writer drop its log, since they looked like a second writer's. Answers [now have checksums](a-garbled-answer-was-believed.md).
