# A stray key let a creation past its fence

## How it showed

By reading, and then in a test. A name had no index, and a key under its `objects/` that Tidewell had not written. A new leader fenced an interrupted creation
of that name and could then deny it, but the creation still landed afterwards.

## The cause

The fence leaves a missing index alone if the name has objects, and took any key for one. Since [the fix for stray keys](stray-keys.md),
a creation ignores such keys. So the fence was left out exactly where the creation could succeed.

## The fix

The fence goes by the same objects as the creation does. A purge leaves stray keys alone.

## The test

`a_stray_key_does_not_let_a_creation_past_its_fence`, in `remote/tests/remote/deletion.rs`.

## What it cost

Nothing.
