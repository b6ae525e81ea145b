# Bug: a cut raced the copy of a memtable's directory

**Found** by reading the code, before any version with it was released. No run had shown it.

A memtable of over 4,096 pages copies its directory in slices, without the writer's lock, on the
rule that only the append changes entries. [Segments](../memtable-segments.md) broke that rule: a cut
now needs a place after its entry's last record, and a deferred cut of the newest entry makes that
place itself, from the background job. The copy could then keep the page's earlier tip, or the word
of one tip with the room of the other. The page's next record was written over the cut's published
segment, or beyond the page's room into another page's records, which a flush would have saved.

| Option | Result |
|---|---|
| Place the cuts before the copy | Wrong within a long append, whose entry may not have ended. |
| Skip a cut that comes during a copy | Its chain would stay long. |
| **Copy the pages that were due again, and publish the directory, under the lock** | One more lookup for each such page. |

`a_cut_that_is_made_while_the_directory_is_copied_is_not_written_over` makes the cuts at every
point at which the copy yields. The model checker had missed the race, since its directories are
too small to be copied in slices.
