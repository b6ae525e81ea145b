# The Python client applied a thread's repeat twice

## Who found it

An independent test of the clients, by a model.

## How it showed

One thread's append raised in doubt, another thread's append settled it, and the first thread's
repeat was applied again.

## The cause

The writer forgot the doubt once any thread had settled it.

## The fix

The writer keeps each thread's changes in doubt, with their position, until that thread has heard
the outcome.

## The test

`a_repeat_is_applied_once_although_another_thread_has_settled_it` (`tidewell`, `python`).

## What it cost

The writer keeps one append for each such thread. If threads share it, a repeat must come from the
thread whose append raised.
