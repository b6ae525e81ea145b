# Strangers at the HTTP port got a healthy server failed over

## How it showed

With a limit of 4,096 descriptors, 1,500 bare TCP connections a second made a server `unreachable`, and its tenant was
moved within 20 s.

## The cause

At a full port every answer asked the client to close its connection, the controller's probes included. The next probe
then waited in the kernel's queue behind the flood.

## The fix

While administration has at most a quarter of a port, its connections are not asked to close, and may be idle for 10 s
longer before a newcomer takes their place. So a tenant's idle connections cannot push them out either.

Limiting strangers to half of the port would not have helped. By itself it halves the rate at which the kernel's queue
drains, which every honest newcomer waits for.

## The test

`strangers_who_fill_the_http_port_do_not_get_the_controllers_connection_closed`, in `tidewell/tests/access/shares.rs`,
and `a_tenants_idle_connections_do_not_push_out_the_controllers`, in `access/src/serving/connection_limiter.rs`.

## What it cost

Nothing.

## Attempts to break it

An independent review restarted the controller during a flood of 3,500 connections a second on a server of 500 MB.
Each newcomer waited 2 to 4 s, and the server was failed over in one run of two. The unfixed server, with its larger port, took
newcomers at once. A shorter grace let the port take 4,096 connections a second, but [a faster flood still kept the controller out](a-flood-filled-the-accept-queue.md).
