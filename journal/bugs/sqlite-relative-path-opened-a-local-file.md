# With URIs off, a relative path in a tenant's name led to a local file

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it.
`file:shop?vfs=tidewell&token_file=../../shop.token` opened a new local database, `shop.token`, and commits
went there.

## The cause

The name was checked only after `xFullPathname`, in which `..` had removed the part with `file:`.

## The fix

The extension wraps `xFullPathname` too, and gives every such name one path, which `xOpen` refuses.

## The test

`a_relative_path_in_a_tenants_name_does_not_lead_to_a_local_file`, in `crates/tidewell/tests/sqlite/names.rs`.

## What it cost

Each open of a local database searches its name once more.
