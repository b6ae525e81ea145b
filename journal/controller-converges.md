# The controller records what is wanted, and converges

## The problem

Creating, deleting and moving a tenant each take several calls to servers, and the controller or a
server can die between any two. A generation must be saved before anyone hears of it. There are
40,000 tenants to create, and a restarting server waits for 4,000 new generations before it can answer.

## The choice

A request only edits the tenant's record and waits. One loop works out the next call from the record,
repeats it until it is answered, and drops it when the record asks for another. So there is no
recovery code: after a restart the loop finds the same records. Running each operation as a procedure
under a lock on the tenant was considered and not built. It needs a second path that resumes each
procedure, and a call to a frozen server would hold the lock against the move that gets away from it.

Edits apply in memory at once and are saved in batches. Every look at the records, a plain read too,
returns only once all that it saw is saved. That is one rule in one function, and it costs a route
lookup at most two commits. Tracking which records a reader saw would be quicker under heavy change;
nothing has needed it yet.

Creations and deletions were later [taken out of the saved records](exact-deletion.md), since a backup replayed them.

## Measured

A release build on a shared 32-core VM (load average about 26), `redb` on ext4, and ten stand-in
servers that answer at once, so that these are the controller's costs alone. One run each.

| | Time | Commits |
|---|---|---|
| 1,000 creates, one at a time, so no commit is shared | 6.2 s (160 a second) | 2,010 |
| 40,000 creates, 256 at a time | 3.1 s (12,800 a second) | 1,574 |
| Registering a server with 4,000 of the 40,000, five servers in turn | 54 to 120 ms | 1 |
| Listing 40,000 routes (4.5 MB) | 92 ms | |
| From start to ready after `SIGKILL`, with 40,000 tenants | 94 ms | |

Without shared commits, 40,000 creates would take four minutes at that rate. Memory peaked at 163 MB.
With ten real servers and the emulator without delay (a development build, load average above 60),
the same 40,000 creates took 8.5 s.

## Three cases that shaped it

**Which run of a server is the newer?** A boot number has no order. The first idea was to refuse any
boot that had been replaced. But a run can die with its registration still in flight, and when that
arrives it "replaces" the living run, which would then be refused for ever. So a replaced run is
refused only while its replacement is heard from. The bad case costs three seconds, and two living
processes with one number do not take turns fencing each other.

**Creating a name that is being deleted.** Before the tombstone is in, a create would adopt the old
tenant. After it, the one record would forget the purge. At first the create waited for both;
now the purge is a field of its own ([failover.md](failover.md)).

**Redirect loops.** A server that has lost a tenant redirects to the controller, which believes for up
to a heartbeat that the server still has it. A request cannot be known as a returning one by its
`generation`, since users send that too. So the redirect adds `routed=GENERATION`, and a request that
comes back with it waits for a newer generation. At first a server dropped `incarnation` and
`generation` when it redirected, which let a request for a deleted tenant reach the next one of that
name. Now the query survives every hop, and the controller only ever raises its generation.
