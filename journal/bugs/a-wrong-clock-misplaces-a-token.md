# A wrong clock gave a token to the wrong tenant of a name

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

With a slow clock on the server, 14 of 15 tokens from the last second before a deletion read the
next tenant. With a fast one, a token from just after the creation stayed refused.

## The cause

`Succession::now_ms` clamped the server's time to the leader's in whole seconds, and allowed a lead of
2 s.

## The fix

It takes one of the two precise clocks, and the store's coarse one only chooses between them. That is
the server's, unless the leader's is over a second nearer to the store's.

## The test

`a_server_whose_clock_alone_is_wrong_dates_a_change_by_the_others` now demands the leader's exact time.

## What it cost

Nothing.

## What remains

The store's clock cannot show an error of under 2 s, so a server's is believed within that.
