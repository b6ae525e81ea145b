# Exact times: entries carry them, and layers list them

## The problem

SQLite's `?at=` opened a database as it had been 17 minutes before, and brought back 227 of its 239
rows with no warning. Every clock was right. The root kept at most 256 stamps of commits and thinned
the old ones, so an answer could be too old by a tenth of its age.

A stamp also recorded when a commit became *durable*, which its own proposal cannot know. The server
guessed that afterwards from its clock, the store's `Date` and the root's `Last-Modified`. That took
pending stamps, a doubt on each stamp, a record of clock steps, a second commit after a slow one, and
an operator's flag. Five kinds of wrong answer and one needless refusal
[could not be fixed](bugs/lsn-at-cannot-know-the-time.md), because two different histories showed a
server the same inputs.

## The decision

We changed the question. `lsn-at` now asks which entry was last *dated* at or before T. The date is
data: the writer gives it, or the owner reads its clock once at ingest. Nothing is inferred later.
[protocol.md](../docs/protocol.md#times) has the rule, and [formats.md](../docs/formats.md) the bytes.

Retention still goes by the stamps of commits and by measured time. If it used entry times, one writer
with a clock in 1970 would erase a tenant's history. A stamp that only serves retention may be late
at no risk, so an attach simply stamps the last commit with its own time. `clock.rs` went from 336
lines to 104.

## Where the times are kept

Only the last of these was built. The figures of the others are estimates.

| Option | Cost |
|---|---|
| More stamps in the root | At 50 commits a second, one stamp for each is 130 million in 30 days, in an object that every commit rewrites. It still cannot tell the entries of one commit apart. |
| A time on every version | It makes every block that a page read loads larger, and a search has to read a whole stratum. |
| A list in the layer's table | A writer that appends every millisecond adds 2 KB a second to what a cold read fetches, and to the cache of tables. |
| An object of its own for each stratum | One more PUT for every flush, which doubles the cost of a small commit. |
| A list with a directory, found through the table | A search reads at most a few blocks, but a search and each input of a merge need three reads in series. |
| **Self-delimiting blocks at the start of the first layer** | One read of 16 KiB covers up to about 8,000 runs. A longer list is read to its end, in windows of up to 1 MiB. |

A run takes 2 bytes when its position is under 128 above the last and its time within 63 ms. The
shortest list takes 19 bytes. The table gains three lengths on disk, and 8 bytes in memory. The index
has each stratum's lowest and highest time, so a search reads one list, or at most three if times are
out of order. The worst case is a large stratum of tiny entries that each have another time: a search
then reads about 2 MB for each million entries. If that matters, add the directory.

## Times that are out of order

| Option | Why not |
|---|---|
| Refuse an append whose time falls | A clock that steps back by a millisecond would stop the writer, and one entry dated a year ahead would stop it for a year. |
| Raise each time to the highest before it | One entry dated a year ahead would silently hide every later entry from `lsn-at` for a year. |
| Answer with either position | Either can lack rows or have too many, with no warning. That was the original complaint. |

So the times are stored as given, and a time that could mean two positions is refused with both. One
wrong time causes such refusals until its entry is below the horizon.

## Other choices

- **The time is flagged by the top bit of an entry's count.** An entry without one has the bytes and
  the digest that it had before, so stored marks stay valid.
- **`Entry` has no new field,** since that would break every program that builds one. `Entry::at`
  wraps it.
- **The root keeps the end and the highest time of the last stratum that was collected.** Otherwise
  an idle tenant whose deltas have all expired could not answer `now`. If that stratum's times were
  out of order, a time below its highest is `below_horizon` even where the horizon would be right.
- **Old stamps keep their times.** A pending stamp gets the time of its proposal, by which its entries
  had been ingested. So copying a bucket before the upgrade moves no answer.

## Wrong guesses

- I expected merges not to notice the lists. A test of 128 small inputs behind a store with 700 ms of
  latency demands fewer than 24 deltas after three minutes, and its three tenants had 33, 38 and 38.
  Each list had cost a read of its own, although a layer of up to 16 KiB is read whole with its table.
  Taking the list from that read gave 28, 33 and 28.
- The rest came from counting the list towards the size at which a layer ends. With tiny layers, the
  first then held only one page. Without that the test passed.
- I expected SQLite to need only a time on its commits. Its lock entries need one too, or two clocks
  would alternate in one log. And since an answer may now lie above the durable position, the extension
  has to check that the generation has not changed, and a `read` token has to wait for the save.
