# A sound server on a busy link was failed over

## How it showed

An independent tester found it while attacking [the fix for narrow paths](a-narrow-path-to-the-store-passed-its-trial.md), which caused it. A burst of log left each upload under 32 KB/s of a slow link.
The server was `storeless` after 4 s and failed over after 10 s, and then so was the server that took its tenants. Nor could such a server bear witness against one that had really lost the store.

## The cause

The trial of 64 KiB shared the link with the uploads, and missed its limit of 2 s. Uploads had timed out too, so the server concluded that it had lost the store. The earlier trial of 49 bytes had got through.

## The fix

A trial that has not ended after 250 ms is joined by a small write and a small read. If the trial runs out of time and those succeed, the way to the store is proved. A trial that fails still makes the server `storeless`.

## The test

`a_server_whose_link_is_only_busy_proves_its_way_to_the_store`, in `server/src/cluster/health_report.rs`.

## What it cost

Two small requests beside each slow trial, and 250 ms more to notice a store that answers nothing. A path on which only large requests hang, or take seconds to fail, again passes for a busy one.
