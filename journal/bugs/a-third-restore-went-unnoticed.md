# A third restore went unnoticed, and an acceptance had to be repeated

## How it showed

Both came after a second restore had [brought an earlier tenant back](second-restore-brought-back-an-earlier-tenant.md). An independent tester of the floors found them.

- The earlier tenant was accepted and saved more log. A third restore brought the later tenant back, and the records were lost. That tenant was served with no alarm, although the owner's note had survived.
- If the earlier tenant had another incarnation and had got further, `accept-rollback` answered `corrupt` the first time.

## The cause

The note's floor was of the earlier origin, and so void. In the second case the leader had to look the name up, raised the floor to the generation that it found, and took that for a sign that the acceptance had been used.

## The fix

The acceptance takes the earlier tenant's generation above the time of the later origin, in milliseconds. A floor with such a generation was written after that origin had been made, so it now holds whatever its own origin
([rule F7](../numbered-indexes.md#the-problem)). An acceptance whose request still waits is carried over a lookup.

## The test

`the_note_of_an_earlier_tenant_that_was_accepted…` in `remote/tests/remote/origins.rs`, and `an_acceptance_outlasts_the_lookup…` in `placement/tests/floors.rs`.

## What it cost

A forced deletion also takes its generation from the time. Suppose that a clock was ahead then, the name is created again, a restore removes it, and it is created anew before that time has come. A late note then
refuses the new tenant (`a_late_note_refuses_no_tenant_although_a_clock_was_ahead…`, which is expected to fail). `accept-rollback` ends that, and loses nothing. To heed only the generations just above the origin's time would
avoid this alarm, but would miss the restore once the accepted tenant had been deleted by force and created again.
