# Behind a slow proxy, an upload was cut off after 30 s and never ended

## How it showed

An upload of 1.15 MB to an emulator with 20 KB/s for the whole link had not ended after ten minutes, although
[its deadline kept doubling](uploads-timed-out-on-a-slow-link.md).

## The cause

The emulator goes on reading what abandoned attempts left in its buffers, as a proxy may, so a new attempt can find TCP's window shut for a long
time. The HTTP library sets `TCP_USER_TIMEOUT` to 30 s, so the kernel then ended the connection, whatever our deadline was. Each such attempt
left more bytes in the way of the next.

## The fix

`object_store` has no option for that timer, so `remote/src/store/http_client.rs` builds its HTTP client, with the same settings and without the timer.

## The test

`an_upload_that_a_slow_proxy_holds_back_is_ended_only_by_its_deadline` (`remote`). It asks the kernel for the
timer of the upload's own socket, which must be off, and then lets a day pass on a paused clock for the library's timers.

## What it cost

A request whose peer vanishes in the middle of it now waits for its own deadline, which for a large one that has timed out before can be more
than 30 s. Idle connections are still probed by TCP keepalive. A client option that a later `object_store` adds must be added to that file too.
The default `User-Agent` is now `tidewell/VERSION`.

## Attempts to break it

An independent review compared the client with `object_store`'s, option by option. It also ran `scrub --deep` with the old and the new binary in 19 settings:
trusted, untrusted and misnamed certificates, proxies by either kind of variable and their exclusions, timeouts, and credentials from an instance's or a
container's endpoint. The two behaved alike in each.
