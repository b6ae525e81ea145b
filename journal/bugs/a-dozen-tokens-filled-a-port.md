# A dozen tokens could fill a port

## How it showed

Each caller may claim half of the connections that are left, up to 512. So about 13 callers took all 1,907 of a server
of 500 MB, and a further tenant got none for as long as their tokens lasted. It was found by reading, and then shown on
the limiter alone.

## The cause

A claim was never taken back, and [bounding connections by memory](connections-kept-their-buffers.md) had made the
port small.

## The fix

Once seven eighths of a port are claimed, a caller displaces one connection of the largest caller, if that has over
twice as many. A caller with at most four is displaced only when there is no room at all, and administration never is.
Keeping a tenant from its first connection now takes about half as many callers as the port has places.

## The test

`a_hundred_floods_leave_room_for_a_tenants_four_connections`, in `access/src/serving/connection_limiter.rs`.

## What it cost

At a crowded port, a caller with many connections can lose one while it has requests open, and must send them again.
