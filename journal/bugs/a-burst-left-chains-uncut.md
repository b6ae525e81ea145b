# A chain that grew long during a burst of reads was never cut

## How it showed

1,000 records were written to an evicted page during a burst of reads. Minutes after the burst, a read of the page still applied all of them.

## The cause

[An earlier fix](repeated-cuts-kept-the-disk-busy.md) began no cut that needs files during a burst, and forgot those cuts. Only a merge would have made them,
and an idle tenant has none.

## The fix

Such a cut is postponed in its memtable, and is made when the burst is over. No cut reads the disk during a burst, as before.

A burst can outlast the memtable. A flush that leaves a postponed cut unmade therefore notes its stratum, which is later merged with nothing else (`tenant/compact/uncut.rs`).
That waits until the burst is over, the tenant has no other job due and no job on the server waits for memory. It is not done if another merge has taken the stratum meanwhile.

## The test

`a_chain_that_grew_long_in_a_burst_of_reads_is_cut_afterwards`, `a_chain_that_was_flushed_uncut_in_a_burst…` and `a_flush_whose_postponed_cuts_were_all_made…` (`tenant`).
`late_cuts_are_exact…` guards the new merges.
The first used to pause compaction and count the cuts made in memtables. Its memtable is flushed by age within the burst, so only a cut during the burst could have passed that.
It now lets compaction run, and counts the records that a read applies. The seeds of the earlier bug are in `reads_recover_in_time_after_a_spell_of_a_slow_disk`, and none of 391 overload runs of the simulation relapsed.

## What the fix cost

Each flush that was left uncut is read and uploaded once more, at the pace of a compaction.

## What remains

The notes are only in memory, and a tenant keeps the newest 1,024. A new owner makes the note again when a read applies 240 records from one file that an earlier owner wrote
(`a_chain_that_an_earlier_owner_left_uncut…`). Its own files do not count, so a chain that no merge can cut is tried once by each owner, and not for ever. That costs a read one count for each record from a file.

The first read therefore still finds the chain long (`a_chain_that_was_flushed_uncut_is_cut_although_its_owner_ends_first`). Two ways to cut it before any read were considered, and not built.
A field in the index is a new format, which earlier servers could not attach, for a fault that changes no answer. To look through the tables after each attach would make every idle tenant read the store after a restart.

## Attempts to break it

An independent review ran late cuts [beside abandoned merges and faults of the store](merges-kept-a-tenant-from-its-images.md#attempts-to-break-it), and found no wrong byte and no work that was repeated for ever.
By reading, it noted that a late cut is tried once: as in any merge, it is done without if the start of its chain cannot be read within 5 s.

An independent tester tried the cut of chains that an earlier owner had left, at `--memory-mb 500`. They fell from up to 3,561 records to 120, and all 180,000 pages that were read were exact.
The same tester ran mixed faults with 18 kills at `--memory-mb 500`. All 4.4 million pages that were read were exact, and the peak was 446 MB.
