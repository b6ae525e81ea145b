# One key that could not be deleted stopped all deletions

## How it showed

It was found by reading, and then shown with one locked object. The server's deleter removed nothing more for any tenant, and
a sweep or a purge that met the key went no further.

## The cause

A batch in which one key was refused counted as failed, and was sent again for ever.

## The fix

`Bucket::delete` returns the keys that the store refused. They are tried four times, and then logged. The deleter leaves them
to the sweep, which does not count them as removed. A purge deletes all else, and returns to them each minute.

## The test

`a_key_that_cannot_be_deleted_holds_up_no_later_deletion`, `a_purge_goes_past_a_key_that_cannot_be_deleted…` and
`the_keys_that_the_store_refuses_to_delete_are_told_from_the_rest` (`remote`).

## What it cost

An object that is refused four times by chance stays until the next sweep.

## Attempts to break it

An independent review showed that a denial of a whole batch, or of an abort, was still retried for ever, and that one such abort kept a sweep or a purge from deleting
anything. Both now count as refusals (`a_batch_that_is_denied_as_a_whole…`, `an_upload_that_cannot_be_aborted…`).
