# After an adoption, a lost tenant's token reached the next tenant

## Who found it

An independent test of the fixes to backups and restores, by a model.

## How it showed

A name was first used after the last backup. In the restored cluster, that tenant's token read a new
tenant of the name.

## The cause

The adoption wrote no tombstone for a name that the backup lacked, and a name's first tenant takes
any token.

## The fix

In a restored cluster, an unused name counts as vacated at the label's `first`, which is the time of
the adoption.

## The test

`a_name_that_the_adopted_backup_lacks_takes_no_token_of_the_former_cluster`.

## What it cost

If two adoptions followed each other within 17 minutes, `first` was ahead of the clock. Until the clock
reached it, a new tenant took only tokens from after its creation. A tenant that was restored into such
a name from a later backup needed new tokens too.

An independent test, by a model, showed both. The label now has the time of the adoption, and a token
[names its tenant's id](../tenant-ids.md).
