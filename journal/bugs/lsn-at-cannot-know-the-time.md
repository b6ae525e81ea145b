# `lsn-at` cannot know a time that every clock gets wrong

**Closed by [exact times](../exact-times.md).** These histories now pass, in
`crates/storage/engine/tests/tenant/times.rs`. This page describes the stamps that came before.

This is given up. Each case below has two histories in which every server gets the same inputs, so it must give the same answer. No position is right in both. A refusal is never
wrong, but in most cases one of the histories is everyday life with right clocks, so `lsn-at` would have to refuse nearly always. In two cases a refusal is possible, and was tried and
rejected for its cost: an index that is copied back within a minute, and clocks that were far ahead.

## Both clocks are wrong from a start

The tenant's last commit, of position 10, is on day 1. A server starts, and both of its clocks say day 10. It commits position 20, and is asked for noon of that day.

| | Clocks behind | Clocks ahead | Clocks right |
|---|---|---|---|
| The true day of the start | 20 | 2 | 10 |
| The right answer for noon of day 10 | 10 | 20 | 20 |
| The right answer for noon of day 5 | 10 | 20 | 10 |

The index, both wall clocks and the monotonic clock, which starts anew, read the same in all three. So the answer for day 10 is too new in the first, and that for day 5 is too old in the second.

Clocks that go wrong later are the same case, if nothing contradicts them:

| What happened | The history with right clocks that looks the same |
|---|---|
| Both step ahead. | The machine was suspended for that long. |
| Both step back, and stay there. | They were ahead from the start, and have been put right. A step must be believed in the end, or that server would refuse recent times for good. |
| The server's is behind from its start, and then the store's falls behind too. | The store's was ahead, and has been put right, or nearly. |
| The machine is suspended, and both then go back by as much. | They were ahead for a moment. If nothing reads them in between, nothing has happened at all. |

A later correction does not tell the first from the third. If it comes between two processes, it looks like time without an owner. If a process sees it, it looks like a machine
that was suspended for 10 days and whose clocks were right throughout. A step *back* is never innocent, so a process that sees one [refuses](lsn-at-hid-its-doubts.md) the times in doubt.

## The store's clock is behind only while a commit is held up

A commit is sent at second 0, and the owner crashes before it stores another. The next owner finds a `Last-Modified` of second 2, and a store whose clock is right.

| | The store's clock stepped | Clocks right |
|---|---|---|
| The commit landed at | second 10, while the store's clock was 8 s behind | second 2 |
| The right answer for second 9 | the old position | the new position |

A store that dates a root at second 2 and makes it visible at second 10 is the same case.

## One clock is a few seconds ahead

A server's clock says second 4 while the store's says second 0. It commits, and is later asked for second 2.

| | The server's clock is ahead | The store's clock is behind |
|---|---|---|
| The commit landed at | second 0 | second 4 |
| The right answer for second 2 | the new position | the old position |

The server [refuses](small-doubts-were-dropped.md) once the two differ by 5 s. But `Date` has whole seconds and takes time to arrive, so a right clock can seem 3 s behind. A lower limit
would refuse times on sound machines. So the older position is given, which was at least durable by then.

## A slow commit looks like a copy

A commit is proposed at second 0, and its owner ends before it stores another. The next owner finds a `Last-Modified` of second 300. Every clock is right.

| | The commit was held up | The index was copied back |
|---|---|---|
| The commit landed at | second 300 | second 0 |
| The right answer for second 200 | the old position | the new position |

The old position is too old in one history and the new position too new in the other, so only a refusal is right in both. It is needless in the first. Nothing that
the owner writes can part them: in an outage it can write nothing before the commit lands, and it can end at the moment of the landing. A missing floor marker
proves nothing either, since a backup that takes the markers before the index lacks it too. The marker's own date is renewed by a copy of both.

Under a minute, the same two histories get the old position and no refusal. So after such a copy, a time within that minute gets a position that is too old, until it is ten minutes old
and the promise allows that. This is a choice. Every delay has both histories, so some limit must remain, but it could be lower.

A limit of 5 s was tried, and it does make `an_index_that_is_copied_back_within…` pass. With right clocks, it refuses recent times whenever an owner ends just after a commit of 5 s, which is how owners
commonly end when the store or the machine is in trouble. And to keep a later move from doing the same, an owner must follow every commit of over 3 s with another. That can double the commits just when the store is
overloaded, and a flush must wait behind each. It was judged worse than an answer that errs on the safe side, for ten minutes, after a backup has been both taken and restored within a minute of the last commit.

## Clocks that were far ahead, and have been put right

A server sees both clocks step back by an hour, and commits. It dates that commit by the time from before the step, and refuses the hour in between for as long as the clocks
contradict that date. If the tenant then goes unmeasured for an hour, nothing contradicts it any more. The index is then the same as if the clocks had been an hour behind and been
put right, and in that history the date is exact.

The doubt could be stored in both histories, and it is for steps of up to 15 minutes. It is not for larger ones, because a stored doubt covers all the time that the clocks went back over.
One commit under clocks that were a year behind would have `lsn-at` refuse every time in the tenant's history, for good.

A milder rule was tried: to store the doubt unless the clocks are behind what an earlier owner's had reached. It makes `clocks_that_were_an_hour_ahead…` pass. But a single commit under clocks
that were 10 days behind then had `lsn-at` refuse 8 days whose stamps were exact, and still do so 10 days after the clocks were right again. Most of those refusals outlast the history that they cover, so restoring to those times is lost
for good. Three tests that demand those answers failed. What stays instead is an answer that is too old, and only until the time is ten times as old as the error.

## What was done

- **No history is lost by either.** Expiry needs the period to have been [measured](clocks-ahead-from-a-start-erased-history.md) too
  (`commits_that_clocks_dated_too_early_from_a_start_keep_their_period`).
- **Clocks that are behind go unnoticed less often.** They must be later than the last commit of any kind, and an idle owner now commits daily while it has history to expire
  (`clocks_that_start_behind_an_idle_owners_last_day…`).
- **The second case needs a step during the commit,** and one that is smaller than its delay. [A lag from before it is stored](store-lag-was-forgotten.md).

## The tests

Those in `remote/tests/remote/retention/known_issues.rs` are expected to fail, and so is `no_time_is_refused_if_the_owner_ends…` in `sound.rs`.

## Attempts to break it

An independent review checked the tables. The first holds when every clock is wrong together, as with one bad source of time. If the controllers' or the
clients' clocks were right they could serve as a further witness, but servers do not ask them.

A second review found that the proof for the needless refusal holds, and made the two attempts that are described above.
