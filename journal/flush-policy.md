# When to flush

## The problem

A flush costs two PUTs, a layer and the index, however little it holds. With 4,000 tenants trickling
77 MB/s between them, requests must cost under $4,600 a server-month. Flushing less often leaves more
log for its writer to keep and for a failover to replay.

## Measured

Each tenant is flushed every three quarters of `--max-undurable-seconds`. Each row is one run of a
variant of `cost.toml`, with few reads, on a badly overloaded machine of 32 cores.

At a tenth of the log, on tenants of 8 pages, billed over six periods so as to include a whole round of
compaction:

| Limit | Bill a month | Longest durable lag | Most undurable log |
|---|---|---|---|
| 20 s | $9,118 | 15.9 s | 63 MB |
| 40 s | $4,612 | 30.1 s | 118 MB |
| 60 s | $3,077 | 46.3 s | 180 MB |

At the full 77 MB/s, billed for 90 s, in which only the first row came to compact:

| Limit | Bill a month | Longest durable lag | Most undurable log | |
|---|---|---|---|---|
| 20 s | $7,678 | 53 s | 3,518 MB | Starved of CPU; ingest was held at the cap |
| 40 s | $3,536 | 36.5 s | 1,503 MB | |
| 60 s | $2,051 | 63 s | 2,096 MB | Starved of CPU, so flushes were late and too few |

The two starved runs missed their age limit: it holds only while the server gets the cores to flush.

## The defaults

**60 s.** Compaction adds a third to the bill, which a short run does not show. With it, 40 s is just
over the budget, and 60 s leaves a third of the budget for reads from the store and for flushes that
memory forces.

**3,500 MB.** At 60 s the mean rate keeps about 1,800 MB undurable. The cap is twice that, so that it
neither forces flushes nor holds ingest back at that rate. It was not varied. One run reached it, and
passed it by 18 MB.

## What went wrong

The first run of the whole `cost.toml` billed $5,252, with 33,000 flushes where age called for 21,000.
Its 6,000 MB of memory holds a little less than 45 s of log, so memory pressure flushed each tenant
shortly before its moment. Then the timer flushed it again, nearly empty, and the extra files brought
compaction on sooner. Now a flush for want of memory restarts the tenant's period. A flush that is
asked for does not, because thousands may be asked for together and would then stay in step.

After that the whole `cost.toml` billed $3,506, with a durable lag of 47 s and 1,712 MB undurable at
most. That run had less memory for log than the default (a trial of 2,244 MB for 2,409), which can only
raise the bill. It did not pass: 1% of its reads failed in stalls of the overloaded machine, and in
those the server's resident memory rose from under 4,900 MB to 6,800.

At `18215dc` the unchanged `cost.toml` met every threshold but the 1 ms (it had 2.0), in one run (seed
9038): $3,826, a durable lag of 41 s, 1,482 MB undurable, 4,985 MB of memory and no failed read.
