# The first of two writers that shared a flush got `conflict`

## Who found it

An independent test of the client libraries, by a model.

## How it showed

Two writers took turns under a `WriteLock`, and then both flushed. Both entries were durable, but
the first writer was told `conflict`.

## The cause

The writer took any mark beyond its own end for another history. It then also discarded WAL that the
second writer would have needed after a crash.

## The fix

A writer that sees a longer WAL takes no more entries, but keeps its own. They count as durable if
the generation that acknowledged them has saved more, or if a flush through their end succeeds. The
writer fails if that flush is a `conflict`, and resends them if the server loses them first.

## The test

`a_flush_succeeds_although_another_writer_has_continued_the_log`, and the two tests after it
(`tidewell-client`, `scripted`).

## What it cost

A writer that meets a rival's longer WAL stops one round trip later. It still says `conflict` if it
hears nothing until both the owner has changed and 32 more appends are durable, because no server
remembers its mark then. The error and the manual now say that its entries may have been saved.
