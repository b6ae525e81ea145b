# Dropped ranges and changed pages

A SQLite database that had shrunk to one page kept 121 MB in the bucket, and its deleted rows stayed readable,
because the log could not say that pages were gone. A replica also had to discard its whole cache after each
commit of another writer, because it could not ask what had changed.

Only the chosen designs were built. The others were judged by reading the code, and nothing here has been timed.

## Drops

| Option | For | Against |
|---|---|---|
| Range tombstones in the layers, as first planned | A drop costs the same at any size, and can wait in a memtable. | Memtables, tails, cached bases, packed answers, cuts, merges and both kinds of image job must each apply them. One that forgets brings deleted data back, and may make that durable. |
| Ranges in the index, which end a read's walk | No new layer format. | Reads, cuts and image jobs must still apply them, and the root grows with each drop. |
| **A base of zeros for each stored page** | Nothing that reads changes, so branches, backups and scrub are right as they are. | The work grows with the stored pages in the range. |

The expansion needs a fixed set of layers, and output that is larger than its input. Writing through has both, so an append with a
drop goes that way. The price is a durable commit and the tenant's cached bases. Ingest looks for a drop only in
a record that the redo has refused, so other log pays nothing.

The zeros are an ordinary packed image. A record kind of their own would be smaller, but every fast path expects a base to be packed.
A table cannot tell such a base from any other, so a range that is dropped again before the next images gets its zeros again.

Zeros are tiny beside what they hide, so the planner, which weighs expired deltas against images, would never have folded them.
Each stratum therefore counts its dropped pages, in the field that was reserved for a logical size. No logical size is kept.

## Changed pages

A list of recent commits in memory would answer fastest, but every append would pay for it, and a new owner would have none.
So the answer comes from the memtables' directories, and for older log from the layers' tables. A request looks at every page
of each memtable or table that overlaps its stretch. A table has only the first position of each run, which is why a list may be too long.
