# Markers from a backup made the newest index `corrupt`

## How it showed

A tenant had backups A and B. It was deleted, brought back from A, and written to. Later B was copied over the bucket, and the newest index was put back.
The tenant stayed `corrupt`, said to have gone back from a lower generation. `accept-rollback` ended that, and lost nothing.
An independent tester of the operator's procedures found it.

## The cause

An accepted rollback went above the sequence numbers of the markers in the bucket. The purge had removed B's, so the new index went on from A's numbers, and did not explain B's markers when they returned.

## The fix

An accepted rollback now begins an *era* of sequence numbers ([rule F10](../numbered-indexes.md#the-problem)), which is above B's. That was done for another bug, and cost nothing more here.

## The test

`rollback::purged_markers_from_a_backup_do_not_refuse…` (`remote`).

## A second case

If a rollback had also been accepted between A and B, the tenant that was brought back began B's era again, and B's markers refused it as before.
[The era now follows the generation](two-rollbacks-began-the-same-era.md).
