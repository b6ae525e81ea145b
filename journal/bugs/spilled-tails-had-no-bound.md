# A page's spilled tails had no bound

A tester, which was a model, found both symptoms, and a review of the design found the cause by reading.

## How it showed

256 pages were read once from the store, and then patched by 100 commits while the cache was full and nobody read them.

- Eight concurrent reads of those pages took a server of 500 MB to about 1,000 MB.
- On a disk of 2,000 reads a second, one read of them was `unavailable` however often it was repeated. Each page took 106 reads, all
  pages advanced together, and the limit of 10 s discarded their progress.

## The cause

Each shedding added a link to the page's chain in the spill log, and only a finished read shortened it. A miss held every link until it
had the base, with no loan of memory.

## The fix

A place counts the tails beneath it, in three bits that aligning the log's records has freed. At four tails the page joins one queue of the
server, from which eight tasks *fold* chains: each reads one at the priority of background work, and spills the result as one base. An eighth tail
is not spilled, so that page goes back to the layers. A miss borrows the memory for its whole chain first.

We first wrote only the limit, with no folding, and dropped it before it was built. A page that is written four times between two reads would
then go back to the store. With equal rates of reads and sheddings that is one miss in 16 of a scattered hot set, and the manual promises that reads at the tip need no store.

## The tests

`a_spilled_page_takes_a_few_reads_of_the_disk_however_often_its_tail_was_shed`, in the engine's `scattered.rs`, a unit test of the limit in `spilled_tails.rs`, and the tester's two scripts, which are now in `testing/regressions`.
In one run each, the eight reads left the peak at 441 MB, and the read of the slow disk was answered at once, with 558 reads of the disk.

## What it cost

A page that is written and never read again costs five reads of the disk and the write of one base for every four sheddings, for as long as it
keeps its place. We have not measured that on `large.toml`. A page whose fold is three sheddings late needs the store if its deltas were written around the disk.

An independent test saw that both scripts had stopped shedding tails, once [a tenant kept all its tails or none](../surviving-a-surge.md). They now crowd one out first, and assert that tails were spilled.
Both hold, but their reads then took 80 to 150 reads of the disk for each page, and the one on the slow disk succeeded only at its second attempt. So those pages had probably lost their places
and came from the layers, which the paused compaction had left 100 deep. The Rust test is the better evidence for folding.
