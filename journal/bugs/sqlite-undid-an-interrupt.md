# The extension could undo `sqlite3_interrupt`

## How it showed

A review by a model found it by reading. An interrupt from another thread was lost if it came while a tenant was being attached.

## The cause

To learn whether a connection had a trace hook, the extension cleared the hook, and wrote back every word of the connection that had
changed meanwhile. Other threads write some of those words: the interrupt's flag, and a shared cache's list of blocked connections.

## The fix

That function is gone. The extension sets the hook with two masks, which shows where SQLite keeps the mask, the hook and its context. If
there was a hook, it puts back only those three.

## The test

`the_setting_of_the_trace_hook_undoes_no_interrupt`, in `crates/tidewell/tests/sqlite/names.rs`.

## What it cost

Nothing that showed: an opening took 0.6 to 1.1 ms, and 0.8 to 1.1 ms before, on a busy machine.
