# A wrong clock at a start thinned out the record of earlier times

## How it showed

A random history found it, and a directed one made it plain. A tenant had a commit a day for 20 days. Its next owner started with one clock a year behind, and committed for half an hour. With the clocks right again,
`lsn-at` gave positions that were days too old for those 20 days, for good and with no refusal. Two clocks that were a year ahead did the same.

## The cause

A full timeline drops the stamp that leaves the smallest gap for its age. The age of a stamp that was later than the believed time was counted from the time for a new stamp, which is
thousands of years ahead while the clocks disagree. So the true stamps all seemed ancient, and went first. With both clocks ahead, they seemed a year old.

## The fix

A stamp's age is the larger of its measured age and its age by the believed time.

Two clocks that are a year ahead look like a year without an owner, after which the earlier stamps may rightly go. So if a gap is more than a tenth of its measured age, the whole gap is put in doubt.
`lsn-at` then refuses a time in that gap unless the clocks still make it old enough.

Going by measured age alone was rejected. The stamps of an index from before measured time would all seem new, and leave no room for later ones.

## The tests

`an_owner_that_starts_with_wrong_clocks_thins_no_earlier_time_unnoticed`, and the long histories of `random.rs`, in `remote/tests/remote/retention`.

## What it cost

A few bytes for each such stamp in the root. The format is unchanged.

## Attempts to break it

An independent review filled the timeline under right clocks, with up to 14 hours without an owner between runs of commits. No time was refused. Doubts add no stamps, so the root stays bounded.
