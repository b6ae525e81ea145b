# A plain main database with a shared cache crashed the program

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. Four threads opened one plain
file with `cache=shared`, attached a tenant and queried it. The program crashed within a second. In one
thread, a pragma could run on another connection that had been freed.

## The cause

To hear of exclusive mode, `LockWatch` replaced the main file's method table and remembered the connection.
Under a shared cache, several connections have that one file. They raced on the table and on its reference
count.

## The fix

`LockWatch` is gone. The extension hears of the mode through a hook on the connection, and changes nothing in
the main file.

## The test

`connections_that_share_a_main_file_do_not_use_each_others_memory`, in
`crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

[The decision](../sqlite-statement-hook.md) has the costs.
