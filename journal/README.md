# The journal

The journal says why Tidewell is built as it is. Each page covers one decision: the problem, the
options, their numbers, and the wrong guesses. A page describes the code of its own day, so go to
[the manual](../docs/README.md) for the present design. Each bug has a page in
[bugs](bugs/README.md).

The pages use the code's names. A *position* is an LSN, the *log* is the WAL, an *open layer* is a
memtable, a *stratum* is a sorted run, and a *table* is a block index. A *cut* materializes a page,
and a *kept page* is a cached one.

## Start here

1. [The main job](main-job.md) sets the numbers that every design is judged by.
2. [The writer keeps the WAL](who-keeps-the-log.md) until it is durable, because frequent PUTs cost
   too much.
3. [History is a stack of sorted runs](strata.md), so the layer map is a sorted list.
4. [Indexes are numbered and only ever created](numbered-indexes.md), which fences former owners and
   exposes rollbacks.
5. [Short leases and revocations](leases-and-revocations.md) keep a replaced owner from answering.
6. [Tails stay in memory](bases-and-tails.md), so reads do not wait for compaction. They lie in
   [one structure for each page](page-table.md), which is also the memtable and the cache.
7. [Holding the soak](holding-the-soak.md) measures the engine's changes together, and shows how it
   collapsed.
8. [Where the time goes](where-the-time-goes.md) sets today's cores and slowest reads beside the
   hardware's limits.

## Formats and the object store

- [The layer format](layer-format.md), and [a compact block index in memory](compact-block-index.md)
- [A page is compressed once](compress-once.md)
- [A commit costs only what changed](chunked-index.md), and
  [a small one takes one PUT](inline-layers.md)
