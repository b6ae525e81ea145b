# `lsn-at` dropped small doubts, and stayed too old after a clock was right again

## How it showed

In each of these, `lsn-at` gave a position that was too old by far more than a tenth of the time's age, and did not refuse:

- A server's clock stepped 30 s ahead and came back. The commits of the next hour were found 30 s late.
- Both clocks were 10 minutes ahead at a start, and were put right. A busy tenant's commits were then found 10 minutes late.
- One clock crept 10 minutes ahead, by a second from each commit to the next.
- One clock was 50 s ahead.
- A commit got no date, and the next owner dated it 20 s later.

## The cause

A doubt of under a minute was not recorded. And the earliest time of a commit was taken to be the previous stamp plus the time measured since. So a stamp that was late
and not in doubt vouched for the next, however wrong the clocks had become or had turned out to be.

## The fix

Commits are dated as before, and only the refusals have grown.

- A doubt is recorded from 5 s on.
- A commit may be as early as the earlier wall clock says. The previous stamp overrules only a clock that is over 15 minutes behind it.
- `lsn-at` holds the stamps against the clocks as they are now. A stamp that is later than the present less its measured age is in doubt. That needs no commit, and ends with the fault if it is the clocks that are behind.
- The doubt of any later stamp counts, and not only that of the next.

Believing at once a clock that comes back from a small step was rejected. A machine that is suspended for 30 s and then has its clocks set back sees the same, and its answers would have become too new.
It would also have done nothing for a clock that was ahead from the start.

## The tests

In `remote/tests/remote/retention/dating.rs`: `a_small_step_ahead_that_was_undone…` and the five after it. `random.rs` judges random histories by the true time.

Three tests changed. Two had demanded an answer where the same inputs also fit a history in which that answer is too old: `nor_is_one_that_the_store_dated_before_it_was_sent`, and
`a_new_owner_whose_clocks_are_behind_keeps_the_dates…`. They now take the refusal, and demand the same exact answer once the time is old enough.
In `no_position_is_too_old_after_clocks_that_were_ahead…`, the doubt begins in the true second of the commit, and no longer one later.

## What it cost

Availability of `lsn-at` for recent times. While the clocks differ by 5 s or more, the times just after each commit are refused until they are ten times as old as that difference. After a clock
has been set back by that much, the same holds for the commits of the next hour. The format is unchanged.

## Attempts to break it

An independent review gave busy tenants a steady skew. With 10 s, times were refused up to an age of 129 s, and with 60 s up to 681 s, since a stamp inherits the doubts of those that are dropped before it.
Older times were answered, and 9,000 more histories of `skewed.rs` gave no position that was too new. With right clocks, it found refusals only [after late replies](late-reply-set-the-clock-back.md).
