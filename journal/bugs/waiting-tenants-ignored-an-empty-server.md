# Tenants that waited for room on a restarted server ignored an empty one

## How it showed

An independent tester found it by attacking [the head start of a restarted server's own tenants](a-restart-took-in-waiting-tenants.md), which had caused it. Nine tenants were waiting for room on a server, which was down for 6 s
and restarted. An empty server then joined, and served them only 29 s later. Without the restart that took 2 s.

## The cause

A tenant goes to another server if its last call was refused for want of room. A retry while the server was down replaced that failure with "connection refused", and the head start allowed no call that would have renewed it.

## The fix

The controller remembers which server refused a waiting tenant last. That refusal stands for as long as the server's head start lasts (`controller/src/placement/room.rs`).
It is not enough that the tenant is waiting. It would then go back and forth between two servers that have both just restarted, and could leave one that a user has chosen and that has room.

## The test

`a_tenant_that_is_waiting_for_room_on_a_restarted_server…`, in `controller/src/placement/tests/room.rs`.

## What it cost

The controller keeps one server's number for each waiting tenant. No format or message has changed.

## Attempts to break it

Another independent tester restarted full servers 12 times, and all 84 tenants were then read correctly. A tenant that is handed to a server which has just restarted still waits out that server's head start,
for 21 to 25 s in those runs, even if an empty server joins meanwhile. That is [the cost of the head start](a-restart-took-in-waiting-tenants.md#what-it-cost).
