# A server whose path to the store carried only small messages stayed well

## How it showed

An independent tester of the core found it. A proxy ended one server's requests, or their replies, after 16 KB. For 60 s none of its log became durable, or every cold read was `unavailable`. It stayed `well` beside a sound server.
The same happened when half of its GETs got 503 and the rest were cut mid-body.

## The cause

A server that doubts the store tries it out. That trial wrote 49 bytes, and read only the first piece of a reply. Each small request that succeeded also ended the doubt, and so did the headers of a download that then failed.

## The fix

A trial writes 64 KiB and reads all of it. A request that has failed three times starts a trial, whatever became of the others. A trial that fails makes the server `storeless`, and trials go on until one does not fail.

## The tests

`promises/narrow_path.rs` has one for uploads and one for downloads.

## What it cost

Two more keys in the bucket [for each server](trials-shared-one-key.md). While a server is in doubt it moves up to 128 KiB a second each way, and so do the others while one is `storeless`.
At first the larger trial also made sound servers `storeless`, [on a busy link](a-busy-link-failed-its-trial.md) and [in a nearly full bucket](a-full-bucket-failed-every-trial.md).

## What remains

A path whose limit is above 64 KiB passes the trial (`a_server_that_can_upload_only_a_little_more…`, which is expected to fail). A trial as large as a layer would fill the link twice a second, and the
largest request is not known to be the one that fails. A server whose trial takes over 2 s also stays `well` if small requests succeed, since a link that is only busy looks the same.

The trial also lists nothing, so a server whose listings alone hang is given tenants and never attaches them (`a_server_whose_listings_hang…`). A listing in every trial would leave no server
able to prove its way to a store that lists slowly for all, and so would stop the failovers that work today.
