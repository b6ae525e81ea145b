# `up --store` took a running cluster's id

## How it showed

An independent test of upgrades, by a model, found it. An old directory had only ever used its own
emulator. `up --store s3://tidewell` there joined a running cluster's bucket of that name, with that
cluster's id.

## The cause

`up` compared only the bucket's URL with that of its last run, and every emulator's bucket is
`s3://tidewell`.

## The fix

A run on the directory's own emulator gives no claim to a real bucket.

## The test

`cli/upgrade::up_upgrades_a_real_bucket_only_from_the_directory_that_has_used_it`, which had relied
on the mistake.

## What it cost

Nothing.
