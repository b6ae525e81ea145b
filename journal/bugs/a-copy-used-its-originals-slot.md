# A copy used its original's slot

An independent test of PostgreSQL, by a model, found this. The manual had a warning.

## How it showed

`DROP SUBSCRIPTION` in a branch dropped the original's slot at the publisher. An export that was imported and started
consumed that slot, and the original silently lacked 9 of 20 rows.

## The cause

A branch only kept the workers from starting, and an import was never taken for a copy.

## The fix

A copy's preparation disables all subscriptions, and clears their slots' names. An export names its original in
`tidewell_origin.json`, which an import turns into the label, so it is prepared like any other copy.

An export that is started on an ordinary disk is not prepared, like any copy of a data directory.
[A later fix](a-drop-in-a-copy-took-the-originals-slot.md) covers tables in their first synchronization, and replaces the skipping of locked subscriptions below.

The test is `no_copy_uses_a_publishers_slot_and_no_subscriber_skips_a_restored_publishers_commits`.

A second test by a model found two faults in this fix. An export that was given `recovery.signal` was prepared as a copy, and so
silently skipped its archive. Such a directory is now imported as it is. And the preparation waited for ever for a subscription that
a prepared transaction had locked. It now skips that one, and turns off all workers of subscriptions. A third test found
that a flag beat that stored setting. So a file now marks such a copy, which runs no workers until its user removes that file. For a while each start
tried to detach them again, but that run has no archive and no logical WAL. A fourth test showed that it dropped unarchived segments, and failed on a logical slot. The tests are
`an_export_that_is_told_to_recover_from_an_archive_does_so_after_its_import` and
`a_restore_starts_without_subscribing_while_a_prepared_transaction_has_locked_a_subscription`.

## The cost

To move a database by an export and an import, with its slots and archiving, remove that file.
