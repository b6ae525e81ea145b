# A Python reader shut out its writer

## Who found it

An independent test of the clients, by a model.

## How it showed

A thread that read the next position kept another from appending it, until the read failed.

## The cause

A call held the tenant's lock through all of its attempts.

## The fix

A call holds that lock for one attempt at a time. A writer has a lock of its own for whole calls.

## The test

`a_thread_that_awaits_a_position_blocks_neither_a_forked_process_nor_its_writer` (`tidewell`,
`python`).

## What it cost

The append still waits for the read's current attempt, which takes up to 2 s on a sound server.
