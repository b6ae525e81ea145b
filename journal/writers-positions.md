# What a writer's choice of positions may do

A token to write was meant to be unable to destroy history. But the writer chooses its positions, and two things
depended on them. Under retention by positions, one entry at 2^63 moved the horizon past all earlier history, and
compaction deleted the objects within seconds. And since positions only rise, one entry at 2^64-1 ended the log of any
tenant for good.

## The horizon

| Option | Verdict |
|---|---|
| Limit the gap between entries | It only sets a price. With gaps of at most 2^32, a retention of 10^12 positions falls to 233 entries. |
| Count bytes of log in place of positions | The writer chooses those too. |
| Remove retention by positions | It is safe, but takes away the only setting that follows the volume of the log. |
| Also keep a minimum period | Chosen. Time is the one measure that the writer does not control, and the index already records it. |

The minimum is part of the tenant's settings, so that it moves with the index and no server's flags can shorten it. The
default is 7 days, also for indexes that were written before it existed. An operator who finds a writer gone wrong
within that time sets retention by time, and loses nothing. A busy tenant that used to keep less than a week now keeps
more, until its operator sets a shorter minimum.

## The end of the log

A lower ceiling would only move the end. A limit on every gap would break the data model, in which positions may be
another system's, such as byte offsets or nanoseconds. So the limit belongs to the token and not to the log, and applies
only above 2^63: a writer gets 4,096 positions for each byte that it appends there. Using up the remaining 2^63 positions
then takes 2 PB of log.

A writer can still jump to 2^63, as it can write any other nonsense. The history below the jump stays readable and the
log takes further entries, but a database that dictates its own, lower positions cannot continue in that tenant.
