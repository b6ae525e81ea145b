# A garbled upload was reported durable

## How it showed

On a store that ignores checksums, one flipped bit in a layer or an index was confirmed as durable, and was `corrupt` after a
wipe. A store that verified a PUT's checksum and not a part's lost data in the same way, with no warning.

## The cause

The probe tried a wrong checksum on a PUT alone, and only warned. Payloads were never signed, so nothing else covered a body.

## The fix

The probe sends a wrong checksum on a PUT and on a part. If either is accepted, the client signs the SHA-256 of every payload
from then on, and the store must refuse a wrong one. Otherwise the server exits, unless it has
`--accept-unverified-uploads`. The digest is made wrong on purpose if the bytes no longer have their CRC-32C, so it covers
memory too. Reading a write back would be no fix, because a garbled root has replaced the only copy by then.

## The test

`no_upload_is_kept_garbled_by_a_store_that_ignores_checksums`,
`a_store_that_would_keep_a_garbled_put_or_part_is_refused_whatever_else_fails` (`remote`) and
`moto_is_refused_unless_its_risk_is_accepted`. The emulator's `corrupt_upload` now also fails a signed payload, as a change in
transit would.

## What it cost

On a store that ignores checksums, each attempt at an upload is hashed with SHA-256. A store that verifies nothing, such as
moto, now needs the flag. On S3 and the emulator, only the probe's extra requests.

## Attempts to break it

An independent review read the fix and repeated the original cases, which held.
