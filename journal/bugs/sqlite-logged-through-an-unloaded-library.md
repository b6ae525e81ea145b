# The extension logged through a SQLite that had been unloaded

## How it showed

An independent test of programs with several SQLite libraries, by a model, found it. Two libraries loaded the
extension, and the program unloaded the first. A failed open in the second then crashed the program.

## The cause

`host::log` always called `sqlite3_log` of the first library.

## The fix

`host::log` takes the library that is calling, as every other call into SQLite does.

## The test

`a_second_library_does_not_call_the_first_which_may_have_been_unloaded`, in
`crates/tidewell/tests/sqlite/libraries.rs`.

## What it cost

Nothing. Each library now gets the messages about its own databases.
