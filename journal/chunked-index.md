# An index whose commits cost what changed

## The problem

A server has 2,000,000 layers, and one tenant may have 500,000. At about 45 bytes a layer, a flat
index of that tenant would be over 20 MB, uploaded at every flush. Most tenants are small, though, and
for them every extra object is another PUT to pay for and another round trip at each restart.

The goals: at most 250 bytes of memory a layer, a search under 10 µs at p99, under 256 KB of index for
a flush of the largest tenant, and every tenant attached within 5 s.

## The options

Only the last was built. The figures for the others are arithmetic.

- **A flat index.** One request for everything, and about 80 times over the budget for a flush.
- **A log of edits with checkpoints.** The smallest commits, but a checkpoint still costs what exists,
  an attach must replay the log, and knowing what is named means reading all of it.
- **A tree of chunks.** It has no size limit, but a commit writes a path and an attach takes a round
  trip for each level. Nothing at this size needs a third level.
- **A root over one level of chunks, with the newest strata in the root.** Chosen.

The root holds up to 256 tiles. When it overflows, all but the newest 64 move into the last chunk, or
a new one if that would pass 1,024 tiles. So about one flush in 190 writes a chunk, and a small tenant
has none. An edit in the middle rewrites the chunks that it touches, and a rewritten chunk absorbs a
neighbour if both fit. Chunks are named, deleted and swept like layers.

The map in memory has the same shape: a list of shared chunks and a top. An edit copies the list
(about 500 pointers for the largest tenant) and the runs that it touches, so snapshots need no
persistent-tree library. A search is two binary searches. Only image layers can be shared, so only
they have a count of uses.

## Measured

`cargo run --release -p tidewell-remote --example metadata`, on a 32-core development VM that was busy
with other builds (load average over 100). The emulator ran on loopback, with its objects in memory
and its default profile (20 ms median, 100 ms p99). The measuring process had 8 threads and mimalloc.
Every stratum has one layer, which is the dearest shape. Memory is the growth of the whole process,
connections and allocator slack included. Each row is three runs.

| 4,000 tenants | Connections | All attached | Resident | A layer |
|---|---|---|---|---|
| 2,000,000 layers | 256 | 2.29, 2.54, 2.59 s | 437 to 454 MB | 218 to 227 bytes |
| 2,000,000 layers | 512 | 1.95, 2.01, 2.01 s | 463 to 469 MB | 231 to 234 bytes |
| 56 layers each | 256 | 1.22, 1.30, 1.33 s | 101 to 103 MB | 451 to 461 bytes |
| 56 layers each | 512 | 0.80, 0.82, 0.82 s | 126 to 130 MB | 565 to 583 bytes |

With 256 connections, which is what a limit of 1,024 open files gives, at most 251 files were open
afterwards. For small tenants the fixed costs show: doubling the connections alone added 25 MB.

For the tenant of 500,000 layers, in one run:

| | |
|---|---|
| 1,000,000 searches at random positions | p50 2.2 µs, p99 3.6 µs |
| index uploaded by each of 1,000 flushes | median 13,035 bytes, most 52,310 |

## Extrapolated to 2 PB (not measured)

Two million layers of 100 MB are one server's 200 TB, so 2 PB is ten such servers, each with about
450 MB of layer metadata in memory and about 90 MB of index in the bucket. Memory grows with the number
of layers, not their size: at 10 MB a layer a server would need 4.5 GB, so compaction has to keep
layers large. A root grows by about 12 bytes a chunk, and a flush would pass 256 KB at roughly 15
million layers in one tenant.

## Time

The root also holds at most 256 stamps of time and position. When it is full, the stamp goes whose
loss leaves the smallest gap for its age. Over a month of commits, one a minute, the test finds no
answer ahead of the truth and none behind it by more than a tenth of its age. So retention may keep up
to a tenth more history than was asked for, and never less.
