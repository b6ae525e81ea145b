# `lsn-at` cannot know a time that every clock gets wrong

This is given up, because no fix exists. Each case below has two histories in which every server gets the same inputs, so it must give the same answer. In the
right-hand one every clock is right and the promise demands that answer, so a refusal is no way out either.

## Both clocks are wrong from a start

The tenant's last commit, of position 10, is on day 1. A server starts, and both of its clocks say day 10. It commits position 20, and is asked for noon of that day.

| | Clocks behind | Clocks ahead | Clocks right |
|---|---|---|---|
| The true day of the start | 20 | 2 | 10 |
| The right answer for noon of day 10 | 10 | 20 | 20 |
| The right answer for noon of day 5 | 10 | 20 | 10 |

The index, both wall clocks and the monotonic clock, which starts anew, read the same in all three. So the answer for day 10 is too new in the first, and that for day 5 is too old in the second.

A later correction does not tell the first from the third. If it comes between two processes, it looks like time without an owner. If a process sees it, it looks like a machine
that was suspended for 10 days and whose clocks were right throughout. A step *back* is never innocent, so a process that sees one [refuses](bug-lsn-at-hid-its-doubts.md) the times in doubt.

## The store's clock is behind only while a commit is held up

A commit is sent at second 0, and the owner crashes before it stores another. The next owner finds a `Last-Modified` of second 2, and a store whose clock is right.

| | The store's clock stepped | Clocks right |
|---|---|---|
| The commit landed at | second 10, while the store's clock was 8 s behind | second 2 |
| The right answer for second 9 | the old position | the new position |

A store that dates a root at second 2 and makes it visible at second 10 is the same case.

## One clock is a little ahead from a start

A server starts, and its clock says second 50 while the store's says second 0. It commits, and is later asked for second 40.

| | The server's clock is ahead | The store's clock is behind |
|---|---|---|
| The commit landed at | second 0 | second 50 |
| The right answer for second 40 | the new position | the old position |

Here one clock is wrong in both histories, so the server could refuse, and it does once they differ by over a minute. A lower limit would refuse times on
sound machines too, since a reply that is slow makes the store's clock seem behind by as much. So the older position is given, which was at least durable by then.

## What was done

- **No history is lost by either.** Expiry needs the period to have been [measured](bug-clocks-ahead-from-a-start-erased-history.md) too
  (`commits_that_clocks_dated_too_early_from_a_start_keep_their_period`).
- **Clocks that are behind go unnoticed less often.** They must be later than the last commit of any kind, and an idle owner now commits daily while it has history to expire
  (`clocks_that_start_behind_an_idle_owners_last_day…`).
- **The second case needs a step during the commit,** and one that is smaller than its delay. [A lag from before it is stored](bug-store-lag-was-forgotten.md).

## The tests

The four in `remote/tests/remote/retention/known_issues.rs` are expected to fail.

## Attempts to break it

An independent review checked the tables, and added the third. The first holds when every clock is wrong together, as with one bad source of time. If the controllers' or the
clients' clocks were right they could serve as a further witness, but servers do not ask them.
