# A planned move is one commit

## The problem

In [the earlier design](planned-changes.md) the old owner flushed, and the target then attached at a time that
the owner could not know. Everything else followed from that: a pause of 2 s, appends that were written through
after it, a call-off in the heartbeats, a notice in the bucket, and stamps that bounded a route's age. Appends
waited for ten round trips to the store, six of them for a second warming. The notice caused
[a loss](bugs/an-unforced-move-dropped-early-wal.md) and [an untrue route](bugs/a-confirmed-route-names-a-former-owner.md).
That design is at `7df73c89`.

## The decision

The commit that saves the last append also names the successor (rule 20). The owner always learns the outcome
of its own PUT, so it either has handed over or can take appends again. Only the last option was built. The
round trips are counted from the code, for a tenant whose last WAL fits an inline layer.

| Option | Appends wait for | Verdict |
|---|--:|---|
| Move the second warming out of the pause, and keep the rest. | 4 | It keeps the notice and the call-off. |
| The old owner writes the target's attach index, with the WAL inline. | 2 | An attach index is never deleted, so a purge would leave those pages for ever. |
| The same, after an ordinary flush. | 3 | Two servers would share a nonce, and the target would need another way to begin an attachment. |
| The last commit is *released*, as a tombstone is. | 4 | It needs no new field, but reads must stop before it is sent. |
| The last commit names the successor, which attaches as usual. | 4 | Reads go on, for one last lease. |
| The same without the second listing, since only an attach index can follow. | 3 | |
| The same, and the leader passes the root on. | 2 | Chosen. An index with chunks takes one more. |

Three things keep the move from needing its leader:

- The target is told to expect the tenant *before* the owner is asked. The model finds a tenant that nobody
  serves if the order is the other way round (`TargetIsToldLater`).
- The owner's last lease runs from the sending of its index, and the target waits that long after its attach.
  This replaces the notice. It also lets the leader bound its route by the time of its own order, which
  replaces the stamps.
- The old owner answers `GET /route` with its successor, which the library asks for if no controller answers.

A target may thus be open without the leader knowing. So an unforced move waits until the leader has opened it,
and then asks it to hand over like any owner.

## Two wrong guesses

The first version ended the old owner when its last lease was over, and took the stop of reads in an outage for
a price that had to be paid. `a_tenant_whose_move_meets_an_outage_of_the_store_is_read_all_through_it` failed.
A target that is cut off cannot tell whether the owner is still being renewed, but the leader can turn that
round: it prolongs the last lease only on the target's word that it has not attached. That takes three calls
every 0.2 s, and none in a move that is over by then.

The first version also let a target that had opened by itself take WAL as usual. A test cut both servers off
from a living leader, and the target's append was lost in the failover that followed. A failover may lose
undurable WAL, but this one is certain to come. So such a target writes appends through until a leader lists it.
At first it did so only until it heard any leader, and so acknowledged WAL for a leader that had already failed it over. An
independent check saw that in 21 tries of 21. It broke no promise, since the WAL was not durable, but the better condition is as short.

## The figures

Twenty tenants of 2,048 pages moved together between two servers of two cores, under 5,000 reads and 5 MB of WAL
a second. Reads asked for the LSN that was the newest 100 ms earlier. The versions ran alternately on a busy
machine, whose host withheld 0.04 to 0.4 cores. The earlier one was a release build, and the new one a test build.

| Three runs each | Before | After |
|---|--:|--:|
| Longest wait for an acknowledgement, ms | 440, 414, 533 | 137, 148, 124 |
| p99 of reads, ms | 155, 170, 158 | 9.6, 1.3, 1.9 |
| Slowest read, ms | 337, 315, 420 | 75, 67, 66 |

No read failed. The longest wait is that of the slowest of twenty moves, and includes up to 10 ms of the writer's
batching. Its parts were not timed. `a_move_takes_one_put_from_each_server_and_no_read` counts the requests.
`failover.toml` and `rolling-restart.toml` have not been run with this design.

The code did not shrink: without tests it gained 1,071 lines and lost 543. The new state of the leader, the
prolonging, the passing of the root and the route from the old owner outweigh what went.

## What it cost

- An outage of the store that begins within the two PUTs holds the tenant's appends until it ends, as it did
  before. Its reads go on only while the leader reaches both servers.
- An unforced move can no longer leave a successor that is stuck in its attach. That takes a failover or force.
- The target lacks the last two small layers, which it fetches while it opens.
- Programs of earlier builds take an index that names a successor for a later format.

## What remains

Appends are also still written through while a backlog is cleared, after a flush was too slow for a move or a
deletion. That is [a brake on the writer](bugs/a-busy-writer-could-never-be-moved.md), and no safety rests on it.
