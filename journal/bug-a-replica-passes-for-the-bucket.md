# A replica passes for the bucket

This is open.

## How it shows

A server's endpoint leads to another store, which holds a replica of the bucket under the same name and prefix. The replica has the label, so the server is admitted and given tenants.
A replica under another name, as between two buckets of S3, is refused as [a copy](bug-wrong-bucket-admitted.md).

| The replica | What happens |
|---|---|
| lacks a commit that the leader has heard of | The floor catches that. The tenant is `corrupt` on that server, and is served whole again by one on the bucket. |
| lacks only commits that no floor outside the bucket has | The old index is served, as after a restore that deletes the newer markers. |
| is up to date for the tenant | The attach lands in the replica, and so does everything that the server then reports durable. A server on the bucket later finds an index below its floor. Replication may overwrite the replica's. |
| is up to date, and the former owner does not hear of its replacement | Nothing fences that owner, since the bucket's index still names it. It goes on reporting log durable that its successor lacks. No floor shows this, because the successor's generation is higher. |

The tests show the first and the last row. The other two are by reading.

## The cause

A bucket is known by its URL and its label, and a replica has both. The endpoint does not count, since servers may reach one store in different ways.

## What a fix would take

Nothing that a server reads tells a replica that is up to date from the bucket. A write could: the newcomer would put a random key, and a server that is already admitted would have to find it at once.
That was not built. It needs a new call, and makes a start wait for another server. It proves nothing when no other server runs, or against replication in both directions that is quick enough.
To compare endpoints would refuse clusters that work today.

## The tests

`a_replica_that_lacks_a_reported_commit…` in `tidewell/tests/promises/replica.rs` passes. `a_server_on_a_replica_of_the_bucket…` is expected to fail.
