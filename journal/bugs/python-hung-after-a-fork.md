# The Python client hung after a fork

## Who found it

An independent test of the clients, by a model.

## How it showed

A forked process hung in its first call if a thread of its parent had been awaiting an answer.

## The cause

The child closed the inherited buffered reader, whose lock that thread held.

## The fix

The reader has no buffer, and so no lock.

## The test

`a_thread_that_awaits_a_position_blocks_neither_a_forked_process_nor_its_writer` (`tidewell`,
`python`).

## What it cost

An answer takes a few more system calls.
