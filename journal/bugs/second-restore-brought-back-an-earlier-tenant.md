# A second restore brought back an earlier tenant

## How it showed

A restore took a name out of the bucket, every floor was lost, and the name was created anew. A second restore brought the first tenant back and deleted the second's keys. The first was then served in the place of the
second, whose durable log was gone. That happened if the second's floor was only in a note. It also happened with the records intact, if the first tenant had got further than the second.

## The cause

The second tenant's generations had begun again at 1, so the numbers of the two say nothing about each other. Their [origins](late-note-refused-a-new-tenant.md) were random, and had no order.
A floor of another origin could therefore be a late note of the first tenant, which must refuse nothing, or the proof of a second restore.

## The fix

An origin now has the time of its creation, and the latest origin of a name is reported, noted, recorded and ordered with its floors ([rule F7](../numbered-indexes.md#the-problem)). If the bucket has only
earlier ones, the floor is that time in milliseconds, taken as a generation. Forced deletions already use such generations. So `accept-rollback` and `--force` go above this floor as above any other, and write nothing new.

The time is the store's, and is used only if the server's clock is within a minute of it. Origins are compared only if they are over two minutes apart. One wrong clock therefore cannot put them in the wrong order.

## The test

`a_second_restore_that_brings_an_earlier_tenant_back…` in `promises/rollback.rs`. In `remote/tests/remote/origins.rs`, `an_earlier_tenant_that_is_brought_back…`, `force_frees_the_name…`, `no_single_wrong_clock…` and
`a_creation_that_knows_of_an_earlier_origin…`.

## What it cost

- Format and protocol: the latest origin travels as a floor of generation 0, which earlier versions ignore. That adds about 40 bytes to each tenant's record and order, and a second entry for each tenant in a report.
- An origin has 16 random bits beside its second. One in 37,000 of the wholly random origins of the earlier version looks dated, and is then compared like one from wrong clocks.
- After such a rollback has been accepted, the tenant's generations have 13 digits.
- The false alarm with two wrong clocks, below, is new.

## The attack on it

An independent tester attacked this fix and [the floor for each origin](late-note-hid-a-second-restore.md) together. They held through 684 steps and 2,683 checked reads in clusters that were mixed with b87f49a.
After a single restore, with all servers started together, 90 of 90 tenants were refused. The tester found that [an origin which came after the attach was not judged](a-late-origin-was-not-judged.md),
and [two faults after an acceptance](a-third-restore-went-unnoticed.md).

## What remains

Each of these needs a restore that has removed a name, and a new tenant of that name. Each has a test in `origins.rs` that is expected to fail.

**Origins that time does not order.** The second creation knows nothing of the first: the bucket has lost it, and a floor that had been heard of would have put the new tenant above it. So exchanging the two
creations changes nothing but their times. Where those are missing, too close or wrong, the bucket and the note after a second restore are exactly those of a late note beside a sound tenant, and no rule can be right for both.
Without usable times the restore goes unnoticed (`a_note_shows_a_second_restore…`). If both clocks were wrong enough to reverse the order, it goes unnoticed too, and a late note raises a false alarm
(`a_late_note_refuses_no_tenant_although…`).

**A note of an attach that never succeeded** has the floor from its order, which has no origin, and so refuses a new tenant (`a_note_of_an_attach_that_never_succeeded…`). Leaving that floor out of the note would lose the
only proof of a rollback once the records and the last owner are gone. Noting it under the bucket's origin, or under the latest known one, would make it void in just the cases in which it is of another. The alarm loses nothing, so it stays.

**A second restore that deletes nothing** is now refused by [another rule](an-earlier-tenant-was-copied-over-a-new-one.md), with the exceptions on that page.
