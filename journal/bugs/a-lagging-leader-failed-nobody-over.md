# A leader that kept lagging never failed a frozen server over

## Who found it

A model, by reading [the rule for a leader's own lag](repeated-registrations-never-ended.md).

## How it showed

The leader was paused for 0.6 s in every 2.6 s, and one server of three was frozen. Its tenant was still
not served after 75 s.

## The cause

Each lag of the leader excused every silence for another 4.5 s, without a limit.

## The fix

Lag no longer excuses a server that has been `silent` for 30 s. Others must have been well meanwhile, as
for any failover. In the same trial the tenant was now read after 42 s.

## The test

`a_leader_that_never_catches_up_fails_a_frozen_server_over_in_the_end` (controller).

## What it cost

A starved leader can fail over a sound server that it has not heard for 33 s. The restart of a hundred
servers was not run again.
