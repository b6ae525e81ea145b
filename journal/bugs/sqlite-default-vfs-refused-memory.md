# With the extension as the default VFS, `:memory:` did not open

## How it showed

An independent test of SQLite's statement hook, by a model, found it. Once a program had made `tidewell`
its default VFS, it could open no database in memory and no temporary one.

## The cause

[The check for a missing tenant](sqlite-empty-name-had-no-tenant.md) took every connection with that VFS to
have asked for a tenant.

## The fix

The check applies only while the VFS is not the default.

## The test

`a_database_in_memory_opens_if_the_extension_is_the_default_vfs`, in `crates/tidewell/tests/sqlite/names.rs`.

## What it cost

In such a program, `file:?vfs=tidewell` gives a temporary database again.
