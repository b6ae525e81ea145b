# An entry in parts was dated before it had arrived

## Who found it

An independent review of the manual and the journal, by a model.

## How it showed

`lsn-at` gave an undated entry in parts for a time at which only its first parts had been sent. A
restore to that time kept the entry.

## The cause

A stratum's time list lies in its first layer, which is uploaded when the first part arrives.

## The fix

The stratum's range of times in the index is now that of the last part, and a time list is clamped
to that range when it is read. A merge reads the list in the same way, so the time survives
compaction. Rewriting the first layer would have cost another upload of up to 64 MiB.

## The test

`an_undated_entry_is_dated_when_its_last_part_arrives` (`engine`).

## What it cost

No format changes. Entries that are already stored keep their times.
