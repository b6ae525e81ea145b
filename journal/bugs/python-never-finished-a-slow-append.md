# The Python example never finished an append that took over 12 s to send

## How it showed

On a sound link of 8 Mbit/s, an append of 20 MB was cut off after 12 s at every attempt. The entry stayed in doubt and was sent first by
every later call, so that writer could neither append nor flush again. An independent tester of the clients found it.

## The cause

The socket's timeout of 12 s is meant for silence, but Python applies it to the whole of a `sendall`.

## The fix

A frame is sent in pieces of 64 KiB, each with the whole timeout. The end of a frame can still wait in buffers for longer than that. So after a request has
timed out, the next connection allows another second for each 32 KB of it, as [rule 8](../../docs/protocol.md) says, but no more than `patience`.

## The tests

`an_append_that_takes_longer_to_send…` and `an_append_that_timed_out_in_the_buffers…` (`python`). Neither waits: they compare the socket's timeout with what a slow link needs.

## What the fix cost

If a server freezes under the request that follows a large append's timeout, the example notices up to `patience` later.

## The attack on the fix

An independent tester found that the connection kept its longer timeout for good, so that a later read at a frozen server failed after 72 s and was not failed over.
The longer timeout now ends with the first answer, which `the_longer_timeout_ends…` shows.
