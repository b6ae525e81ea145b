# Bases and tails

The engine serves the tip from cached bases and from tails in memory. This page measures that design by itself, before
[images on demand](images-on-demand.md) and the savings in [reads](reads-in-rounds.md) and [ingest](memtable-segments.md) that were merged with it.

## The problem

`soak.toml` held only while compaction and cuts were put off for a minute. After that their reads
saturated the disk. A cut read a block of every delta that had changed its page, and an image job
read all its deltas again. A miss did the same as a cut once the record cache had evicted its item.

## The design

The page cache holds only immutable bases. The records above each base, its *tail*, stay in memory
until images cover them. Reads, cuts and image jobs then need only the base, and none of them is put
off for a busy disk. [The architecture](../docs/architecture.md#the-page-table) has the rules under
which cuts and images may use memory.

## Results

The workload is `soak.toml` with phases of 30, 52 and 30 s, on an AMD EPYC machine with 32 cores, of
which the server has 16. The builds have no LTO. **Each figure is from one run.** *Withheld* is the
time for which the machine's cores waited for the host's, during about 190 s with setup and audit.

| At `--scale 0.7` | Before | Bases and tails |
|---|--:|--:|
| p99 of the run; of its last phase, ms | 571; 1,427 | 5.0; 5.9 |
| Median of the seconds' p99s from 42 s on, in stretches of 14 s, ms | 8.5 to 188 | 1.6 to 3.9 |
| p99 of the worst second, ms | 3,207 | 1,748 |
| Failed reads | 0 | 0 |
| Cores | 12.9 | 12.35 |
| Device reads, millions | 3.67 | 3.01 |
| Read from the store; written to it, GB | 10.8; 27.9 | 4.1; 35.7 |
| Output of compaction, with that of the setup, GB | 12.7 | 19.9 |
| Compactions waiting at the end | 62 | 0 |
| Records that reads applied or sent, millions | 147 | 349 |
| Withheld, s | 110 | 22 |

The host withheld more from the earlier design, so the p99s overstate the gain. The counts depend
less on that. Compaction now keeps up, which is why more is written. The tails took 840 MB at the
end. Of 232,000 cuts, 14,000 lacked their base in memory. The 102 image jobs that used tails read
91,000 bases one by one. The price is that an answer has 2.4 times as many records.

**At the full rate the soak still collapsed on this machine.** These runs came before the longer
turns that are described below, and the full rate has not been run since.

| At the full rate | Failed reads, millions | Cores in the first 14 s | Other memory, GB | Withheld, s |
|---|--:|--:|--:|--:|
| Before | 12.8 | 13.5 | 1.9 | 31 |
| Bases and tails | 15.3 | 13.2 | 2.4 | 147 |
| And no flush is left off a busy disk | 14.0 | 13.4 | 2.2 | 233 |
| And four arenas for the allocator | 13.1 | 13.1 | 1.45 | 204 |

The collapse began about 14 s earlier than before, since nothing is put off. Writing every flush to
the disk gained nothing clear. Four arenas gave the cache 0.75 GB. Neither is part of this change.

## Wrong guesses

- **That the disk would bind first.** On this machine the full rate leaves under three cores idle
  before compaction begins.
- **That a job without reads would be quick.** It still yielded its thread and its core after every
  64 KiB, so only 22 to 24 jobs used tails in a run that needed about 145. Such a job now takes eight
  steps at a time, and looks 32 pages ahead for missing bases. That gain was not measured by itself.
- **That the size of its output measures an image job's work.** Pages that pack into a few bytes let
  a job apply 48,000 records without yielding.
- **That every tenant should have tails.** Twenty idle tenants that nobody had read kept 10 MB.
- **That a tail is always better than the layers.** A page that trickles is cut only by a merge, and
  its tail does not learn of that. A chain of over 128 records is now read from the layers.

The model checker also found that a fold dropped a base which a reader had just made newer, and that
an eviction left the page cache's floor below the start of the new tails.

## Alternatives

These were judged by estimate, and not built.

| Alternative | Why not |
|---|---|
| Up to four runs for each page range, merged now and then | A read would make four lookups, and replaced records would linger. Copying a group of 32 pages at each retirement is simpler. |
| Load the tails of a cold tenant from its deltas | Its next images have the same effect. Until then readers cache finished pages, which are marked as unproven. |
| Skip a cut whose base is not cached | That gives up the bound of 128 records, to save one read for 6% of the cuts. |
| Make images when the tails' memory has cost as much as they would | The rule of six deltas gives about the same rate on this workload. |

## Trying to break it

A review looked for wrong bytes, in answers and in the bucket, and for memory without a bound. It
found neither. The engine's `tests/tenant/tails_races.rs` overlaps late, slow and packed reads,
entries that change a page several times, cuts whose bases arrive after their flush, written-through
appends, evictions, shedding, merges and a rising horizon. It then wipes the server and reads the
retained history from the bucket. All 300 histories were exact. In them over 1,300 image jobs used
tails, and tails were shed over 300 times, which no engine test had checked before. A planted fault,
caching a base from the middle of an entry, failed each of the three configurations within four seeds.

Two faults cost time, and are fixed:

- **An eviction during a retirement left pages that could not be cached.** The retirement brought
  back tails that began below the page cache's floor. Reads offered bases that the floor refused,
  until the next images. Tails are now folded up to the floor.
- **On a busy disk a flush waited up to 750 ms for its cuts,** where the earlier design did not wait.
  It now waits 100 ms there. Not waiting at all would leave a stratum to be rewritten whenever one
  cut is under way. The results above were measured before this change.

Reading showed two more costs, which were not measured. Each retirement copies the map of page
ranges in one step, and that map is large for a tenant with widely scattered pages. A fold holds the
old tails and the trimmed ones at once, so for a moment they can exceed their share. Both are counted.

## By itself, it lost at the peak

`peak.toml` ran three times each, in turns and on new seeds, on 32 AMD EPYC cores. The second column
also has four arenas for the allocator and the client's ordered deadlines. No answer was wrong.

| | `b3d9896` | With bases and tails |
|---|---|---|
| Failed reads, thousands | 310, 0, 0 | 0, 878, 1,734 |
| p99 in the peak, ms | failed, 1,551, 474 | 141, failed, failed |
| p99 of ingest's lag in the peak, ms | 3,690, 1,598, 508 | 37, 86, 745 |
| Cores in the peak | 13.6, 13.9, 13.5 | 14.2, 14.4, 14.4 |
| Withheld, s | 1, 10, 1 | 3, 11, 59 |

It takes the log sooner, but does in the peak the work that the earlier engine put off, and this
machine had no cores for that. It failed more reads, so it was merged only together with savings in cores.

- One run of `hot-restart.toml` was no better: 39,000 reads failed after the crash.
- The `heavy` part of the independent check failed in its one run: 4,191 objects that no index named
  outlived 90 s of sweeps, and one tenant committed nothing for 113 s. See [the likely cause](bugs/a-tenant-is-held-for-a-whole-compaction.md).
- Of 20,000 seeds of the simulation, five failed, none with a wrong page. Four were faults of the
  client and of the grace period, which are fixed. The fifth, which was not replayed, looks like a
  damaged footer in a local copy, which is fixed too.
