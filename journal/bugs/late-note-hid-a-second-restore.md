# A late note hid a second restore

## How it showed

A restore took a name out of the bucket, and the name was created anew. A second restore set the new tenant back and deleted its later keys. The first tenant's owner then came back, with a
higher floor in its note, just before the next attach. That attach adopted the old index, and durable log was lost although the records had had the new tenant's floor.

## The cause

Records, orders and servers each kept one floor for a name, the highest. The noted floor replaced the tenant's own, and then proved void, since it was of
[another origin](late-note-refused-a-new-tenant.md).

## The fix

All three keep a `FloorSet` (`types/src/floor.rs`): the highest floor of each origin, and the highest that has none. An attach or a forced deletion demands the highest of those that count
for the origins in the bucket. A floor without an origin always counts, so it replaces every floor that it has reached. An attach goes above them all, and its report therefore empties the set of the others.

| Also considered | Why not |
|---|---|
| Two floors, one that was witnessed and one from a note | If the records are lost, the new tenant's floor comes from a note too, and the void one would still hide it. |
| Orders and records have the witnessed floor in the old field, and the noted ones in a new one. | An earlier server would then ignore true notes, which it heeds now. |

## The test

`a_late_note_does_not_hide_a_rollback_that_came_before_it` in `promises/rollback.rs` goes on through a restart of the controller and `accept-rollback`, and `a_late_note_does_not_keep_force…` through a forced deletion.
`a_floor_of_another_origin_hides_no_rollback…` in `remote/tests/remote/origins.rs` covers a server's own floors. `no_noted_floor_hides_another…` in `placement/tests/floors.rs` and the test in `floor.rs`
try every order of the reports. The simulation has no restore that removes a name.

## What it cost

Format and protocol: a tenant's record and the orders to attach and to delete by force have an optional list, `other_floors`, and a report may name a tenant several times.
`floor` is still the highest. So earlier versions read all of these, behave as they did, and keep the bug until both the leader and the servers are upgraded.

## The attack on it

An independent tester attacked this fix and [the dated origins](second-restore-brought-back-an-earlier-tenant.md) together. They held through 684 steps and 2,683 checked reads in clusters that were mixed with b87f49a.
After a single restore, with all servers started together, 90 of 90 tenants were refused. The tester also found an older bug in the same code: [a note was void](a-late-note-was-void-after-another-attach.md) if another server had attached first.
