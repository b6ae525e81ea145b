# Unfinished entries filled the bucket past both limits

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

A tenant had limits of 10 MB and 100 KB/s. Its writer retried an entry whose second part was `full`.
In 13 s, 493 MB reached the bucket, and stayed there while the usage showed 0 bytes.

## The cause

Only a commit was charged to the rate. The layers of an entry that was given up were left to the
next sweep, 12 to 24 hours later, and nothing counted them.

## The fix

A part is charged when it is taken. A tenant that has a limit on stored bytes is swept a second
after it gives up an upload, and begins no further upload while two wait for their sweep. This
covers entries that are refused, replaced or forgotten, and whole appends that are written through.
The case now leaves 3 KB. See [the design](../one-check-for-limits.md).

## The test

`entries_that_are_refused_or_replaced_do_not_pile_up_in_the_bucket` and
`the_parts_of_an_entry_that_is_never_finished_count_against_the_rate` (`tidewell-engine`, `tenant`).

## What it cost

Five listings for an abandoned append of such a tenant, at most once a second. A writer pays the
rate for parts that were taken in vain. If the sweep fails, as on a store that refuses deletions,
the tenant goes on writing and
[the sweep is repeated](abandoned-parts-outlasted-a-fault.md).
