# The connections of dead machines kept their places

## How it showed

512 connections of one writer ended without a word, as after a power cut. 100 s later a writer with a fresh token was
still refused, and would have been until the old token expired.

## The cause

A server never writes to an idle connection, and did not ask for TCP keepalive.

## The fix

Every accepted socket has keepalive, with probes after 20 s of silence, and `TCP_USER_TIMEOUT` of 40 s.

## The test

`the_connection_of_a_dead_machine_is_ended_within_a_minute`, in `net/src/listener.rs`. It reads the socket's options,
since making a peer vanish takes privileges.

## What it cost

A probe on each idle connection every 20 s. A client that is cut off for 40 s must connect again.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
