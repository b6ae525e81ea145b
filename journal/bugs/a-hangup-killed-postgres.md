# A hangup killed PostgreSQL

A design review by a model found this.

## How it showed

`SIGHUP` ended the command, so PostgreSQL crashed, and an asynchronous commit was lost. To PostgreSQL that signal means
a reload.

## The cause

The command handled only `SIGTERM` and `SIGINT`.

## The fix

A server passes the signal on to the postmaster. One that comes during the start is kept until `ready`. Imports and
exports leave the signal alone, so that `nohup` works for them.

The test is `a_hangup_reloads_the_settings`.

## The cost

Closing the terminal no longer ends the server.
