# Servers and controllers of two versions formed a cluster

An independent test of the upgrade, by a model, found this.

## How it showed

New servers joined a controller of 0.2.0. Branches then hung, and migrations failed, with no word of the cause.

## The cause

The upgrade steps say to stop every old program first, but nothing checked that. The controller did not even tell servers its version.

## The fix

An admission names the leader's version. A server refuses a leader that names none, which is any before 0.3.1, and a leader refuses a server from before 0.3.0. A server that is starting exits with that message.

This cannot stop a cluster that consists only of old programs and still has the bucket's keys, as in
[the purge by the first version](the-first-version-purged-a-converted-tenant.md). Nor does it stop
[an extension from before 0.2.0](an-earlier-extensions-commit-undid-a-delete.md), which speaks the same binary protocol as any other client.

## The test

`a_server_and_a_controller_of_an_earlier_version_are_refused_by_name`.

## The cost

Controllers must be upgraded no later than their servers.
