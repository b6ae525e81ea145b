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

## A context that is null

A suspended authorizer whose context is null leaves the same two words as none at all. But a view is resolved only
while a statement is prepared. So the extension now fills no such place [during a prepare](../sqlite-authorizer.md#the-third-word).
The test is `so_does_one_whose_context_is_null`.

## What it cost

A program that has cleared its authorizer with a context other than null no longer gets the extension's.
A connection that loads the extension during a prepare gets its authorizer only when it attaches a tenant.
