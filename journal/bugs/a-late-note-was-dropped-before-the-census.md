# A late note was dropped before the leader had compared it

## How it showed

A restore set the whole bucket back, and the records were lost. The owner's notes had the floor 1-9. Another server attached the old roots as 2-2. The records were lost again, and both servers started together.
Half of the tenants were then served at position 10, where they had been durable to 80, and no alarm ever came. An independent tester who attacked [the fix for late notes](a-late-note-was-void-after-another-attach.md) found it.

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
so the rollback went unnoticed.

A first fix had the server report again every floor that an order or a write *overtook*, that is, replaced without descending from it. It cured that case, but a further tester found that it also reported the floors that the leader
makes up to have a note judged. The attach that found a note void overtook the made-up floor, the server reported that, and the leader made up another. A sound tenant was attached about ten times a second, without end. That fix was undone.

### The fix

A server now keeps the floors of its note and of its own writes apart from those of orders (`Floors::recall`, `Known::earlier`). When it registers, as it does with each new leader, it reports those that have been overtaken.
It also writes them into its note, so they survive if the server and the leader end together, and it keeps them if the tenant leaves. It drops such a floor when one of its writes has a higher sequence number, as an accepted rollback's has,
or when its attach finds that the floor is of another origin or of an earlier incarnation.

This raises no alarm that could not be raised before. A server that is never given the tenant has always repeated its note to each new leader, and the server that is given it now does the same.

### Why it ends

The loop needed an attach to cause a report, and that report to cause an attach. The first link is gone.

1. A kept floor is reported again only when the server registers. An order or an attach causes no registration.
2. Between registrations, a write reports an overtaken floor only if that floor was still unreported. An order makes no floor unreported. Nor does a write do that to a made-up floor: the attach has
   replaced it by then, and a last commit of the attachment before leaves out the floors above its own generation. So what a leader makes up in answer to a report does not come back before the next registration.
3. The leader orders one attach for the floors that it finds out of order, and takes them out of the lineage as it does so.

So each registration causes a bounded number of attaches. A void note does not even cause those twice, since the server's first attach drops it. A note that is not void leaves the tenant `corrupt` until an operator acts.

### The tests

They are in `remote/tests/remote/rollback.rs`. `so_is_a_note_that_a_leader_had_acknowledged…`, `so_is_a_write_of_the_same_run`, `an_overtaken_note_is_handed_on…` and `an_overtaken_note_is_reported_although…` fail without the fix.
`a_floor_that_a_leader_has_made_up…` fails with the first fix. Both testers' cases pass on real processes, and so does the first with the server killed together with the leader.

### What it cost

A server keeps, notes and reports one more floor for each origin of a tenant whose floor has been overtaken. The note's format is the same, and an earlier version reads the further floors as it reads any.

### The attempt to break it

A server that was never given the tenant still erased its note, which the leader had [saved nowhere](an-acknowledged-note-was-saved-nowhere.md). The leader now saves it.
