# Upgrading a bucket to numbered indexes

## The problem

Earlier versions kept one mutable root for each name, with floor markers to detect a rollback.
[Numbered indexes](numbered-indexes.md) replace both. Every stored tenant must open whole, and an
old server that somebody forgot to stop must not lose a commit that it has reported.

## The options

| Option | For | Against |
|---|---|---|
| A rolling upgrade | There is no outage. | The wire protocol and the lease change too, so every role would need both versions of three protocols. |
| Convert a name at its first attach | There is no command to run. | Every server keeps the reader of old roots and markers for ever, and nothing keeps an old leader out meanwhile. |
| One command, with the cluster stopped | The old formats live in one module, which no server calls. | There is an outage, and no way back. |

We chose the command. `crates/storage/index/src/upgrade.rs` lists its four steps.

## How long it takes

A name takes six requests: a GET, three PUTs and two listings. It also waits 2.1 s for old leases.
Each name runs through its steps by itself, 4,096 at a time. One wait for all names would be
quicker, but would hold every root in memory or read each twice.

| 40,000 names, a store with a median of 20 ms and a p99 of 100 ms | Time | Memory |
|---|--:|--:|
| The upgrade | 37 s | 73 MB |
| A second run, which only reads each head | 12 s | 80 MB |

These are single runs of an unoptimised build, against the emulator, on an overloaded machine of 32
cores. The first used 41 s of processor time. The waits alone would take 21 s.

## Against the old binaries

An old server appended and flushed without pause while its controller was killed and the bucket was
upgraded. The old controller was then started again, and each command was given 6 s.

| | With floor markers (`1d36d9b`) | Without (`b87f49a`) |
|---|---|---|
| An upgrade while the controller runs | Refused | Refused |
| The owner's first commit after the freeze | `moved` | `moved` |
| Append, create and delete afterwards | Change nothing | Change nothing |
| `delete --force` | Changes nothing, nor does `accept-rollback` | **Purges the layers** |
| The same commands, with an old root put back | Change nothing | **Are carried out** |
| The new version then reads | All 1,991 reported commits | `corrupt` |

We had assumed that every old server leaves a later format alone. The oldest calls it damage, and
knows no markers. No bytes in the name key can stop it, since a forced deletion is meant for a root
that cannot be read. The manual says to remove that binary.

## What the first design missed

- **A name whose root is lost has no key under `indexes/`.** The upgrade also lists the folders under
  `objects/` and `floors/`, and marks such a name as damaged.
- **A damaged name could be repaired before the upgrade, by putting its root back, but not after.**
  So a later run judges it again, as long as nobody has attached it, and then writes index 2.
- **An upgrade of a mistyped prefix would have succeeded,** and labelled an empty bucket. It is refused.
- **`up --store` would have upgraded any bucket that it was pointed at,** even a running cluster's. It now
  does so only from a directory that has used that bucket.

Old markers are left in the bucket. They have one byte each, and are the evidence for a damaged name.

## What version 0.3.0 removed

All programs of a cluster now have one version, so the upgrade no longer writes the marker and the object that
kept old servers out, waits 2.1 s for their leases, or converts what they wrote after a conversion. That saves
three PUTs for each name. The freeze stays, since it keeps the root's bytes. So does the copy of label 1, which
guards against an old backup, and not against an old program.

We also tried to ignore the recorded floors that have no origin, since they may be another cluster's. A root
whose rollback only such a record shows was then served. A false alarm is the lesser harm, so they still count.
