# Auditing new layers

## The problem

[A merge that had stopped early was committed](bugs/a-merge-that-stopped-early-was-committed.md), and lost
durable pages. Its layers had good checksums and its stratum covered every page number, so nothing could
tell. The memtables, the tails and the page cache are about to be replaced, with new code for flushes and
for images from memory. A mistake there must cost a job, and not data.

So the check had to be independent of those structures, cost a few nanoseconds a record, change no stored
format, and work for a job that runs in turns.

## The design

`RunWriter::finish` gives no stratum unless its `Audit` agrees, so a new job cannot forget the check.

**Log** is compared by a multiset hash: a count, and the sum of a hash of each record's page and position.
One side is added up where an append is checked, and the other where versions enter the layer writer. A cut
that follows its record must be declared, and is accepted only directly after a version of the same page
and position. A page that replaces its record needs no declaration. A wrong declaration either way fails.

**Strata** are compared page by page. The job makes a *claim* for each page, and every 16,384 pages the
audit walks the runs that the inputs' tables have in that range. The ranges reach from page 0 to the last
possible page, so an early end is just a missing page. A turn that is rewound takes its claims back.

| The job | Claims | The tables must show |
|---|---|---|
| A merge, or images from layers | The number of versions that it took | The same number |
| Images from memory | The position of its base, the records that it applied, and the newest one's position | That many records above the base, no later base unless it may be a cut, and no later run |

A table has only the first position of each run, so it cannot tell how many of a run's records lie below a
branch point. A claim that the tables contradict is therefore settled by reading that page's blocks, before
it is refused. `tidewell_audit_reads_total` counts those reads.

## The options

| Option | Why not |
|---|---|
| Read the output back | It is a second pass over every byte. |
| Hash each record's bytes or length | A base is packed on its way, and a page may replace a record. |
| Store a sum in each layer or in the index | It changes the formats, and old layers and branch points would have none. |
| One sum over all of a merge's tables | The pages of images are a union, which no sum gives. One mechanism serves both, and names the page. |
| Compare only a page's newest position | A table does not have it. A run of two records would pass with its first alone. |
| Let the scan report the versions that it skips above a branch point | The job would write part of its own expected side. |

## What failed

The first version loaded every table through the cache, on my guess that the job had just put it there. Four
tests of servers without a cache failed, because their jobs made a second request for each small layer, and
held their turns for too long. A job now leaves copies of up to 1 MiB of the tables that it opens. The audit
still lists the inputs by itself, and loads whatever has no copy.

## What it costs

These are nanoseconds for each record of about 100 bytes, on one core of an Ice Lake VM at 2.8 GHz, in three runs
each. The engine was built at `opt-level=3`, and its bucket was in memory. Six deltas had 100,000 records each, of
pages that were drawn evenly. The first three rows were timed in a loop of their own, and not by the difference of
whole jobs, which the noise would hide. The comparisons were timed inside their jobs.

| Step | The audit | The whole step, with it |
|---|--:|--:|
| Tallying an append | 2.6 | 119 to 149 |
| Tallying a flush | 2.9 to 3.0 | 92 to 158 |
| Counting in a merge | 2.7 | 298 to 407 |
| Comparing a merge of 40,000 pages | 12.7 to 13.0 | 298 to 308 |
| Comparing images of those from layers | 13.2 to 13.5 | 370 to 416 |
| Comparing images of those from memory | 13.1 to 13.4 | 361 to 362 |
| Comparing a merge of 4,000 pages | 1.6 to 1.7 | 392 to 407 |
| Comparing images of those from memory | 1.7 to 1.8 | 137 to 143 |

So 500 MB/s of such log costs 0.03 cores to ingest and flush. A comparison takes about 35 ns for each run of a table,
however many records that has. None of these jobs read a block for its audit. Nor did a real server that took
1.1 GB of log for ten tenants, with 59 flushes and 66 compactions, of which 9 made images from memory.

A job's claims count against its memory, and take up to 640 KiB. Its copies of tables and the evidence during a
comparison are not counted, and take up to 1 MiB each, or a little more.

Images from memory used to need nothing of their deltas, and now need their tables. A flush leaves its table in the
cache. Once that has been evicted, it takes a read of the disk or the store, and so a lost delta can now stop such a job.
The first job across a branch point reads the blocks of the stratum that was cut again, and at worst those of all its deltas.

## After a refusal

A refused flush ends the attachment, since the memtable may be what is wrong, and the writer still has its log.
A refused compaction would most likely fail again, and each attempt leaves orphans. So its inputs are treated
as damaged, which pauses the attempts and lets jobs go on above them. Those deltas then hold no append back.
A refused merge of inline layers releases them to the planner.

## The tests

`tests/tenant/audit.rs` makes each of six kinds of job lose a page, a record and its end, just before the
audit sees them. The 15 patches `refuse-*` of `scripts/plant-bugs` put those bugs into the jobs themselves.
Every other test of the engine, and the simulation, fail if a sound job is refused.

## What it does not catch

- Wrong bytes in a record or a page, a wrong order among one entry's changes to a page, and wrong times.
- A stored page that a drop fails to find.
- A stale base in memory, if what it lacks lies at or below the previous images.
- In images from memory, a lost record in the one run that began below a repacked base.
- In those images, a base of the log that is passed over after 120 records, since it looks like a merge's cut.

An image job at first put its pages into the cache [before they were audited](bugs/a-page-was-read-before-its-audit.md).
