# A restored cluster deleted a branch by a lifted expiry

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A branch's expiry was lifted after a backup. The cluster that adopted the backup deleted the branch within
seconds.

## The cause

The adoption copied the settings whole, although an undelete and a restore to a vacant name clear the expiry.

## The fix

The adoption of a backup clears every expiry. Clearing only the past ones would still delete by an expiry that
has been lifted. A move keeps them, since its heads are current.

## The test

In the index's `tests/remote/backup/only_copy/relabelling.rs`:
`an_expiry_outlasts_a_move_but_not_the_adoption_of_a_backup`.

## What it cost

Branches of a restored cluster stay until somebody deletes them or sets their expiries again.
