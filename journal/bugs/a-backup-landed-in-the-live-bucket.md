# A backup to another bucket landed in the live bucket

## How it showed

An independent test of what the code assumes of S3, by a model, found it. With
`AWS_VIRTUAL_HOSTED_STYLE_REQUEST` and an endpoint, a backup to a bucket that did not exist
succeeded and passed a scrub. All its objects were in the live bucket.

## The cause

In that style the S3 library uses the endpoint as it is, and ignores the bucket in the URL.

## The fix

`S3Bucket::open` refuses that style unless the endpoint's host or path names the URL's bucket. That
covers restores and every other command too.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_virtual_hosted_endpoint_is_used_only_for_the_bucket_that_it_names`.

## What it cost

An alias that does not contain the bucket's name can no longer be used in that style.
