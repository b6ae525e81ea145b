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

## What is left

At `49cacf7`, with threads tied to cores, one run served every tenant after 4.0 s, with no failed read and a p99 of
1.2 ms afterwards. So the bound on the wait is met, and the bound on the time is **not**. The server now spends 12 to 14 of its 16 cores on the backlog, on 57 tables
and some twenty blocks for each page that it builds, and an eighth of that on clearing fresh memory. The disk is no longer
what it waits for on the idle machine. What should help next: a cheaper walk through many tiny layers,
and attaching while the disk is still being listed.
