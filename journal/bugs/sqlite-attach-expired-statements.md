# Attaching a tenant expired the connection's statements

## How it showed

An independent test of the fixes to SQLite, by a model, found it. After an `ATTACH`, a statement from the legacy
`sqlite3_prepare` failed with `SQLITE_SCHEMA`.

## The cause

The extension set a probe at each `ATTACH`, to find [the connection's authorizer](../sqlite-authorizer.md).

## The fix

It remembers where the first probe went, and leaves a connection alone if that place is taken.

## The test

`attaching_a_tenant_expires_no_statement`, in `crates/tidewell/tests/sqlite/hosts.rs`.

## What it cost

Nothing. Statements still expire once if the authorizer is set late, on a connection that is older than the extension.
