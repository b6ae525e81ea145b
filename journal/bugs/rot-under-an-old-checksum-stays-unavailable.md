# Rotten bytes under their old checksum stay `unavailable`

This is still open. It was found by an independent review of the journal, by a model.

## How it shows

If a store serves damaged bytes and still reports the checksum that they were written with, reads
fail as `unavailable` for ever, and not as `corrupt`. No wrong bytes are returned.

`a_layer_that_rots_under_its_old_checksum_is_corrupt`, in the index crate's `remote` tests, shows it
and is expected to fail.

## Why no reader can do better

Take two stores. In the first, one bit of the object has flipped. In the second, the object is
sound, and a cache in front of it flips that bit until the cache is restarted. Both report the old
checksum. Up to that restart, which may come at any time, every GET, HEAD and listing gets the same
bytes from both. TLS does not separate them, since the cache may lie behind its end.

A reader that says `corrupt` for the first store after any number of requests therefore says it for
the second too. `corrupt` is final, and leads an operator to restore an older backup over sound
data. So `unavailable` is the only answer that is true of both.

Asking the store to copy the object and compute a new checksum would be other evidence. That makes a
read write to the bucket, and proves nothing if the copy passes through the same cache. It was not
built.
