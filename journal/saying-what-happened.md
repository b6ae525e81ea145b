# Slow reads and moves leave a record

In a trial by a model, a query took 372 ms and nothing could say why, and rebalancing made 167 moves without a line in the log.
Only the chosen options were built.

## Slow reads

| Option | Verdict |
|---|---|
| Trace every read, and keep the slow ones | A trace looks up where each layer is, and reads the clock at each step. Hits would pay for it. |
| One record for a read, with all its waits | Every queued read would carry the fields, and a read over HTTP would need its own copy of the logic. |
| Write a line to the server's log | An overload makes every read slow, and the log drops lines just then. |
| **One record for each long wait, made where the wait ends** | A hit that is not queued runs no new code. A queued read compares two times, and a miss reads the clock twice more. |

The ring has 32 records, and is allocated at the first. That is at most 5 MB for 4,000 tenants. Its cost at the peak was not measured by itself.

## Moves

A move is begun in five places, and may be refused by the owner afterwards. So each place only leaves its reason with the tenant, and the record is made in
the one function that counts a tenant against another server. A path that gives no reason still appears, as `found`.

The history is in the leader's memory. To save it would double the writes to etcd in a failover, which is when they hold up the attaches. Planned moves
are logged too, so a change of leader loses only the list of each failover's tenants.
