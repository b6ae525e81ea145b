# `lsn-at` gave positions that were too old, and did not say so

## How it showed

- A server started with both clocks a year ahead, and they were then put right. `lsn-at` found none of its commits.
- An index was copied back from a backup a week after its last commit. `lsn-at` missed that commit for the whole week.

In both cases a reader got an older database than it had asked for, with no error.

## The cause

A stamp held only the latest time at which its position can have become durable. An answer that was far too old looked like any other.

## The fix

Neither time can be known. The first server sees the same as one that started after a year without an owner, and whose clocks then went wrong. The second sees the same as if the
commit had been held up for a week. In those histories the older position is the right one. So the cure is a refusal.

A stamp now also holds the earliest such time, if that is over a minute before the latest. `lsn-at` answers `unavailable`, with the reason and the start of the doubt, if the doubt could make its
answer too old by more than the promised tenth of its age. It does the same while the next stamp is later than every clock shows.

[Measured time](clocks-ahead-from-a-start-erased-history.md) keeps the doubts few. A commit that meets wrong clocks gets a stamp all the same, and is dated once they are right, by the time then
less what has been measured since. And an idle owner's commit stores the last stamp within 10 minutes of its attach, or within a day later on, after which a copy of the index changes nothing.

## The tests

`remote/tests/remote/retention/dating.rs`, and `a_time_whose_position_is_in_doubt_is_refused_with_the_reason` (`tenant`). The two expected failures demanded the newer position, which
would be too new in the other history. They now demand the refusal. So does `stamps_that_an_earlier_process_left_in_the_future…`, which had asserted the older position.

## What it cost

A field for each stamp. Some times are refused whose answers would have been right: those during a commit that was held up for over a minute, if its owner ended just as it landed,
and recent ones while one clock is over a minute *behind*, which cannot be told from the other being ahead. A commit that takes over 30 s is followed by a second one.
The library retries such a refusal until its deadline. An error of under a minute was still taken for skew, which needed [another fix](small-doubts-were-dropped.md).

## Attempts to break it

An independent review got the refusal with clocks that were right. A commit was held up for 5 minutes, and the tenant then moved or was restarted before its next commit, which
could be a day away. The owner now commits again a second after any commit that took over 30 s
(`no_time_is_refused_after_a_commit_was_held_up…` in `tenant`). With that, random histories of slow commits, lost replies and changes of owner meet no refusal
(`retention/sound.rs` in `remote`). If the owner ends within that second, the root still looks like a copy, and `no_time_is_refused_if_the_owner_ends…` is expected to fail.
