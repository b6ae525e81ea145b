# A backup on a slow uplink never ends

## Who found it

An independent test of the fixes to backups and the store's client, by a model.

## How it shows

A backup of 16 tenants of 6 MB each, over an uplink of 4 MB/s, fails with "nothing has
been copied" four times in a row. The link is full throughout. It was shown with `--timeout 10s`; a longer
timeout should need a slower link or larger layers.

## The cause

The backup gives up when `Store::progress` stands still. That number counts finished requests and
downloaded bytes, but no bytes sent. All uploads share the link, so none finishes within the timeout.

## The fix

The bytes of a large upload count as progress when the socket takes them, and they restart its deadline. Only
those beyond every earlier attempt's count, so a backup still ends if the store takes each upload and fails it.
What is in the socket's buffer is not seen, so the timeout must cover the time that the link needs for that.

## The tests

`backup_on_a_slow_uplink_never_ends.py`, and `an_upload_has_time_for_as_long_as_it_gets_further` (store).
