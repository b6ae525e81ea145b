# A second SQLite library took a tenant's name for a local file

## How it showed

An independent test of SQLite's statement hook, by a model, found it. With URIs off, the second library to
load the extension confirmed a commit to the file `file:shop?vfs=tidewell`.

## The cause

The extension wrapped only the VFSs that had the first library's `xOpen`.

## The fix

The wrapped methods are [kept for each library](../sqlite-several-libraries.md).

## The test

`a_second_library_opens_no_local_file_for_a_tenant`, in `crates/tidewell/tests/sqlite/libraries.rs`.

## What it cost

No library can open a local file of such a name.
