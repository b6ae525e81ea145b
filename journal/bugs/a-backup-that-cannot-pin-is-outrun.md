# A backup that cannot pin is outrun by compaction

## Who found it

A review of the journal against the manual, by a model.

## How it showed

A tenant replaces each layer before it is read, and no owner can be asked for a pin. After eight attempts the
backup reports the tenant as failed, keeps its earlier copy, and copies the others.

## The cause

Only an owner's commit can keep a layer. A backup without the cluster's URL and an `admin` token cannot ask
for one.

## The fix

None is possible for such a run. If each head loses a layer sooner than that layer can be read, no reader can
copy any head. The backup could signal through the bucket, but it is promised to need only read access.
Owners could delay every deletion, but for any delay there is a slower link. The manual asks for the URL
and the token. A pin that ends early is not fatal, since the run keeps what it has and pins again, up to
five times in all.

## The test

In the index's `tests/remote/backup.rs`: `a_backup_that_cannot_pin_copies_a_tenant`, expected to fail.

## What it cost

Nothing.
