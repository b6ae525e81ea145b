# A server that keeps nothing was chosen as a standby

An independent test of disks and standbys, by a model, found this.

## How it showed

A busy tenant failed over cold to a server with `--standby-link-percent 0`, although another server could
have kept its data.

## The cause

The leader did not know of the flag.

## The fix

The server's profile has `declines_standbys`, and the leader passes such servers over. The field is
optional, so old records and old servers count as willing.

## The test

`a_server_that_would_keep_nothing_is_no_standby`.

## The cost

If every server in the other zones declines, the standby is in the owner's zone.
