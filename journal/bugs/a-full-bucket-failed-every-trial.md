# A nearly full bucket stopped all failovers

## How it showed

An independent tester found it while attacking [the fix for narrow paths](a-narrow-path-to-the-store-passed-its-trial.md), which caused it. In a bucket with 40 KB to spare every server became `storeless`,
so none could take the tenants of a server that was then killed. Their pages could not be read.

## The cause

The trial had to create an object of 64 KiB, and the refusal was taken for a broken path.

## The fix

If the store says that it has no room for the trial, [small requests decide](a-busy-link-failed-its-trial.md), as they used to. Writing the object at each start would have kept its room, but not in a bucket that is
already full, nor in a store that counts an overwrite against the quota.

## The test

`a_server_whose_bucket_is_nearly_full_proves_its_way_to_the_store` (`server`), and `a_trial_tells_a_full_bucket_from_a_broken_path` (`remote`).

## What it cost

Nothing while the bucket has room.

## What remains

S3 has no code for a full bucket. A reply counts if it has the status 507, or one of the codes in `NO_ROOM` (`store/src/answer.rs`). Only the emulator's has been tried on a running store.
