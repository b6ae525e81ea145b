# Any 404 was taken for a missing object

## How it showed

While the instance metadata service or a proxy answered 404, reads of a sound tenant got a final `corrupt`, and the server
was not failed over. One such reply, while a controller rebuilt lost records, made a living tenant `no_such_tenant`.

## The cause

The S3 client went by the HTTP status alone, whichever service had sent it. The failure also counted as an answer of the
store, so the server never seemed `storeless`.

## The fix

`store/answer.rs` requires S3's code in the body: `NoSuchKey`, `NoSuchUpload`, `InvalidRange` or `PreconditionFailed`.
Everything else is unsettled and is retried. The 404 of a HEAD has no body, so a GET follows to show whose it was.

## The test

`a_gateways_404_says_nothing_about_an_object` and `a_404_of_the_credential_service_says_nothing_about_an_object` (`remote`).
The simulation and the history check both have a gateway that answers 404.

## What it cost

One more GET after a HEAD of a missing object. A proxy that replaces the store's error pages now makes missing objects
`unavailable`, so no tenant can be created through it. A server whose endpoint answers only 404 waits and warns, where it
used to exit.

## Attempts to break it

An independent review repeated the original cases, which held, and added `a_gateways_404_to_a_head_does_not_make_an_empty_object_missing`.
