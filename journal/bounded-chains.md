# Bounded chains

## The problem

A read applies every record of its page since the last base. A log need not have images, and a page
can change thousands of times a second. The aim is at most 128 records at p99, at any retained position.

## The options

The first two were rejected by reasoning, and not built.

- **Images by compaction alone.** They come every few flushes and cover whole ranges, so they cannot
  bound a page that changes thousands of times a second.
- **Cutting at flush only.** That bounds the files, but leaves reads of the open layer unbounded, and
  most reads are there.
- **Cutting in the open layer, and again in merges.** Chosen. The 112th record of a chain is replaced
  by the page itself, and the flush writes that like any other record. A page that gets a few records
  in each of many flushes escapes this count, so merges cut at 120.

## Measured

`bench/workloads/chains.toml` at a fifth of its rates, once each, with the cuts switched off by a
temporary patch. Each run had 1,828 MB of log, setup included. The machine was badly overloaded, so
only counts and bytes are given. A p99 is rounded up to its bucket.

| Cuts | Records a read, early: mean (p99) | Late | Flushed | Stored at the end |
|---|---|---|---|---|
| None | 4,621 (over 8,192) | 24,187 (over 8,192) | 943 MB | 1,504 MB |
| In the open layer | 25 (112) | 27 (112) | 1,236 MB | 1,841 MB |
| And in merges | 26 (112) | 28 (112) | 1,182 MB | 1,788 MB |

Without cuts 63% of the reads failed, and the row counts only those that ended. With them, 99.9% of
reads applied 128 records or fewer, and none over 256.

So on a log with no images at all, the cuts add 25 to 31% to what is flushed, which is 3 to 4 KB for
each of 74,000, and about a fifth to what is stored. The last two rows differ only by noise, since no
page here trickles for long enough to need a merge's cut. The test
`a_read_of_a_page_that_trickles_applies_at_most_128_records_at_any_position` has such a page.

## What went wrong

At first a background job made every cut. Its tests passed, because they gave it turns. At the
workload's full rates on the overloaded machine it fell behind, reads grew dearer and left it still less
time, and flushes that would not wait for it saved the long chains for good. Reads applied 2,632
records on average early and 4,375 late, with a p99 over 8,192.

Now the append makes the cut itself whenever the page can be built from memory, as a hot page can. At
the full rates the mean was then 33 early and 32 late, and the p99 112 in both. That run was still
short of cores: the tool itself fell 10 s behind, and 36% of its reads failed.
