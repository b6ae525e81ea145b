# A merge took a tenant to 22 times its limit

## Who found it

An independent test of the engine at high rates, by a model. The model that fixed it found the same
fault in memtables.

## How it showed

A tenant with a limit of 10 MB made 32 commits, which each added to a counter 100,000 times. After a
merge it stored 227 MB. With one addition in each entry, flushes alone took a tenant to 2.4 times
its limit.

## The cause

A cut stores a whole page after about 120 records, however small they are. A merge also cut in the
middle of entries, where no read can ask for the page. No cut was counted before its commit.

## The fix

A merge keeps a running page through an entry, and cuts after that entry's last record, as ingest
does. Every cut, in a merge or a memtable, reserves a page's worth of the tenant's room until its
commit. Cuts may take half of the room that is left, and are otherwise not made. WAL that an earlier
owner may have acknowledged is taken regardless.

## The test

`a_merge_cuts_only_at_the_ends_of_entries`, `a_merge_cuts_only_within_the_tenants_room` and
`the_cuts_in_memtables_count_against_the_room` (`tidewell-engine`, `tenant`).

## What it cost

A merge's cut now follows its record instead of replacing it, and takes the log's lock. Near its
limit, a tenant keeps longer chains, which are slower to read until a later merge or new images. An
append that lacks only the room that a merge has reserved is `overloaded` until that merge ends.
