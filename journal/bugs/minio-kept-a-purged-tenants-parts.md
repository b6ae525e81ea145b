# MinIO kept the unfinished uploads of a purged tenant

## Who found it

An independent test of object stores, by a model.

## How it showed

A server was killed during a multipart upload. Its 24.6 MB of parts were still in MinIO a minute
after the tenant's purge.

## The cause

MinIO lists uploads for a whole key or for the whole bucket, but not for a folder. The sweep
believed the empty listing.

## The fix

The probe at a server's start looks for its own upload by its folder. If only a listing of the whole
bucket shows it, the server lists that from then on, and picks out the folder. Doing so on every
store would make each sweep pay for all the bucket's uploads.

## The test

`a_sweep_finds_its_uploads_in_a_store_that_lists_none_by_folder`. It uses the emulator's imitation
of these listings. The fix was not run on MinIO itself.

## What it cost

The probe makes one more listing.

## What remains

`scrub` and `backup` run no probe, so on MinIO they neither count nor remove abandoned uploads.
