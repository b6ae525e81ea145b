# Unmodified PostgreSQL runs on a file system in a tenant

## The problem

Those who want a page server mostly want it for PostgreSQL, and only SQLite ran on Tidewell. Stock
PostgreSQL has no hook for its storage, and a patched one has to be kept up for every version.

## The options

- **A FUSE file system, with `pg_wal` inside it.** This was chosen. The page server needs no change. A
  prototype of 1,100 lines passed the regression and isolation suites of 15 and 18, and lost no commit
  in 48 crashes.
- **`LD_PRELOAD`** needs no device, but still needs a daemon for PostgreSQL's processes to share. The
  server imports about 60 file functions, and one that is missed writes to a local disk silently.
- **Ingesting PostgreSQL's WAL** is unsound with a stock compute that discards its writes. Redo resets
  a row's command id, some index builds write pages before they log them, and unlogged tables have no
  WAL. It was estimated at 25,000 lines, and its commits would be no faster.
- **Posing as a synchronous standby** would spare VACUUM its waits. But PostgreSQL reports a commit
  whose wait for a standby is cancelled as a success.

None of the last three was built.

## The invariants

1. Every entry is a cut through all files, so each LSN is a state that `kill -9` could have left.
2. No cut falls inside a relation's page, which makes `full_page_writes=off` safe.
3. A sync waits for the bucket only if an outsider may hear of it.
4. A written page stays in memory until it is durable, and fetches name the mount's own durable LSN.
5. A primary first makes an entry with a random name durable.
6. The mount and PostgreSQL end together.
7. Inode numbers are never reused, and garbage is dropped in batches.
8. What PostgreSQL discards at a start stays out of the tenant.

## Where it departs from the prototype

**Half a page is held back, and the cut goes on.** The kernel splits writes of 8 KB. The prototype
made no cut while any page was half written, so one slow or killed backend stopped every commit. The
first part now waits in its inode, where readers see it and cuts do not. Readers must see it, or the
kernel could cache the page's old bytes between the parts.

**Page numbers have three zones.** With `inode << 24 | block`, every file has a leaf of the server's
page table to itself, and most of PostgreSQL's files have under four blocks. The zones put the first
blocks of 32 neighbouring files in one leaf. An extent allocator would be denser still, but needs a
block map, a free list, and care about reuse before a drop is durable.

**A file has two lengths in blocks.** The prototype zeroed a truncated file's old blocks when it grew
again, all in one entry, which could pass the 64 MiB of an append, and never freed them otherwise. A
truncation now only lowers `valid_blocks`. The rest is garbage like a deleted file, and a hole is
filled in steps that wait for room.

**A WAL file's sync waits only for that file's writes.** Recycling a segment syncs it twice under a
lock that the backends need, and neither sync has anything to wait for.

**A new database is made locally and imported.** The label comes in the last entry, so a crash in
`initdb` or an import leaves no database, and both take one path.

**A refusal makes commits wait.** The prototype exited on any error. A full tenant or an expired token
would then lose the asynchronous commits, although the writer could have kept them.

**No setting is stored.** An export that carried `full_page_writes=off` to a local disk would be
damaged by its first power cut.

## What went wrong

The first round of crashes hung after it had killed the postmaster. The assumption was that the
backends would notice and end. One panicked on the vanished mount while it held the WAL's lock, and two
others waited for that lock for ever, since only a postmaster ends such waits. The supervisor now
kills what a postmaster leaves.

A killed command sometimes left its mount. With `auto_unmount`, `fusermount3` opens the mount when its
parent has gone, and unmounts only on `ENOTCONN`. A request that is under way while the connection closes
gets `ECONNABORTED` instead, as PostgreSQL's own did, which is the likely cause. A shell that waits on a
pipe now unmounts without looking, and removes the directory too.
