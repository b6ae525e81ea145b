# A restart among 230,000 layers

## The problem

`restart.toml` kills a server that has 4,000 tenants, most with 56 deltas of about 2 KB, and wants every
tenant served within 3 s. It took 6.3 s. Sampling the new process's threads four times a second, with the
kill at 0, gave this:

| From | What |
|---|---|
| 0 to 0.4 s | The old process dies, and the load tool counts its files. |
| to 0.9 s | One thread parses the names and fills the ledger. |
| to 1.7 s | 4,000 attaches, of a GET and a PUT each. Reads begin as their tenants are attached. |
| to the end | The reads that piled up, and 40,000 new ones a second, all with nothing in memory. |

The last row is most of it. A page's chain usually reaches down through all 56 deltas, so a tenant's first
read opened and read 57 files, each through a pool of threads. A tenant's first read also waits in the same
queues as that backlog, and is refused like the rest when they are full.

## What we chose: bundles

A tenant's layers of up to 16 KiB share files of up to 128 KiB, and a read that lacks several of them
takes each such *bundle* in one transfer. That is about four transfers for a tenant in place of 56.

Each layer keeps a name of its own, which is a hard link to the bundle and says where in it the layer is. So
a restart still learns everything from the listing, the ledger still has one entry for each extent, and
the file system frees a bundle with its last name. The price is unused room, which is held to an eighth
of the disk when bundles are begun, and a listing that is as long as before.

These were thought through and not built:

- **Repacking loose files under a header.** The listing would be eight times shorter. But every header must be
  read at a restart, and a layer would have to change files under its readers.
- **Growing one file by appends.** Appends of thousands of tenants interleave on the device, so one read
  would still be 56 transfers. A bundle is written at its full size first for that reason.
- **Naming each layer's pages in the index.** A tenant's first three reads would touch most files anyway.
- **Keeping the index on the disk,** for an attach of one request. It could save 0.35 s at most.

## Steps

Each figure is one run. The first column is an idle machine of 32 cores. The second is a shared one, where the server
and the load tool had the same 16 cores, apart from the first row.

| Change | Idle | Shared |
|---|---|---|
| None | 6.3 s | 5.4 s |
| Bundles, with slots of 4 KiB | 7.1 s | 6.5 s |
| Slots of one sector, names parsed in parallel, and a cache of 3.2 GB in place of 1.3 | 5.6 s | |
| One reader loads a tenant's bundles for all | 5.4 s, on a busy host | 3.9 s |
| The last room for waiting reads goes to those who hold least, and not by lot | 4.0 and 4.6 s | 3.1 s |

The last change also had a run of 6.5 s on the shared machine, in which the server got under 7 cores, and the third had one
of 7.8 s likewise. On the idle machine no read failed, and the p99 afterwards was 2.5 to 3.6 ms against a bound of 2.

## Wrong guesses

1. **That the disk's 100,000 transfers a second were the limit.** Before any change it did about 370 MB/s
   while the server used 11 cores, much of that on waking the pool's threads.
2. **That fewer transfers must be faster.** The first bundles were slower. Half of each slot was padding,
   and the server read 3.4 GB in five seconds, part of it, we believe, twice for want of memory.
3. **That looking in the ledger is free.** Every waiting read looked up its 56 layers under the ledger's one
   lock, and up to 11 of the 12 reading threads were asleep on a lock when we looked.
4. **That random names cannot collide.** A test restarted with the same seed, drew the name of a bundle that
   it had found, and wrote over a layer in it. A name that is in use is now drawn again.

## From 4 s to under 3

At `49cacf7` every tenant was served after 4.0 s, with 12 to 14 cores busy on the backlog. We meant to make the walk through
57 tables cheaper. A profile of the whole machine showed that the trouble was order more than cost:

- One client's 4,000 first reads came on two connections, so two threads did them all, behind whatever else they had.
- A ring with a queue opened no file, so a backlog went to the pool of threads. That cost about 6 core-seconds, and took no turns.
- Every attach was wanted, so all began at once, and each one's PUT queued behind the GETs. The store's 448 connections
  for indexes were the limit: 8,000 requests of 35 ms.
- Looking up a tenant's 57 files took about 1 µs each, all of it under the ledger's lock, since they lay anywhere in memory.

Each row is one run on a shared machine of 32 cores, most with a profiler running. The dying alone varied from 0.19 to 0.39 s,
so neighbouring rows rank nothing.

| Change | Served after |
|---|---|
| None | 4.6 s |
| Files are opened at their turn on the ring. Reads that have waited go to threads with fewer, and tenants take turns at each step. | 3.2 s |
| 512 wanted attaches at a time, 1,024 connections, and a tenant's oldest read first | 2.9 and 2.7 s |
| One rank for a read's whole life, in place of turns (`server/backlog.rs`) | 3.0 s; the p99 afterwards was 21 ms, from two bad seconds that we cannot explain |
| A tenant's files lie together in the ledger, and finished answers are sent without yielding | 2.2 s |

Ranks did not measure better than turns. We kept them because a read of four steps waits for one round and not four; turns were never committed.
We guessed that the last tenants were being refused, but most had been retried just once.

Now the disk is the limit: it reads about 1 GB/s for most of a second. Attaching during the listing was not built, since
that reading could start no sooner. Nor was the cheaper walk, and the backlog still takes 3 to 6 s to clear.
[The recorded runs](recovery-runs.md) took 2.4 to 2.8 s on a quiet host, and **2.8 to 3.6 s on a busy one**.
