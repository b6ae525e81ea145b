# The Python client never heard a slow controller

## Who found it

An independent test of the clients, by a model.

## How it showed

While each lookup took 2.5 s, the client could not follow a move.

## The cause

[An earlier fix](python-broke-four-rules.md) gave every lookup after the first a fixed limit of 2 s.

## The fix

Within a call, the limit doubles after each timeout, up to 30 s. It starts at 2 s, or at twice the
time of the last answered lookup if that is more.

## The test

`a_slow_controller_is_heard_in_the_end` (`tidewell`, `python`).

## What it cost

Beside a frozen controller, a call that keeps failing tries its server less and less often.
