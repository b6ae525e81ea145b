# `lsn-at` gave a position that was not durable by then

## How it showed

The store held an index's PUT for some seconds. Asked about a second within that time, `lsn-at` first gave the old position,
and the new one once the commit had landed. So SQLite's `at=` could show a transaction that was saved later than asked.

## The cause

A commit was stamped when it was proposed, and the same bytes are sent until they land, however long that takes.

## The fix

A position is stamped in memory when its commit is confirmed, and the next commit stores that stamp.

That alone would lose the time of the last commit at each crash or move, and an idle tenant's last commit would then seem to
be as new as the attach. A second commit for the stamp would double the PUTs, and still leave a window. So the proposal
carries a *pending* stamp, which answers nothing. The next attach replaces it by the later of that time and one second after the root's
`Last-Modified`, which is when the store took the commit. With no `Last-Modified`, it uses its own time.

## The test

`a_slow_commit_is_dated_by_when_it_landed_even_if_its_owner_then_crashes` (`remote`). The simulation now asks `lsn-at`, and
holds each answer to the true second in which the commit landed.

## What it cost

No requests. A pending stamp is stored as one that is 2^40 seconds in the future, so the index's version is unchanged, and
earlier versions pass over it. After a change of owner, the last commit may be dated up to a second later than before.

## Attempts to break it

An independent review found that a store whose clock stays a few minutes behind dated a slow commit by when it was sent, after a crash. The attach now
adds that lag to `Last-Modified` (`a_store_whose_clock_stays_minutes_behind…`). A lag that had been corrected by then [needed another fix](store-lag-was-forgotten.md).

An earlier version attached, read and committed on an index with a pending stamp, and gave no position that was too late.

Three seeds of the simulation had broken the rule *Times* after a jump of a clock. On that same code, rounding the stamp up mends all three. Another 4,000 fresh seeds passed.
