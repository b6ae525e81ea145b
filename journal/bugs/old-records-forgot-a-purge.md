# Old records left a deleted tenant's layers in the bucket

## How it showed

An independent tester of the operator's tools found it. A name had been deleted once, and the controller's records were backed up. The name was created again, written and deleted.
The controller was lost during the purge, and was started from the backup. The layers then stayed for ever. No data was lost, and no answer was wrong.

## The cause

A new leader looked a tombstone up only if the name had no record. The old record said that the name was deleted and that both of its purges were done, which was true of the earlier deletion.

## The fix

The census already reads each tombstone that has objects. It now also reports that tombstone's generation. If the record says "deleted" and has not seen that generation, the leader has the name
looked up and purged, just as it does when the record is lost. The lookup and the purge judge the index by [rule F9](../numbered-indexes.md#the-problem) as before.

Looking up every tombstone that has objects would have been simpler. But a restore that copies keys in any order can put a deleted tenant's layers back before its index, and a leader that started in between would have purged them although its records were good.

## The tests

`a_deletion_is_purged_although_the_records_go_back…` and `a_new_leader_spares_layers_that_are_being_restored…` in `controller/src/placement/tests/deletion.rs`.

## What it cost

The answer to a census has a new optional field, which an earlier controller ignores and an earlier server leaves out. A leader that finds such a name gives the servers their usual time to claim
their tenants before it creates or denies any name. With good records nothing changes.

## The attack on the fix

An independent tester tried 11 variants, also with earlier versions, and found no new bug. One case that is [given up](rolled-back-index-adopted.md#what-remains) now costs more: if the tombstone of a tenant that had been brought back is restored,
old records return, and no floor survives anywhere, then its layers are purged, where they used to stay unused.
