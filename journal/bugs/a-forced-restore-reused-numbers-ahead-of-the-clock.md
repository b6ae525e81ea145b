# A forced restore reused the lost history's numbers after two adoptions

## How it showed

An independent test of backups, by a model, found it. A backup of a restored cluster was adopted. A
tenant made 5,000 commits, lost its newest indexes, and was restored by force. An earlier backup that
was copied over the bucket then replaced a new commit's index.

## The cause

A forced attach relied on the time being far above the name's generation. The room that an adoption
leaves can put a name 17 minutes ahead of the clock. The generation then rose by one, which skips only
1,000 numbers.

## The fix

A forced attach takes a generation whose numbers exceed the head's and those of all receipts. If the
name is ahead of the clock, it adds room for ten million more. Skipping numbers in `Header::next`
instead would have let two versions choose different keys for one index, which ends fencing.

## The test

In the index's `tests/remote/backup/only_copy/generations.rs`:
`a_forced_change_skips_the_lost_numbers_although_the_generation_is_ahead_of_the_clock`.

## What it cost

Such a forced change is refused once as superseded, and the controller repeats it.
