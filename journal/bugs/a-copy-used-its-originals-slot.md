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

Two ways remain, as with any copy of a data directory. An export that is started on an ordinary disk is not prepared.
And if a table was in its first synchronization, `DROP SUBSCRIPTION` still drops that table's own slot.

The test is `no_copy_uses_a_publishers_slot_and_no_subscriber_skips_a_restored_publishers_commits`.

## The cost

To move a database by an export and an import, with its slots and archiving, remove that file.
