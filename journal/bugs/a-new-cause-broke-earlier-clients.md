# A new cause of throttling broke earlier clients

## How it showed

While a server held appends for `index_memory`, an earlier Rust client or command line could parse neither that tenant's state nor the list of servers. Clients are upgraded last, so every upgrade has such clients.

## The cause

They know three causes, and refuse an answer with a fourth. They ignore a field that they do not know.

## The fix

The answer says `log_memory`, with the new field `held_for_indexes`. Today's command line and console show the true cause, and the metrics are unchanged.

## The test

`appends_that_are_held_for_indexes…` in `tidewell/tests/promises/room.rs`.

## What the fix cost

The protocol has one more optional field in two answers. An earlier client names the wrong kind of memory.

## Other mixtures

The protocol's other changes were read for the same mistake. The commands for tenants and nodes were also run with the earlier command line, against new controllers with new, earlier and mixed servers, and against an earlier controller
with new servers. The new command line was run against an earlier cluster. One break was not yet in [the list](../../docs/operating/upgrades.md): an earlier controller cannot parse an upgraded server's answer to a detach. It repeats the call, and every command still succeeded.

## Attempts to break it

An independent tester attacked the fix with 36 commands of the earlier and the new command line, against earlier and new controllers. Every answer was parsed.
