# An entry that fitted was refused as full

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

An entry in parts that stores 1.3 MB was `full` on an empty tenant of 5 MB. SQLite was refused a
transaction that stores 15 MB, with 135 MB free.

## The cause

The earlier parts counted at the length of their WAL, although the limit is on compressed layers.

## The fix

A part counts as its layers once it is uploaded, if those are smaller. A part that finds no room
waits for the earlier uploads, and is `full` only if they leave none.

## The test

`parts_count_against_stored_bytes_as_they_are_stored` (`tidewell-engine`, `tenant`).

## What it cost

Near the limit, parts are uploaded one at a time, and one that cannot wait is `overloaded`.
