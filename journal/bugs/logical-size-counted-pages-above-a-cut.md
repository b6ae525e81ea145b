# The logical size counted pages above a cut

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

One layer had one page at LSN 10, and 100 more at 20. A branch or a restore at 10 had 827,392
`logical_bytes`, and not 8,192.

## The cause

A cut shortens the last stratum and keeps its layers. `StoredPages` took every page of each layer's
table, whatever the stratum's end.

## The fix

It takes only the pages that have a version at or below the end of their stratum. Drops use the same
list, so they no longer write zeros for the others.

## The test

`the_logical_size_of_a_branch_leaves_out_the_pages_above_its_cut` (`tidewell`, `promises`).

## What it cost

Counting pages and expanding a drop read one more column of each table.
