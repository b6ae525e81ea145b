# An adoption purged the layers of a branch whose index was damaged

## How it showed

An independent test of the operator's tools, by a model, found it. A backup had a branch of a purged
parent, with one bit flipped in its index. The new cluster deleted the shared layer within seconds,
so putting the index back repaired nothing.

## The cause

The adoption rebuilds each parent's list of borrowers from the branches' indexes, and took an
unreadable index for one that borrows nothing.

## The fix

The adoption refuses such a backup before it changes anything, and names the object. `--give-up
TENANT` adopts the others. This also keeps garbled replies from marking a sound tenant as damaged.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`an_adoption_changes_nothing_while_the_index_of_a_branch_is_damaged`.

## What it cost

One damaged index now holds up the restore of a whole cluster until the operator decides.
