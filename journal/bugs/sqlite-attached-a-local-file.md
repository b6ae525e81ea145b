# With URIs off, ATTACH wrote to a local file in place of the tenant

## How it showed

A model's review of the manual listed it, and the test below reproduced it. `ATTACH 'file:shop?vfs=tidewell'`
succeeded, and made a local file of that name.

## The cause

The check for such names ran only for new connections.

## The fix

The extension wraps `xOpen` of SQLite's VFSs for local files. Such a name gets a file that cannot be locked,
and nothing is created on the disk.

## The test

`a_tenants_name_is_not_attached_or_written_as_a_local_file`, in `crates/tidewell/tests/sqlite/names.rs`.

## What it cost

Each open of a local database searches its name.
