# The extension overwrites an authorizer's context

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

A virtual table loaded the extension in `xConnect`, and was first used through a view. The program's
authorizer was then called with the extension's context. This began with `48599e46`.

## The cause

SQLite clears `xAuth` while it resolves a view, and restores only that field. `install` meanwhile
finds the place vacant.

## The fix

The place counts as vacant only if its context is null too, or is the extension's own. The probe puts back both
words as they were. If it cannot find them, the connection denies every statement and the error log says why.
Before, it would have lost the program's authorizer in silence. No known SQLite takes that path, so it has no test.

## The test

`an_authorizer_that_sqlite_has_suspended_keeps_its_context`, in `crates/tidewell/tests/sqlite/hosts.rs`.

## What it cost

A program that has cleared its authorizer with a context other than null no longer gets the extension's.

## What remains

A suspended authorizer whose context is null leaves the same two words as none at all. It stays in force, but gets
the connection as its context. `so_does_one_whose_context_is_null` is expected to fail. The extension's authorizer
cannot do without a context, since nothing else tells it the connection. To set the context only at the first
`ATTACH` would [expire statements](sqlite-attach-expired-statements.md) in plain use.
