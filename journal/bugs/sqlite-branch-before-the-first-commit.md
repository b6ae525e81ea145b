# A branch from before the first commit could not be written

## How it showed

An independent test of the SQLite extension, by a model, found it. After a branch or a restore at LSN 99, every
write failed with "file is not a database".

## The cause

Such a log ends in an empty entry. The extension took any log without a stamp for another program's.

## The fix

It asks the server which pages that log has changed, and accepts it if there are none.

## The test

`a_branch_and_a_restore_from_before_the_first_commit_are_writable`, in `crates/tidewell/tests/sqlite/branches.rs`.

## What it cost

One request before the first write to such a tenant.

## What remains

The server cannot list changes below the horizon. So such a tenant is still refused if its horizon has risen
before its first write. It holds nothing, so a new tenant serves as well.
`so_is_such_a_branch_whose_horizon_has_risen` is expected to fail.

Nothing that a `write` token may ask tells such a tenant from another program's, whose pages could be anywhere. Its
digest is random, its layers are its parent's, and `logical_bytes` needs an `admin` token. To accept every short log
without a stamp would let SQLite overwrite that program's pages. A fix needs a new request to the server.
