# Busy HTTP connections took the controller and a small server past their memory

## How it showed

Each connection sent the largest head and nearly all of a body of 64 KiB. About 2,300 of them took a controller to
735 MB, and its port had room for 16,384. One token to write, with such connections, strangers on the other port and
one JSON body of 94 MiB, took a server with a budget of 500 MB to 539 MB.

## The cause

Such a connection keeps about 300 KB, since its buffers grow by doubling. A server allowed for 192 KiB, and a controller
bounded connections only by descriptors and that count.

## The fix

Both allow for 320 KiB. A controller takes 2,560 connections. Strangers get at most half of a port of over 1,024 places.

That still left [bounds that added up to more than the budget](client-bounds-added-up-to-more-than-the-budget.md).

## The test

`a_controller_keeps_no_more_connections_than_fit_in_a_gigabyte_when_they_are_busy`, in `tidewell/tests/access/memory.rs`, and
`strangers_get_half_of_a_port_that_memory_bounds`, in `access/src/serving/connection_limiter.rs`.

## What it cost

A server of 500 MB took 381 HTTP connections after this fix, and one of 2,000 MB took 1,525. A controller with more than 2,560
clients closes idle connections, so some lookups need a new one.
