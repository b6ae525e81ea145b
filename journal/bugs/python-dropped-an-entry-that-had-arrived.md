# The Python example dropped an entry that the server had

## How it showed

An append arrived, but its answer was lost, and for a while all requests were then malformed. `flush` raised `invalid` and dropped the entry. Once the link was sound, every call
said that the tenant had a second writer. Nothing that had been confirmed was lost.

An independent tester found it while attacking [an earlier fix](garbled-appends-made-the-writer-drop-its-log.md).

## The cause

An entry that can never be taken must not block the log, so the example dropped an entry in doubt at the next `invalid`. But that refusal does not tell a malformed entry from a garbled request.

## The fix

The example drops an entry in doubt only if its own check finds it malformed, so that no copy of it can have been taken. To read the marks first would not do, since a copy may still be on its way.

## The tests

`a_sound_entry_in_doubt_is_kept…` in `tidewell/tests/python.rs`, for a copy that has arrived and for one that comes late. `no_kind_of_malformed_entry…` checks the other side.

## What the fix cost

The example repeats the server's rules for the size of a change and of an entry, in eight lines.
