# A cut between two entries is listed as a commit

## Who found it

The check of branches, by a model.

## How it shows

A parent has entries at 10, 20 and 30. A branch at 15 lists commits at 15 and 10, and `lsn-at` can
give 15. The pages at 15 are those at 10, so no read, branch or restore gets wrong bytes.

## The cause

A time list has one run for all consecutive entries of one millisecond, and gives only the run's
end. A cut shortens the run in which it falls.

## What was tried

Leaving out the shortened run removes the false commit, and also a true one: if 20 and 30 have the
same time, a branch at 20 no longer lists 20. A restore to that time would then lose the entry,
which is worse.

No rule on the list alone can do better. The logs (10, 20, 30) and (10, 15, 20, 30) have the same
time list if their later entries share a millisecond, and need different answers at 15. A fix must
either store every entry's position, or read the whole stratum during the cut and record its last
entry in the index. Both change a format, and neither was built.

## The fix

The index records where its history was cut, and `commits` marks those positions as branch points. The
record outlasts merges, which keep the shortened run, and passes to further branches. A cut that met an
entry is marked too, since nothing tells the two apart. A cut at the end of the log is not.

## The test

`a_cut_between_two_entries_is_not_listed_as_a_writers_commit` (`promises`).
`a_cut_at_an_entry_is_listed_although_the_next_entry_had_the_same_time` fails under the attempt
above.

## What it cost

A few bytes of the index for each cut above the horizon, of which it keeps the last 256. Cuts that
earlier versions made have no record.
