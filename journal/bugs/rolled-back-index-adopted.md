# An index that had been rolled back was adopted

## How it showed

An earlier version of a tenant's index was put back, as a restore from a backup does. The owner took that for a takeover, and the tenant
was attached again on the old index. Its durable position fell with no error, a position that had been durable read other bytes, and the next
sweep deleted the only copy of the newer log.

## The cause

An attach took whatever index it found. Nothing outside the bucket remembered how far the index had got.

## The fix

The pair (generation, sequence) rises with every write of a name's index, through deletions and creations too. A server keeps that pair for
each write that the store confirms, as the name's *floor* (`remote/src/floors.rs`), and reports it to the controller, which saves it and sends it with
each order to attach (`controller/src/placement/floors.rs`). An attach refuses an index that is below either floor, as `corrupt`.
No attachment exists then, so nothing is swept, and putting the newest version back loses nothing.

A floor is a fact about the past, so late reports and old records are harmless. `tenant accept-rollback` attaches the old index in a generation above
the floor, which makes every earlier floor obsolete wherever it is kept.

A commit cannot wait for its report, because durability goes on while the controllers are down. So those floors can all be lost, and
[floor markers](rollback-unnoticed-without-floors.md) keep the proof in the bucket too.

## The test

`promises/rollback.rs` rolls an index back under its owner, and while every process is down. `remote/tests/remote/rollback.rs` and
`placement/tests/floors.rs` try the two halves. The simulation and the history check end by restarting on old indexes.

## What it cost

- Protocol and records: a new report from servers, a field in the order to attach and in each tenant's record, and the request `accept-rollback`.
- A server that is committing sends up to five reports a second. The leader writes up to 50 more records a second, and its other answers wait for those saves.
- A deliberate restore needs one command for each tenant.

## Attempts to break it

An independent review found that a leader without records dropped the floors that were reported before its census, and could order an attach before the next
report. It now keeps them (`a_floor_that_is_reported_before_its_name_is_found…`). With every floor lost, [the names of the layers](lost-index-denied-its-tenant.md) now show a
rollback past an attachment that wrote any.

## What remains

A restore that puts an old index back *and deletes every newer key* cannot be noticed once the floors outside the bucket are lost. Take two histories.
In the first, a backup is made, the owner commits and reports more log, every process loses its state, and the bucket is made equal to the backup. In the second,
every process loses its state just after the backup, and nobody touches the bucket. The bucket, the disks and the records are then the same in both. The right answer is `corrupt` in
the first, and service with no operator in the second. Records that are intact but never heard of the commits change nothing in that argument, and a commit
may not wait for them. `a_rollback_of_the_whole_bucket…` in `promises/rollback.rs` is expected to fail for ever.

The same goes for a replaced owner that is cut off from the leader. With the bucket as it was before the takeover, that owner sees exactly what it would see if it had
never been replaced and no controller led, in which case it has to serve. `a_whole_bucket_that_is_set_back…` in `tenant/tests/tenant/leases.rs` shows that.
