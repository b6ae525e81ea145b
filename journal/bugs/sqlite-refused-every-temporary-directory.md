# PRAGMA temp_store_directory refused every directory

## How it showed

An independent test of applications on SQLite, by a model, found it. With a tenant as the main database, the pragma
answered "not a writable directory".

## The cause

The VFS answered "no" to every question of `xAccess` but whether a file exists.

## The fix

It passes the other questions to the default VFS.

## The test

`a_program_can_choose_its_directory_for_temporary_files`, in `crates/tidewell/tests/sqlite/hosts.rs`.

## What it cost

Nothing. The files of a large transaction still go to `TMPDIR`.
