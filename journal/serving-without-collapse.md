# A serving path that does not collapse

## The problem

At `ccf4777` the server was fast only while nothing was late. A pause of two seconds at 70% of the peak (`stall.toml`)
made it fail reads for as long as the load lasted: 1.3 and 1.4 million in two runs, with 9.7 and 9.0 GB of memory in use
against a budget of 8. `peak.toml` collapsed in three runs of five on AMD machines. This is a *metastable failure*
(Bronson et al., HotOS 2021): falling behind made the work dearer, so the server stayed behind after the cause had gone.

Seven feedback loops sustained it. Each had been met with another heuristic, and the three serving crates had 243 numeric
constants. This page is the design that replaces those heuristics. It was written before the code, and the sections
after "Why the loops cannot form" were added as results came in.

## The resources, and how each is shared

| Resource | Who uses it | How it is divided |
|---|---|---|
| Cores | Read threads, ingest, background work | Each read thread has a core, and ingest has the last quarter. Background work runs anywhere, and the kernel divides a contended core by fixed weights. Nothing is moved at run time. |
| One read thread | Connections, and their tenants | Connections take bounded turns. Within a connection, tenants take turns, and a tenant's backlog is served newest first. |
| The background threads | Flushes, uploads, compaction | A flush waits for nothing but a thread. Compaction rests for a multiple of the time that it has worked. |
| The disk | Reads, writes of flushed layers, compaction | Reads take turns by tenant. Writes go in small pieces behind the flush, and are skipped when they fall too far behind. |
| The link to the store | Commits, small reads, uploads, downloads, background | Unchanged: a lane for each, with a share for each tenant (`remote/src/store/link.rs`). |
| Memory for requests | Queued reads, reads that wait for bytes, appends | A budget for each. A holder may take as much as is still free. |
| Memory for log, and undurable log | Tenants | A tenant may hold `free² / limit`. |
| Memory for compaction | Tenants' jobs | One queue, ordered by debt and age. |
| The rest of memory | The cache | It has what the log has not needed lately. |

## Why the loops cannot form

1. **A late read cost more than a timely one,** because the page cache moved on 300 ms after each flush. Now each tenant
   keeps a low-water mark of the positions that are being read, and the cache never passes it. A late read therefore
   finds the same cached page and the same memtables as a timely one. If the memory for that runs out, the backlog is
   still served newest first, so late reads cannot make new ones late.
2. **A backlog of log evicted the cache,** the extra misses slowed the flushes, and the backlog grew. The cache still
   lends memory to the log, up to a limit. But a flush no longer waits for the disk, so misses do not slow it, and the
   loop is open.
3. **Durability waited for the local disk.** A flushed layer is now uploaded from memory. Its write to the disk cache runs
   beside the upload, and is skipped if too many writes are outstanding.
4. **Refused reads came back.** The server now queues a read for about 200 bytes, where it used to refuse it, and the client
   has a [retry budget](retry-budget.md).
5. **Memory was watched and not reserved.** Every waiting request is charged before it waits. A read that waits for log
   has no page buffer, and a connection builds no more answers than its socket takes.
6. **Background work had no priorities.** Compactions now wait in one queue, in which debt counts as age. A running job
   inherits the debt of the first that waits.
7. **Back-pressure was shared.** A tenant's allowance shrinks as a budget fills, so the largest holders stop first and
   early. Appends are delayed gradually before they are held.
