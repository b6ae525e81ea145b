# A crash in a checkpoint lost a prepared transaction

An independent test of PostgreSQL, by a model, found this.

## How it showed

On PostgreSQL 17 and 18, the command was killed after a checkpoint had written a prepared transaction's file, and before
it wrote `pg_control`. The transaction was gone, and half of it came back after a later restart.

## The cause

This is PostgreSQL's bug. It means to remove a file that is newer than the checkpoint, but computes the name with a
wrong epoch. It then skips the WAL's record, because the file exists. A tenant widens the window, and keeps every such
state.

PostgreSQL's history showed a second fault in the same place: a file that is only half written stops every start, on all
versions.

## The fix

Before each start of PostgreSQL, and in an export, the command removes the files in `pg_twophase` that are incomplete,
or at or above the checkpoint's next transaction. Only an unfinished checkpoint can have written either kind, so the WAL
has those transactions. The bug has not been reported upstream.

The test is `a_prepared_transaction_outlasts_a_crash_at_any_point_of_a_checkpoint`.

## The cost

A start reads each of those files once more.
