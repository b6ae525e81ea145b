# One way to end an attachment as planned

Moves have since been [redesigned](one-commit-moves.md). Deletions, restores and stops are as described here.

## The problem

Independent tests, by models, lost acknowledged WAL in migrations, drains, deletions, restores and
orderly stops, mostly with no fault. Each route had its own flush, and relied on the writer to resend
the rest. That fails if another writer commits first, or if the writer's incarnation has ended.

The simulation had counted "an attach left acknowledged log behind" as a branch worth reaching. It
could not call that a failure, since every seed also had crashes.

## The decision

Every route calls `Tenant::last_flush`, which takes the lock on appends, saves the WAL,
and returns the lock as a proof. A stop keeps the proof until the attachment has ended.

A move is harder, because the old owner serves until the target has attached, and cannot know when
that will be. These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Hold appends for a fixed time. | A slow attach outlasts any time, and the loss is back. |
| Hold appends until the leader says. | Writers stop for as long as the controllers are down, which breaks a promise. |
| End the attachment at the flush. | Reads stop too, and for long if the store or the controller then fails. |
| Ingest each append, and delay its answer until it is durable. | A watch or a conflict shows the ingested mark, which a writer takes for an acknowledgement. |
| Make the attach conditional on the flushed index, and let the owner resume by committing. | It needs no controller. But the leader would have to take a generation back, and an attach that is always slow would never succeed. |
| Hold appends for 2 s, then write them through until the leader calls the move off. | Chosen. The timer affects only speed, and the path exists for drops and very large appends. |

The call-off is an answer to a heartbeat, and not a call. A call could be lost, be overtaken by a late
hand-over, or die with its leader. The owner applies an answer only to a hand-over that is older than
the heartbeat. The leader holds a `Preparation` from before it asks for the flush until it has ordered
the attach. So no hand-over is called off on which a move can still rest.

That left the bucket's protocol as it was. A later fix lets the two servers
[finish a move without a leader](bugs/a-move-without-its-leader-stopped-the-tenant.md).

## The check

The simulation's `--orderly` seeds force nothing and crash no server, and demand that every owner
inherits all that its predecessor acknowledged. All of 20 failed on `152a20a0`, and all of 168 pass.

## A wrong guess

After records were restored, unknown names at first waited for an absent server as long as a failover
would. With a long `--failover-ms` and a dead server, they were then not served at all, which a test
showed. They wait for `--silence-ms`, as before.

## What it cost

- Writers pause during a move. A first flush with appends still open keeps that short, and keeps an
  outage of the store from holding them up.
- An append that is written through takes two PUTs, and empties the tenant's page cache. That lasts
  for as long as the controllers are down, for the tenants that were in the middle of a move.
- The ordinary append tests one pointer under a lock that it already held.
- Heartbeats and their answers have three more fields, all optional. No stored format has changed.

## What remains

The old owner serves reads after its last flush, and their count is not saved.

An owner that its clients cannot reach is still failed over with no flush, although it could make one.
Planned moves would keep those clients waiting for the warming, 64 tenants at a time. A bounded flush
within the failover has not been tried.
