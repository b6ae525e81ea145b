# Creations that raced left a note without an origin

## How it showed

Two first creations of a name raced, a restore later removed the name, and it was created anew. When the former owner came back with its note, the new tenant was `corrupt`, although it was sound. It was recorded as a cost of [the fix that added origins](late-note-refused-a-new-tenant.md), by that fix's author.

## The cause

Each creation had written an [origin](late-note-refused-a-new-tenant.md). The loser's may have landed after the root, so that a backup can have the root without it, and an attach cannot tell which
is which. It therefore noted its floor with no origin, and such a floor holds for any tenant of the name.

## The fix

A server can now keep [a floor for each origin](late-note-hid-a-second-restore.md), and notes its floor under each that it has listed. Every backup that has the root has one of them, and a name that is created anew has none.

## The test

`a_note_of_a_name_whose_first_creations_raced…` in `remote/tests/remote/origins.rs`. Beside it, `an_origin_that_a_beaten_creation_writes_late…` shows that such a note still refuses a rollback.

## What it cost

Two more lines in the note of such a name. A version that keeps one floor takes only the one with the higher origin from such a note or its report. If that is the loser's, it misses a restore to
a backup from before that origin landed.
