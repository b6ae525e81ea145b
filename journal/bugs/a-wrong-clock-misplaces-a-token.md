# A wrong clock gives a token to the wrong tenant of a name

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

With a slow clock on the server, 14 of 15 tokens from the last second before a deletion read the
next tenant. With a fast one, a token from just after the creation stayed refused.

## The cause

`Succession::now_ms` clamps the server's time to the leader's in whole seconds, and allows a lead of
2 s. This comes from reading.

## The fix

None has been tried yet. It could use the leader's milliseconds.

## The test

`slow_clock_lets_a_token_reach_the_next_tenant.py` and
`fast_clock_refuses_a_token_for_the_next_tenant.py`, expected to fail.

## What it cost

Nothing yet.
