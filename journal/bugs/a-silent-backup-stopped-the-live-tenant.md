# A restore from a backup that did not answer stopped the live tenant

An independent test of the operator's tools, by a model, found this.

## How it showed

The backup's store took requests and never answered. After 10 s the restore stopped the sound tenant, which stayed down for minutes, and the command ignored its timeout.

## The cause

The leader let the check of the source pass if it took over 10 s, since a very large backup takes longer to list. It could not tell that from a backup of which nothing had been read.

## The fix

The server keeps the time. A backup must give its manifest and the tenant's root within 15 s, or the request is `unavailable`. Only the listing of the layers may be cut short.

A backup that falls silent during the copy still keeps the tenant down until the copy's retries are used up.

## The test

`a_restore_from_a_backup_that_does_not_answer_leaves_the_tenant_alone`.

## The cost

A backup whose store needs more than 15 s for those few reads cannot be restored from.
