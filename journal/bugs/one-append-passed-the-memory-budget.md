# One valid append took a server past its memory

## How it showed

One append of 64 MiB, with a patch of one byte to each of 4.8 million pages, took a server with `--memory-mb 500` to between 580 and
640 MB. Appends of several tenants at once passed budgets of 1,000 and 2,000 MB too. Under a kernel's limit the server is killed, and
the writer then sends the same append to the next owner.

## The cause

Back-pressure let in an append of any size while any room was left, on the grounds that its bytes were in memory already. But it took
nine times its size. All its parsed batches were kept at once. The memtable took up to 68 bytes for a record of 14, and its directory
existed twice while it grew. The flush and the retirement then each made a list of all pages, twice over. Only the memtable was
charged, and only as it grew, so any number of appends were let in together.

## The fix

**An append takes less.**

- A large append is parsed twice, and one batch is kept at a time. The first pass also estimates the number of pages, so that the
  directory is made once, at its final size (`memtable/footprint.rs`).
- A record of up to seven bytes lies in its slot, and a page's first run has no word for an older one. A version then takes at most 40
  bytes on average, beside a longer record.
- The flush and the retirement keep two bytes a page, and merge the pages as they need them (`memtable/sorted_pages.rs`).

**What it takes is reserved first,** in the same step that finds room for it (`write/admission.rs`).

**An append that does not fit gets a loan** (`write/overdraft.rs`). The largest still takes over 200 MB, and at 500 MB the budget for
log is 90 MB. To refuse it would break the protocol, and to count it against the budget would stop every other writer until it was saved.
So one append at a time is counted apart, in a memtable of its own, which is flushed and retired at once. Tenants get the loan in the
order in which they asked, and keep their places between attempts.

At first such a memtable was flushed like any other, into layers that wait in memory for their uploads. For five million scattered pages those
take 95 MB more. Beside a full cache, eight bulk writers and three more such appends that were waiting, the server then reached 525 MB. So a
memtable that is larger than the whole budget uploads its layers as it writes them, and keeps none. A very large append that is
waiting is also refused as `overloaded` once the process has had to cut its budgets, which frees its entries.

The append above now takes a server of 500 MB to about 300 MB. Three at once take it to 337 MB, and five take one of 2,000 MB to 1,174 MB.

## The test

`tidewell/tests/access/large_appends.rs` holds the kernel's high-water mark of a real server to 500 MB. It sends the largest appends
in several shapes, from several tenants, twice over, as JSON, and beside small appends. `tenant/tests/tenant/admission.rs` checks the
memory of a record, the one loan at a time, the order of turns, and that small appends go on.

## What it cost

A large append is scanned and hashed twice, and every append changes two more shared counters. Neither was measured. Large appends that
do not fit wait for one another, each until the one before is flushed, and each makes a flush of its own. A memtable that is larger than the budget
leaves no copy in the cache, so its pages are first read from the store, and in an outage it [keeps the loan](a-stuck-memtable-kept-the-overdraft.md). If a tenant stops asking while
it is first in line, the loan lies unused for 5 s. No format or frame has changed.

## Attempts to break it

An independent review sent the largest append to a server of 500 MB with 4,000 writing tenants. While the process had no room for it, it stayed first in line, and
kept another tenant's append of 21 MB out until its writer gave up, after 69 s. The first in line now goes to the back after 2 s without room
(`a_large_append_that_the_process_has_no_room_for…`). With its entries counted once, it got in, at a peak of 429 MB. 150 random histories of
appends that were refused, abandoned, detached or fenced, through outages, left no charge or loan behind (`tenant/tests/tenant/churn.rs`).

**One case stayed open.** When those 4,000 tenants each wrote 2 KB every 2 s, the process kept 220 MB beside its log, and the largest append was refused for
all the 70 s that it was tried. Such an append is now [written through](an-append-without-room-was-never-taken.md).
