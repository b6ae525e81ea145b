# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

## The job and its speed

- [The main job, and the numbers that shape it](main-job.md)
- [The baseline](baseline.md)
- [The read path, after the baseline collapsed](read-path.md)
- [Holding a server to its memory](memory.md)
- [The cache and the log own their memory](owned-memory.md)
- [Charging memory before it is allocated](charging-memory.md)
- [Reusing the heap, and keeping the cache's memory for the cache](reusing-the-heap.md)
- [Who gets the memory: in the soak, in an outage and on a small server](dividing-memory.md)
- [Sharing the memory for log in an outage](sharing-the-log.md)
- [The cost of a request outside the engine](cost-of-a-request.md)
- [Bases and tails](bases-and-tails.md)
- [Images on demand](images-on-demand.md)
- [Holding the soak](holding-the-soak.md)
- [Late images](late-images.md)
- [Measurements before bases and tails](measurements-before-tails.md)
- [The disk's queue, and reusing the cache's files](reusing-files.md)
- [Towards the peak: what bound, and the designs that lost](peak.md)
- [Sharing the disk between readers and everything else](sharing-the-disk.md)
- [Readers of the log take no lock](lock-free-log.md)
- [A page's records lie side by side in the memtable](memtable-segments.md)
- [The processor's cost of writing](cost-of-writing.md)
- [Most of a read was waiting for memory](waiting-for-memory.md)
- [Reads in rounds, on cores of their own](reads-in-rounds.md)
- [The tail of reads](tail-of-reads.md)
- [A busy disk is spared the files that nobody will read](files-nobody-reads.md), since replaced by the disk's queue
- [The background keeps off the readers' cores](readers-and-the-background.md)
- [More reads than a server can answer](overload.md)
- [A serving path that does not collapse](serving-without-collapse.md), which replaces much of the five pages above
- [The client's side of overload: a send window and a retry budget](retry-budget.md)
- [Where reads queue under overload](queues-under-overload.md)
- [One read of the disk for a miss](one-disk-read.md)
- [A page is compressed once](compress-once.md)
- [Packed pages on the wire, and what a hit costs](packed-pages.md)

## History

- [History as a stack of strata](strata.md)
- [The layer format](layer-format.md)
- [Exact times: entries carry them, and layers list them](exact-times.md)
- [Branches and restores that copy nothing](branches.md)
- [A compact block index in memory](compact-block-index.md)
- [Bounded chains](bounded-chains.md)
- [Compaction: tiered merges, and old images thinned](compaction.md)
- [Images from kept pages](images-from-memory.md)
- [Checking the page cache: checksums, samples, a stress test and a model checker](checking-the-page-cache.md)
- [When to flush](flush-policy.md)
- [A small commit takes one request](inline-layers.md)
- [An attachment is a reader and a writer](reader-and-writer.md)
- [Who keeps the log that is not yet durable](who-keeps-the-log.md)

## The store and the disk

- [One conditionally written index](one-conditional-index.md)
- [Numbered indexes that are only ever created](numbered-indexes.md), which replaces it
- [Upgrading a bucket to numbered indexes](upgrade.md)
- [Backup and restore](backup-and-restore.md)
- [An index whose commits cost what changed](chunked-index.md)
- [The store verifies every upload](upload-checksums.md)
- [Refusals, permissions, credentials and limits](deploying.md)
- [What the disk keeps](cache-policy.md)
- [Why the stampede test failed on busy cores](stampede-test.md)
- [A restart among 230,000 layers](restart.md)

## The cluster

- [The controller records what is wanted, and converges](controller-converges.md)
- [Every role is told its cluster's id](cluster-id.md)
- [One state machine for each name](controller-state-machine.md)
- [Failover, leaders and old records](failover.md)
- [The serving lease: a replaced owner stops before its successor starts](serving-lease.md)
- [Failing over early](early-failover.md)
- [Zones, sizes, standbys and 100 servers](zones-and-scale.md)
- [Short leases and revocations, on the server](leases-and-revocations.md), which replaces the rules of that page
- [A client's report fails no server over](clients-reports.md)
- [Deletion is the owner's last write, and no request is saved](exact-deletion.md)
- [A new owner prefetches, and nobody holds a standing copy](warm-takeover.md)
- [Standbys](standbys.md), which reverses that choice
- [Loading tails](loading-tails.md), and why restarts had become slow
- [Recorded runs of stampedes, thrashing, restarts, outages and failovers](recovery-runs.md)
- [Runs on separate machines](separate-machines.md)
- [Access control](access-control.md)
- [Every message has a CRC, and nothing is negotiated](message-checksums.md)
- [What a writer's choice of positions may do](writers-positions.md)
- [Bounding clients that flood, stall or vanish](unruly-clients.md)
- [Requests whose cost the client chooses](slow-inputs.md)
- [Limits and usage for each tenant](limits-and-usage.md)

## A real database

- [SQLite on a tenant](sqlite.md)
- [Large appends, entries in parts, and large SQLite transactions](entries-in-parts.md)
- [Dropped ranges and changed pages](drops-and-changed-pages.md)
- [SQLite's writers take turns and share PUTs](sqlite-group-commit.md)
- [Prefetching for SQLite, and its journals in large transactions](sqlite-prefetch.md)
- [SQLite's exclusive mode is switched off](sqlite-exclusive-mode.md)
- [A thousand databases in one process, with or without a controller](many-sqlite-databases.md)

## Tools, and what they found

- [The benchmark tool](benchmark-tool.md)
- [Pages like a database's](real-pages.md)
- [An emulator that tests can steer and that the benchmark does not wait for](emulator.md)
- [Launching child processes](launching-child-processes.md)
- [A console for 40,000 tenants, and counting every read](console.md)
- [A model of the index protocol](index-model.md)
- [Fuzzing](fuzzing.md)
- [The deterministic simulation](simulation.md)
- [Simulating numbered indexes and revocations](simulating-numbered-indexes.md)
- [Checking the promises from outside](promise-check.md)
- [Checking branches, restores and entries in parts from outside](checking-branches.md)
- [The independent check](independent-check.md)
- [A review of numbered indexes, leases and changes to a name](review-of-the-index-protocol.md)
- [A review of the tests that the redesign replaced](review-of-replaced-tests.md)
- [Bugs](bugs/README.md)
