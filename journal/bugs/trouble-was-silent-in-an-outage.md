# `trouble` was silent while an outage held a flush up

## Who found it

An independent test of the client libraries, by a model.

## How it showed

With the object store cut off, `trouble` was `None` in 100 of 100 answers while `flush` waited.

## The cause

Any answer with marks cleared the trouble, and the writer reads the marks at once after a refusal.

## The fix

Each of the writer's two tasks has its own trouble. That ends when the task's append or flush is
answered, or when it has none to make.

## The test

`the_trouble_of_a_flush_lasts_until_the_flush_succeeds` (`tidewell-client`, `scripted`).

## What it cost

Nothing.
