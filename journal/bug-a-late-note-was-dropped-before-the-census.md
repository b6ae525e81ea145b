# A late note was dropped before the leader had compared it

## How it showed

A restore set the whole bucket back, and the records were lost. The owner's notes had the floor 1-9. Another server attached the old roots as 2-2. The records were lost again, and both servers started together.
Half of the tenants were then served at position 10, where they had been durable to 80, and no alarm ever came. An independent tester who attacked [the fix for late notes](bug-a-late-note-was-void-after-another-attach.md) found it.

## The cause

The note was lost in two places. The leader kept only the highest floor of a name that had no record yet, so 2-2 replaced 1-9 before the two were compared. The server repeats such a report, but
its own attach had by then replaced the floor that was still to be reported.

## The fix

The leader adds such early floors to the name's lineage too. A server keeps an unreported floor until the leader has it, if a write of a later generation has no higher sequence number.

## The test

`floors_that_come_before_their_name_has_a_record…` in `placement/tests/floors.rs`, and `a_note_is_still_reported_after_an_attach…` in `remote/tests/remote/rollback.rs`.

## What it cost

The leader keeps a lineage, about 500 bytes, for a reported name that has no record. No format changes.

## A note that a leader had acknowledged

Another independent tester restarted the leader after it had acknowledged such a note, and while the note's server was attaching the tenant. The leader had kept the note only in memory, and the order to attach replaced it on the server,
so the rollback went unnoticed. That is open, and `so_is_a_note_that_a_leader_had_acknowledged…` is expected to fail.

A fix had the server report again every floor that an order or a write replaced without descending from it. It cured that case, but a further tester found that it also reported the floors that the leader makes up to have a note judged.
A note that was rightly void then had a sound tenant attached about ten times a second, without end. That was worse, so the fix was undone. To report again only the floors from notes and from the server's own writes ended that loop and cured the first case in that tester's
trials. It has not been through the tests, and is the next thing to try.
