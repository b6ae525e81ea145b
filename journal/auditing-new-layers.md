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
- An image job puts its pages into the cache before they are audited. A refusal empties that cache, but a read
  or a cut may have used a wrong page meanwhile.