- [Entries carry exact times](exact-times.md)
- [Branches and restores copy nothing](branches.md), and [resets and expiry](branches-in-daily-use.md)
- [Backup and restore](backup-and-restore.md), and [how those tools are fenced](fencing-the-tools.md)
- [Where a restored cluster's names begin](where-a-restored-cluster-begins.md), and
  [why its keys end in its id](eras.md)
- [A backup of a cluster with plain keys](backups-of-plain-keys.md)
- [Upgrading a bucket to numbered indexes](upgrade.md)
- [The object store verifies every upload](upload-checksums.md)
- [Refusals, permissions and credentials](deploying.md)

## Writing and compaction

- [Memtable readers take no lock](lock-free-log.md)
- [A page's records lie side by side in the memtable](memtable-segments.md)
- [Chains of records are bounded](bounded-chains.md)
- [When to flush](flush-policy.md)
- [Compaction merges in tiers, and thins old images](compaction.md)
- [New layers are audited before their commit](auditing-new-layers.md)
- [Images are made on demand](images-on-demand.md), and [why they came late](late-images.md)
- [The WAL pays for images](paying-for-images.md), so uploads do not grow with the tenant
- [The real size](real-size.md): forged tenants, scattered hot sets, cold reads and jobs in parts
- [Recovering from an overload](recovering-from-overload.md)
- [A busy host still makes the soak fail reads](a-busy-host.md)
- [The processor's cost of writing](cost-of-writing.md)
- [Passes over the WAL](passes-over-the-wal.md)
- [The cost of WAL in the page table](cost-of-wal.md)
- [Cheaper appends and flushes](cheaper-appends-and-flushes.md)
- [Packing appends onto few threads](packing-appends.md)
- [What pages of rows cost the log](cost-of-rows.md)
- [A cheaper WAL](cheaper-wal.md): the passes over a byte, and the reference library of LZ4
- [Prefetch hints are given in bursts](hints-in-bursts.md)
- [An attached tenant is a reader and a writer](reader-and-writer.md)

## Reading

- [The untuned baseline](baseline.md), and [the read path that followed it](read-path.md)
- [Towards the peak](peak.md), with the designs that lost
- [Most of a read was waiting for memory](waiting-for-memory.md)
- [A miss takes one read of the disk](one-disk-read.md)
- [Pages travel packed](packed-pages.md)
- [The cost of a request outside the engine](cost-of-a-request.md)
- [Reads run in rounds, on cores of their own](reads-in-rounds.md)
- [The tail latency of reads](tail-of-reads.md)
- [Read threads fill whatever time they are given](elastic-read-threads.md)
- [Submitting disk reads from the read thread's own core](submitting-on-the-same-core.md)
- [Busy connections share a read thread](packing-connections.md), and [do not rest between rounds](resting-between-rounds.md)
- [A profile-guided build](profile-guided-build.md)
- [The cores are divided once](fixed-pools.md), and [shared while they are idle or taken](sharing-the-cores.md)
- [What a read of rows costs the processor](cost-of-a-read-of-rows.md)
- [What the soak's slowest reads wait for](what-the-soak-waits-for.md), and [what a trace of them showed](what-the-slowest-reads-wait-for.md)
- [What a flood's neighbours wait for](calm-neighbours.md)
- [Tails are loaded after an attach](loading-tails.md)

## Memory and the disk

- [The cache and the WAL own their memory](owned-memory.md)
- [An arena for bases and tails](arena.md)
- [Memory is charged before it is allocated](charging-memory.md),
  [in the engine](charging-at-the-real-size.md) and
  [at the front of a server](charging-at-the-front.md)
- [The heap is reused](reusing-the-heap.md)
- [Fewer misses](fewer-misses.md) accounts for the soak's memory, and gives the roofline of eviction.
- [What upkeep wasted](what-upkeep-wasted.md): image jobs that lost their input, and split huge pages.
- [Who gets the memory](dividing-memory.md), and
  [how writers share it in an outage](sharing-the-log.md)
- [What the disk keeps](cache-policy.md)
- [Readers share the disk with background work](sharing-the-disk.md)
- [The disk has one queue, and its files are reused](reusing-files.md)
- [Layers are written around a disk that readers need](write-around.md)
- [A restart among 230,000 layers](restart.md)

## Overload and untrusted clients

- [A serving path that does not collapse](serving-without-collapse.md)
- [Where reads queue under overload](queues-under-overload.md)
- [The client has a send window and a retry budget](retry-budget.md)
- [Misses are refused before they begin](refusing-misses.md), and [one measure of debt](one-debt.md) paces compaction
- [Reads that wait for the store have a budget of their own](admitting-misses.md)
- [Surviving a surge on pages of rows](surviving-a-surge.md)
- [Clients that flood, stall or vanish](unruly-clients.md)
- [Requests whose cost the client chooses](slow-inputs.md)
- [A writer's choice of LSNs cannot erase history](writers-positions.md)
- [Access control](access-control.md), and [tenant ids in tokens](tenant-ids.md)
- [Limits and usage for each tenant](limits-and-usage.md),
  [one check for them](one-check-for-limits.md), and [why the limit on size is soft](soft-limits.md)
- [Slow reads and moves leave a record](saying-what-happened.md)
- [Every message has a CRC](message-checksums.md)

## The cluster

- [The controller reconciles](controller-converges.md), with
  [a state machine for each name](controller-state-machine.md)
- [A request to delete a tenant is never saved](exact-deletion.md)
- [Exact purges](exact-purges.md), and [tickets for late requests](tickets.md)
- [Every role is told its cluster's id](cluster-id.md)
- [Failover, leaders and old records](failover.md), and [failing over early](early-failover.md)
- [A client's report fails no server over](clients-reports.md)
- [A verdict ends when its evidence does](verdicts-end-with-their-evidence.md)
- [Where the time of a takeover goes](takeover-timeline.md), and [resending sooner](resending-sooner.md)
- [A new owner prefetches](warm-takeover.md), and [why standbys were added after all](standbys.md)
- [There is one leader, and one owner who answers](one-leader.md)
- [A lone controller is stopped before its successor takes over](stopping-a-replaced-lone-controller.md)
- [A planned change loses nothing](planned-changes.md)
- [A planned move is one commit](one-commit-moves.md)
- [A request has one meaning](one-meaning-for-a-request.md), and
  [a refusal means that nothing changed](refusals.md)
- [A list says when it is incomplete](incomplete-lists.md)
- [Zones, sizes and 100 servers](zones-and-scale.md)

## PostgreSQL

- [Unmodified PostgreSQL runs on a file system in a tenant](postgres.md)
- [It writes page images again](postgres-page-images.md)
- [Its primary has a lease](postgres-lease.md), which a watchdog enforces
- [A copy is prepared before any server runs on it](postgres-copies.md)
- [An append can flush](append-and-flush.md)

## SQLite

- [SQLite on a tenant](sqlite.md)
- [Large transactions are entries in parts](entries-in-parts.md)
- [Dropped ranges and changed pages](drops-and-changed-pages.md)
- [Writers take turns](sqlite-group-commit.md), and
  [read only durable commits](sqlite-reads-only-durable-commits.md)
- [SQLite confirms only durable commits](sqlite-confirms-only-durable-commits.md)
- [What SQLite reads while it ignores errors is fetched within the lock](sqlite-ignored-errors.md)
- [Several SQLite libraries in one process](sqlite-several-libraries.md)
- [Prefetching](sqlite-prefetch.md)
- [Web applications: caches, outages and restores](sqlite-applications.md)
- [Exclusive mode is switched off](sqlite-exclusive-mode.md), by
  [an authorizer](sqlite-authorizer.md) and [one hook](sqlite-statement-hook.md)
- [A thousand databases in one process](many-sqlite-databases.md)

## Tools, checks and recorded runs

- [The benchmark tool](benchmark-tool.md), and [pages like a database's](real-pages.md)
- [A cheaper load tool](cheaper-load-tool.md), which says when it was disturbed
- [The emulator](emulator.md), [the console](console.md) and
  [launching child processes](launching-child-processes.md)
- [The simulation](simulation.md), and
  [how it judges numbered indexes](simulating-numbered-indexes.md)
- [The history check](promise-check.md), [the independent check](independent-check.md) and
  [its rules for branches](checking-branches.md)
- [Checking refusals and leaders](checking-refusals-and-leaders.md)
- [What the fixes of lost data and untrue answers cost](cost-of-the-correctness-fixes.md)
- [Fuzzing](fuzzing.md), and [checking the page cache](checking-the-page-cache.md)
- [Why the stampede test failed on busy cores](stampede-test.md)
- Reviews of [the index protocol](review-of-the-index-protocol.md),
  [replaced tests](review-of-replaced-tests.md) and
  [the memory limits](attack-on-memory-and-shares.md)
- Runs of [recovery](recovery-runs.md), [on separate machines](separate-machines.md),
  [of ten servers in three zones](ten-servers-in-zones.md) and
  [from before tails](measurements-before-tails.md)

## Designs that were replaced

- [One overwritten index](one-conditional-index.md) and [its model](index-model.md) gave way to
  numbered indexes.
- [The first serving lease](serving-lease.md) gave way to short leases and revocations.
- [Images from cached pages](images-from-memory.md) could save a wrong page, and gave way to proven
  bases and tails.
- [The first memory budget](memory.md) gave way to owned and charged memory.
- [Sparing the disk the files that nobody reads](files-nobody-reads.md) gave way to [write-around](write-around.md) and the disk's
  queue.
- [The first load shedding](overload.md) and
  [the first division of the cores](readers-and-the-background.md) largely gave way to the serving
  path that does not collapse.
