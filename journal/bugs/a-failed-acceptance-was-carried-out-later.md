# An `accept-rollback` that had failed was carried out later

## How it showed

A tenant was durable to 40, its index was damaged, and its server could not reach the store. During an `accept-rollback`, which failed, the server was paused or the controller died.
An old index was put back 15 s later, and the faults ended. The tenant was served at position 10 with no alarm.
An independent tester who attacked [the fix that ends an acceptance with its request](a-refused-acceptance-stayed-in-force.md) found it.

## The cause

The order had reached the server, whose attach tries the store for ever. The leader ended the acceptance by ordering a higher generation. That order does not reach a paused server, and a dead leader sends none.

## The fix

The answer to each heartbeat names the tenants for which such a request is running. An attach that is about to give up history waits for a heartbeat that began after it had read the index. If the answer
does not name the tenant, the attach must reach the floors like any other. Its PUT is conditional, so however late it lands, it replaces only an index that was read before the request ended.

An acceptance that expires on the server was also considered. It would leave a window as long as its term, and an order that waits in a socket would begin that term late.

## The test

`an_acceptance_that_ended_with_its_leader…` in `promises/rollback.rs`, `an_attach_accepts_a_rollback_only_if…` in `remote/tests/remote/rollback.rs`, and `an_acceptance_ends_with_the_last_request…` in `placement/tests/floors.rs`.

## What it cost

An accepted rollback waits for one more heartbeat, which is sent at once. The answer to a heartbeat has a new field, `accepting`. An earlier server ignores it and an earlier controller does not send it,
so the fault remains until both have been upgraded.

## An index that is a tombstone

Another independent tester found that the fix had missed these. While listings hung, `accept-rollback` failed. Once they worked again, the server replaced the old tombstone all the same, and the tenant's layers were purged.
The server now asks the leader before that write too (`an_acceptance_whose_request_has_ended…`), which costs one heartbeat.
