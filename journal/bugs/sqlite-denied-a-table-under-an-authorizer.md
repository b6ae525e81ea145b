# Under an authorizer that denies pragmas, a committed table was "no such table"

## How it showed

An independent test of the extension, by a model, found it. The program allowed only queries. Its server was frozen, or a restore had brought the table back.

## The cause

The extension prepares a pragma to learn whether SQLite is loading a schema. When that was denied it knew nothing, and gave the
failed lock a code that SQLite ignores.

## The fix

A denial means "no", since SQLite calls no authorizer while it loads a schema. If the question fails in any other way, the lock fails
with the code that SQLite always reports.

## The test

`nor_does_it_under_an_authorizer_that_allows_only_queries`, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

Nothing.
