# Freeing a dropped table stopped all commits

## How it showed

An independent test of PostgreSQL, by a model, dropped a table whose layer was lost. All commits then hung,
in that start and in every later one. Another model showed that dropping 64 GB on a cold server outlasts a short patience.

## The cause

All garbage was dropped at once, in an entry that also had commits. The server needs each layer's block
index for a drop, and the writer repeats a refused entry for ever.

## The fix

A drop is an entry of its own, of at most 256 MiB, and nothing follows it until its fate is known. If it is
refused or takes 5 s, a new writer sends an empty entry for the same LSN. The tenant takes one of the two, and
the marks tell which. `LogWriter::withdraw` could not be used, since it is certain only after `full`.

The inode table forgets pages only after their drop is durable. A write over garbage is sent as a whole page,
so it is right either way. Each failure halves the next drop, until a file that cannot be dropped is alone.
That file keeps its pages until the next start. After a drop, commits have the WAL for four times as long as it took.

## The tests

`commits_go_on_when_a_drop_needs_a_layer_that_is_lost` and `commits_go_on_while_a_drop_hangs` (`tidewell`,
`postgres`), and `a_large_file_is_dropped_in_bounded_entries_that_hold_nothing_else` (`tidewell-postgres`). The
model of the files now abandons a quarter of its drops. A drop that lands after it was abandoned has been
tried only outside the tests, with a store of 6.5 s.

## What it cost

A drop takes a PUT of its own, and space comes back more slowly. After dropping 1 GB, the slowest commit took
0.38 s before and 0.40 s after, in debug builds on a very busy machine.
