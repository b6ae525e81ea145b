# A backup on a slow uplink never ends

## Who found it

An independent test of the fixes to backups and the store's client, by a model.

## How it shows

This bug is open. A backup of 16 tenants of 6 MB each, over an uplink of 4 MB/s, fails with "nothing has
been copied" four times in a row. The link is full throughout. It was shown with `--timeout 10s`; a longer
timeout should need a slower link or larger layers.

## The cause

The backup gives up when `Store::progress` stands still. That number counts finished requests and
downloaded bytes, but no bytes sent. All uploads share the link, so none finishes within the timeout.

## What is left to try

No fix has been tried, for lack of time. Sent bytes could count as progress, but a backup must still end
if the store takes each upload's bytes and then fails it. Fewer uploads at once would also let some finish.

## The test

`backup_on_a_slow_uplink_never_ends.py`, which is expected to fail.
