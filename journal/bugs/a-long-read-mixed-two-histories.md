# A long read returned halves of two histories

## How it showed

One entry that was not durable changed 257 pages. Its owner was replaced during a read of them all, and the next writer saved
another entry at that position. The one batch had page 0 from the lost entry, and page 256 from the saved one.

## The cause

A read of more than 256 pages is made in parts, and each part retried by itself. Nothing compared their generations.

## The fix

Each part keeps its generation, and whether its position was durable. A part that was not durable, and came in a lower
generation than another, is read again until none is left. A durable part is the same in every later generation.

## The test

`stale_routes::the_pages_of_one_long_read_are_from_one_history`, and `a_part_of_a_long_read…` in `client/tests/scripted/stale.rs`, which fixes the order.

## What the fix cost

A long read above durable that spans a change of owner reads some parts twice.

## Attempts to break it

An independent review went through the orders of durable and undurable parts, generations and incarnations by reading, and found no gap.
