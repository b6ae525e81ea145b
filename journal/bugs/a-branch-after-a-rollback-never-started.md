# A branch after a rollback never started

An independent test of PostgreSQL, by a model, found this.

## How it showed

A transaction filled a new table across a checkpoint, and rolled back. A branch or a restore at one of the next LSNs
panicked at every start: "WAL contains references to invalid pages".

## The cause

PostgreSQL empties such files before it flushes the abort record, and without page images redo misses their pages. A
crash recovery ignores that, but the archive recovery by which a copy got its timeline does not.

## The fix

[Page images](../postgres-page-images.md) are on, and [a copy makes a crash recovery](../postgres-copies.md), so older
WAL is replayed too.

The test is `a_branch_starts_between_a_rollbacks_truncation_and_its_record`.

## The cost

Nothing beyond those two changes.
