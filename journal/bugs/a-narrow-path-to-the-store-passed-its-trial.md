# A server whose path to the store carried only small messages stayed well

## How it showed

An independent tester of the core found it. A proxy ended one server's requests, or their replies, after 16 KB. For 60 s none of its log became durable, or every cold read was `unavailable`. It stayed `well` beside a sound server.
The same happened when half of its GETs got 503 and the rest were cut mid-body.

## The cause

A server that doubts the store tries it out. That trial wrote 49 bytes, and read only the first piece of a reply. Each small request that succeeded also ended the doubt, and so did the headers of a download that then failed.

## The fix

A trial writes 64 KiB and reads all of it. A request that has failed three times starts a trial, whatever became of the others. A trial that fails makes the server `storeless`, and trials go on until one does not fail.

## The tests

`promises/narrow_path.rs` has one for uploads and one for downloads.

## What it cost

Two more keys in the bucket [for each server](trials-shared-one-key.md). While a server is in doubt it moves up to 128 KiB a second each way, and so do the others while one is `storeless`.
At first the larger trial also made sound servers `storeless`, [on a busy link](a-busy-link-failed-its-trial.md) and [in a nearly full bucket](a-full-bucket-failed-every-trial.md).

## Judging real writes

A path whose limit is above 64 KiB passed the trial, and so did a server on which only the writes of indexes hung.

| Option | Verdict |
|---|---|
| A trial of every kind and size | Not built. One as large as a layer would fill the link twice a second, and there is always one more kind. |
| Fail a server over when its durable position stops | Not built. That also happens in overload, and when the store refuses one tenant. |
| Compare real writes between servers | Chosen. It sends no request of its own. |

Each server reports the classes of write that have succeeded: index or layer, by powers of two. It also reports the smallest write that has
failed for 4 s, with no success of its class or a larger one. Refusals, throttling and a full bucket do not count. The leader blames the
server once a whole attempt has failed between two successes of such writes elsewhere. One success would not do: after an outage, a write
can stay in an attempt from before the end for 32 s.

The first version had two faults. On a machine with 25 runnable threads a core, it blamed sound servers 40 times, so a server with gaps in its
heartbeats is now exempt. And a review found that a store which hangs one tenant's writes would take out each of its owners in turn. Now only
one server is blamed at a time, so such a tenant causes at most one needless failover in five minutes.

The server is then `storeless`, and stays so for five minutes, since it writes nothing that could show a repair.
`narrow_path.rs` has a test for each of the two faults, and the controller's `stalls.rs` has the cases that must blame nobody.
The test of the known issue had shown nothing: its layers were smaller than its limit, so the path was sound.

## Trials of the failing size

If no other server wrote anything as large, nothing showed whose fault it was. Nor were downloads or deletions compared. Servers now make [a trial](../verdicts-end-with-their-evidence.md)
of just the class that fails, which also replaces the rest and the limit of one server. The test is `a_server_that_can_upload_only_a_little_more…`.
