# A server whose clocks all stopped answers beside its successor

An independent check of recorded runs, by a model, found this. **It is open.**

## How it shows

It shows as [a sleeping server](a-sleeping-server-answered.md) did, but the boot clock and the wall
clock stop too, as in some paused virtual machines. The owner is also cut off from the leader and the
store. It answers for the rest of its lease, and saves nothing.

## Why no lease can fix it

The model `suspension` records every message and every clock reading that an owner can have. It fixes
no rule, so its result holds for all rules. With one running clock, no replaced owner knows the same
as an undisturbed one. With none, an undisturbed owner has a replaced twin that knows exactly the
same, at every step that leaves the model room for a failover. That leaves these choices:

| Choice | What it gives up |
|---|---|
| Never replace an owner that does not answer. | Failover after a crash, a freeze or a cut |
| Ask a controller after each request has arrived. | "Controllers are off the data path" |
| Ask the store after each request has arrived. | Cached reads during an outage of the store |
| Ask both, and take the first answer. | Every read waits for a controller, and for the store while controllers are down. |

The last is safe and stays available, but no read would be served by its server alone. None was
built.

The model leaves out one source of knowledge: a request could carry its client's clock. That would
change the protocol, and would not help a new connection, an HTTP client, or a client that was paused
on the same machine. The library instead
[checks undurable WAL with the controller](the-library-showed-a-replaced-owners-wal.md).

The test `an_owner_whose_clocks_all_stopped_passes_nothing_once_its_successor_has_opened` is expected
to fail.
