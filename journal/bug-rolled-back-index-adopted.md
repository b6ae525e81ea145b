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

The bucket alone cannot show a rollback: an old index beside newer layers is also what a crash before a commit leaves. So the proof must be elsewhere, and a
commit cannot wait until it is there, because durability goes on while the controllers are down. A rollback therefore still goes unnoticed if the owner is killed
before it has reported any of the undone commits, which takes about 0.2 s while a controller leads, or if the owner and the records are both lost.

## The test

`promises/rollback.rs` rolls an index back under its owner, and while every process is down. `remote/tests/remote/rollback.rs` and
`placement/tests/floors.rs` try the two halves. The simulation and the history check end by restarting on old indexes.

## What it cost

- Protocol and records: a new report from servers, a field in the order to attach and in each tenant's record, and the request `accept-rollback`.
- A server that is committing sends up to five reports a second. The leader writes up to 50 more records a second, and its other answers wait for those saves.
- A deliberate restore needs one command for each tenant.

## Attempts to break it

An independent review found that a leader without records dropped the floors that were reported before its census, and could order an attach before the next
report. It now keeps them (`a_floor_that_is_reported_before_its_name_is_found…`). With every floor lost, [the names of the layers](bug-lost-index-denied-its-tenant.md) now show a
rollback past an attachment that wrote any.

Two cases are still open, and are expected to fail in `promises/rollback.rs`: `a_rollback_within_one_generation…` and `a_rollback_of_commits_that_were_never_reported…`.
In both, the bucket and every surviving process are exactly as they would be after a crash between an upload and its commit, where the attach must succeed.
A second copy of the floor in the bucket would be restored along with the index, and one on the server's disk may be wiped.
