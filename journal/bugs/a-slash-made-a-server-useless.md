# A slash at the end of a server's URL made it useless

## How it showed

An independent tester of the clients noticed it. A server with `--advertise-url http://HOST:PORT/` registered, but could be given no tenant.

## The cause

The controller appends its paths to that URL, so each began with two slashes and was not found. Every other URL in the settings already lost such a slash.

## The fix

The server drops it before it registers.

## The test

`a_slash_at_the_end_of_a_servers_url_is_dropped` in `tidewell/tests/promises/addresses.rs`.

## What it cost

Nothing.
