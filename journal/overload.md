# More reads than a server can answer

## The problem

With nothing else, a reader that is behind stops reading its sockets. Every tenant on it then waits as long, until
answers come after their deadlines. Late reads are also dearer, since the kept page has moved past their position. In
`ceiling.toml`, a server that was 5 to 10% short failed a million reads or more and had a median of 20 to 57 ms.

## What there is

- **A cap on each tenant's rate,** for each thread, once its queue has stood for 250 ms. It falls while no request
  waits under 0.7 ms, and rises otherwise. Only those who ask the most reach it, and they get `overloaded`.
- **Turns at the disk** by tenant.
- **Room to wait for modest tenants.** One tenant's late log once filled the budget for waiting reads, and then everybody's
  reads of the disk were refused.
- A connection gives up its thread after each 128 KB of answers.

Refusing as soon as a queue forms was rejected without a trial. After a stall of 20 ms, a server at 85% clears
its queue in a tenth of a second, while a refusal costs 2 to 4 ms and a second request. Fixed quotas would leave a
server idle that one tenant could use.

A review found that tenants who shared a counter with a noisy one were refused with it. Each now has four.

## Floods on shared connections

The cap cannot reorder a connection, so calm reads that shared one with a flood had a p99 of 147 ms, most likely from before the cap had come down. The client
now sends a tenant's reads on other connections while 64 of its pages are unanswered. That left them about 2 ms.

A calm connection would then hide the flooded one from the cap, which looked for the shortest wait. So it also falls while any connection's queue has stood for
20 ms. The first version of that took the time since a connection was last empty, and a review showed that idle connections would then have set it off.

The price is that the flooding tenant gets about 500,000 reads a second answered by the server where it got 870,000, the rest of the time going to refusals.
[docs/performance.md](../docs/performance.md) has the runs.
