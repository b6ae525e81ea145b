# A compaction held the table of each input, beside the memory that it counted for

## How it showed

A job over 72 deltas of 120,000 scattered pages each held 66 MB of tables, beside the 50 MB that it counted for. A job can have 128 inputs.

## The cause

Each input kept its layer's table from the first block to the last. Tables count as cache, but one that is held cannot be evicted.

## The fix

A scan needs a table only to find its first block and to learn where blocks lie. So an input now copies the offsets of its next blocks into an *excerpt*, as a read that waits does, and lets
the table go (`tenant/compact/scan.rs`). An excerpt takes at most a quarter of a window, and the input's two windows are smaller by that much together. When it is used up, the input asks for the table again.
A layer is read in at most 128 excerpts, so only one page's history of over 100,000 blocks makes an excerpt larger than that.

At most 16 inputs hold a table at once, as a turn opens them and while its buffers for output are still empty. After that only one does.

To plan fewer inputs would have needed each table's size in memory, which the index does not have, and would have written the same bytes more often. Plans and their scheduling have not changed.

## The test

`the_tables_of_a_jobs_inputs…` and `a_job_reads_every_block_of_an_input_whose_table_it_must_load_again` (`tenant/tests/tenant/footprint.rs`).

## What it cost

A window is up to an eighth smaller, and nothing is read ahead across the end of an excerpt. If the cache has evicted the table by then, it is loaded again.
With blocks of 4 KB that happens about once in 150 windows. With 24 inputs, an excerpt on a server of 500 MB covers about 30 MB of such blocks.
A job over 24 deltas that were only in the store made 1,488 GETs instead of 1,440, and one over 100 smaller deltas made 4,200 as before. Neither took more processor time.

## Attempts to break it

An independent tester ran jobs over 135 and 72 deltas, under evictions and errors of the store, at `--memory-mb 500`. All 162,000 pages that were read were exact, and the server peaked at 232 MB.

The same tester ran mixed faults with 18 kills at `--memory-mb 500`. All 4.4 million pages were exact, and the peak was 446 MB.
