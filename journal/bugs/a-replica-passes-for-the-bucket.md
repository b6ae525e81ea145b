# A replica passes for the bucket

## How it showed

A developer found it by following up a suspicion from a review. A server's endpoint leads to another store, which holds a replica of the bucket under the same name and prefix. The replica has the label, so the server was admitted and given tenants.
A replica under another name, as between two buckets of S3, is refused as [a copy](wrong-bucket-admitted.md).

| The replica | What happens once it is admitted |
|---|---|
| lacks a commit that the leader has heard of | The floor catches that. The tenant is `corrupt` on that server, and is served whole again by one on the bucket. |
| lacks only commits that no floor outside the bucket has | The old index is served, as after a restore that deletes the newer markers. |
| is up to date for the tenant | The attach lands in the replica, and so does everything that the server then reports durable. A server on the bucket later finds an index below its floor. Replication may overwrite the replica's. |
| is up to date, and the former owner does not hear of its replacement | Nothing fences that owner, since the bucket's index still names it. It goes on reporting log durable that its successor lacks. That log is not served. The leader notices only if the former owner's next floor reaches it and is no lower in sequence than the successor's, and the tenant is then `corrupt`. |

The tests show the first and the last row. The other two are by reading.

## The cause

A bucket is known by its URL and its label, and a replica has both. The endpoint does not count, since servers may reach one store in different ways.

## The fix

Nothing that a server reads tells a replica that is up to date from the bucket, but a write does. A server reports a checksum of its endpoint and region, and its record keeps that. If no server on record has the same,
the leader has the newcomer write a random key, the *challenge* (`remote/src/challenge.rs`), and asks the servers on record to look for it (`controller/src/placement/bucket.rs`).
[object-store.md](../../docs/operating/object-store.md#the-cluster-label) has the rules.

- Only a store's answer that the key is missing refuses a server. Silence does not, since a sound server may be the only one that runs.
- An endpoint on record needs no challenge. So an ordinary start waits for nobody, and a replica that did get in cannot shut out the sound servers when they return.
- A refusal stands for a minute, since a supervisor restarts the refused server, which would otherwise get in as soon as the others restart.

The controller cannot look for the key itself. Its `--store` is only a name, and it has no credentials for the store.

## The tests

In `tidewell/tests/promises/replica.rs`, `a_server_on_a_replica_of_the_bucket…` lost durable log without the fix, and `another_endpoint_of_the_same_store…` shows that sound servers get in.
`placement/tests/bucket.rs` tries the leader's rules alone. The simulation's buckets have no endpoint, so it does not take this path.

## What it cost

- Protocol and format: two optional fields in a registration, one in a server's record, a new objection, a new call, and a short-lived key under `probes/`. Earlier versions ignore the fields, and are not challenged.
- The first server with a new endpoint starts later by a PUT, a GET and a second registration. If the others hang it starts about 5 s later, and at most about 12 s if they are well but too slow to answer.
- A change to a replica that was refused within the last minute waits for that minute to end.

## The attack on the fix

An independent tester attacked the fix. A replica was refused 11 times of 11, and all 20 starts of sound servers on new endpoints were admitted.
The tester found [one needless failover](a-challenged-server-was-failed-over.md), whose fix was undone.

## What remains

**No other server answers.** The leader then sees the same whether the newcomer is on a replica or has a new way to the bucket: its label, its keys and its own writes are alike in both. To wait for another server would keep
a lone server, or a whole cluster, from ever changing its endpoint. `a_replica_is_refused_although_no_other_server_answers` is expected to fail for ever. Servers of earlier versions do not answer either.
If the records are lost too, the first server to be admitted decides, and those that start later with the other store are refused.

**Replication that is quicker than the challenge,** from the newcomer's store to the others', passes it.

**One endpoint that leads to two stores,** by a load balancer, a local proxy or a name that is resolved differently, is not challenged. To challenge every start would catch some of these, but would make every restart wait
for servers that hang, and would refuse the sound servers wherever the replica had come first. No check at a start can catch an endpoint that is led elsewhere afterwards.
