# Dropped ranges and changed pages

A SQLite database that had shrunk to one page kept 121 MB in the bucket, and its deleted rows stayed readable,
because the log could not say that pages were gone. A replica also had to discard its whole cache after each
commit of another writer, because it could not ask what had changed.

Only the chosen designs were built. The others were judged by reading the code.

## Drops

| Option | For | Against |
|---|---|---|
| Range tombstones in the layers, as first planned | A drop costs the same at any size, and can wait in a memtable. | Memtables, tails, cached bases, packed answers, cuts, merges and both kinds of image job must each apply them. One that forgets brings deleted data back, and may make that durable. |
| Ranges in the index, which end a read's walk | No new layer format. | Reads, cuts and image jobs must still apply them, and the root grows with each drop. |
| **A base of zeros for each stored page** | Nothing that reads changes, so branches, backups and scrub are right as they are. | The work grows with the stored pages in the range. |

The expansion needs a fixed set of layers, and output that is larger than its input. Writing through has both, so an append with a
drop goes that way. The price is a durable commit. Ingest looks for a drop only in
a record that the redo has refused, so other log pays nothing.

The zeros are an ordinary packed image. A record kind of their own would be smaller, but every fast path expects a base to be packed.
A table cannot tell such a base from any other, so a range that is dropped again before the next images gets its zeros again.

Zeros are tiny beside what they hide, so the planner, which weighs expired deltas against images, would never have folded them.
Each stratum therefore counts its dropped pages, in the field that was reserved for a logical size. No logical size is kept.

A `VACUUM` that cuts 1 GB to one page took 0.18 to 0.43 s in four runs, on a loaded AMD EPYC (Zen 5) with a store of 20 ms.
The zeros take 20 bytes a page.

Writing through was made for very large appends, and two of its assumptions failed for drops:

| Assumption | How it failed | Fix |
|---|---|---|
| A retry is the same append. | A drop is small, so the client added newer log to each retry. With a store of 2.5 s, the upload began anew for all 120 s of a test. | The client repeats a refused append unchanged. |
| The output is no larger than the log. | Drops of 30,000 pages in 20 tenants took 27 MB under a budget of 1 MB. | A drop reserves 8 MiB, and its log twice. The tenant's stored bytes are no bound: a million pages took 65 KB. |

### A cheaper drop

PostgreSQL drops the pages of its deleted files while it commits, and each drop took about 100 ms and emptied the tenant's cache.
With a store of 20 ms, that time was up to four requests in turn: the flush of the earlier WAL, a download of the last drop's block
index, the upload of the zeros, and the commit.

| Milliseconds, if the earlier WAL is durable (and if not) | 100 pages | 55,000 pages |
|---|--:|--:|
| Before | 68 (94) | 100 to 106 (103 to 127) |
| The commit carries a layer of up to 1 MiB | 47 (71) | no gain: its layer has 1.2 MB |
| The layer also stays on the disk | 25 to 36 (48 to 59) | 69 to 89 (104 to 112) |

Each figure is from two or three drops, and those of the last row are from a busy machine.

The page table now forgets only the leaves in which the append has a version. The other entries stay exact, since they lack no change.
The floor still rises, so pages without an entry are searched for in the layers until the tails have been loaded again.

Expanding a drop into the memtable would spare it both waits. It was not built: large drops and full tenants would still have to be
written through, so there would be two ways to drop. A drop still makes all image layers count as changed in the price of the next images.

## Changed pages

A list of recent commits in memory would answer fastest, but every append would pay for it, and a new owner would have none.
So the answer comes from the memtables' directories, and for older log from the layers' tables. A request looks at every page
of each memtable or table that overlaps its stretch. A table has only the first position of each run, which is why a list may be too long.
