# The main job, and the numbers that shape it

**The job:** answer "page P of tenant T as of position L" with exact bytes, while the log is coming in
and most history is only in the object store.

| Order | Number | Goal |
|---|---|---|
| gate | wrong bytes, false durable reports, index entries without an object | 0 |
| 1 | p99 read wait on one 16-core server: 4,000 tenants, 300,000 reads/s, 500 MB/s of log | 1 ms |
| 2 | p99 of the reads that need the store, under that load | 300 ms |
| 3 | highest read rate that holds a p99 of 1 ms | 1,000,000/s |
| 4 | from a fault until every tenant answers at its tip | restart 3 s, dead server 10 s |

The system to beat is Neon's pageserver. On a 32-core development VM it was measured, before this
project began, at 334,000 reads/s and 77 µs of CPU each with everything in the OS cache and no redo,
and at 46,000 reads/s with direct I/O. One read after an eviction downloaded 7 MB to 1.4 GB.

## What follows by arithmetic

None of this is measured. It is what we worked out before writing code, and what it made us choose.

- **Records are small and many.** The default mix averages 260 bytes, so 500 MB/s is 1.9 million
  records a second. A record can cost a few hundred nanoseconds in all, and no allocation. So a record
  has one encoding on the wire, in memory and in files, and stays in the buffer that it arrived in.
- **The disk gives about 98,000 reads a second,** a third of the reads that we must answer. Most reads
  must need no I/O, and nothing may be spent on finding out where a record is. So tables are exact and
  in memory ([layer-format.md](layer-format.md)).
- **A wake-up costs more than a read.** An 8 KB answer costs 4 to 5 µs when pipelined and 26 to 38 µs
  when it wakes a thread. So a read is tried on the thread that parsed it, and becomes a task only if it
  has to wait.
- **The store's p99 is 100 ms and our goal for cold reads is 300.** That allows two rounds of requests,
  not one for each layer.
- **$4,600 a month buys 355 PUTs a second.** A flush is two, so 4,000 writing tenants can each flush
  about every 30 s at most, with nothing left for compaction. So tens of seconds of log are not durable
  at any time, and somebody else must keep it ([who-keeps-the-log.md](who-keeps-the-log.md)).
- **200 TB is millions of layers.** Only their descriptions fit in memory, so the map must be compact
  and tables must come and go ([strata.md](strata.md)).
