# A deletion that had waited removed layers that a restore had put back

## How it showed

A server committed a compaction below a raised horizon, and lost its route to the bucket before it had deleted the dropped layers. The tenant
failed over. The operator undid the horizon: restored the earlier index and its layers, accepted the rollback, and saw `scrub --deep` pass.
Then the first server's route was mended, and it deleted the restored layers. The tenant was `corrupt`. An independent tester of the operator's procedures found it.

## The cause

The deleter repeated a request for ever, on the grounds that a dropped object is never named again. That is true of commits, but not of a restore.
The sweep and the purge had the same fault, and a purge also went on listing a tenant that had been brought back.

## The fix

A verdict that objects are garbage lasts 2 s, as a lease does. Its age is checked before each attempt at a deletion, after the wait for a connection.
An older verdict is reviewed:

- The deleter and the sweep go on only if the stored root is of their own attachment, has not gone back behind their commit, and no marker shows a successor.
  Otherwise they leave the objects to the sweep of the present owner.
- A purge goes on only if the index is still a tombstone at least as high as its own, or a later tenant's. It also asks that for each page that it has listed.
  An independent tester who attacked this fix found that a tombstone which had been put back passed for that, so the purge now [also looks for signs of a rollback](old-tombstone-purged-a-living-tenant.md#two-holes-in-the-fix).

If a new verdict runs out before a request could be sent, the next lasts twice as long, up to 64 s. Otherwise a slow store would never be sent a deletion.

## The tests

`restored::` (`remote`) restores under a deleter that is cut off, one that waits for a reader, a sweep and a purge. It also shows that a successor's sweep
finds what was left, and that a store which takes 5 s for a request is still cleaned.

## What the fix cost

Nothing for a deletion that is sent within 2 s of its commit. A later one costs a GET and a listing for each tenant in its batch, at most every 2 s.
A purge makes one more GET and one more listing for each page of keys. What a former owner had yet to delete stays in the bucket until its successor sweeps.

## What remains

A deletion can still remove restored layers in two cases. Each has a test in `restored::` that is expected to fail. Both are given up, since no server can prevent them:

- **The request is already on its way** (`a_deletion_in_flight…`), or the restore comes between the check and the sending, which are up to 2 s apart, or longer if the server is paused. A request cannot be called back, so only the store could refuse it.
  S3 has no deletion on condition of another key. A condition on the layer's own ETag would not help, since a copy of the same bytes can have the same ETag.
  A deletion that names a version would spare the copy, but needs a bucket with versioning, and would destroy for good the very versions that such a bucket is restored from.
- **The layers are back, and the index is not yet** (`a_deletion_spares_layers_that_were…`). The stored index then still shows that they are garbage, and the sweep would rightly remove them too.

If `accept-rollback` copied every layer to a new key, a deletion that lands after the copy would be harmless. That would rewrite the whole tenant, and would not stop one that lands before, so it has not been built.

A read that needs a removed layer is refused as `corrupt`, and never answered wrongly. The backup still has the layer. So [the procedure](../../docs/operating/failures.md#when-the-bucket-has-lost-objects)
has the operator scrub once more after the acceptance, and keep the backup until then.
