# An earlier version's leader took stalled deletions for writes

## Who found it

An independent test of the controller's verdicts and moves, by a model.

## How it showed

In a rolling upgrade, the store failed every server's deletions. The old leader failed a sound server
over after 12 s, which dropped its WAL that was not yet durable.

## The cause

[The new trials](../verdicts-end-with-their-evidence.md) reported reads and deletions in the fields that
had held only writes. The old leader ignored their kind, and compared them with other servers' writes.

## The fix

Reads and deletions have fields of their own in a heartbeat, which such a leader skips.

## The test

`a_leader_that_knows_only_writes_is_shown_nothing_else` (types).

## What it cost

Nothing.
