# An empty name confirmed commits to no tenant

## How it showed

An independent test of the packages, by a model, found it. The wheel's `connect("")`, like
`file:?vfs=tidewell`, opened a database whose commits were gone after it was closed.

## The cause

SQLite takes an empty name for a temporary database, and `:memory:` or `mode=memory` for one in memory. It
opens those without calling the VFS.

## The fix

The check of each new connection refuses a main database that has the extension's VFS and is no tenant.
[The extension's authorizer](../sqlite-authorizer.md) refuses an `ATTACH` or a `VACUUM INTO` of such a name.

## The test

`a_name_that_leads_to_no_tenant_is_not_opened` and `a_name_that_leads_to_no_tenant_is_not_attached`, in
`crates/tidewell/tests/sqlite/names.rs`.

## What it cost

A database in memory can no longer be opened with `vfs=tidewell`.

## What remains

An `ATTACH` still gives a temporary database if the name is a parameter or an expression, or if the program has
its own authorizer. SQLite shows an authorizer only a literal name, and calls no method of the VFS. The result
also looks just like the `ATTACH ''` that a tenant's `VACUUM` runs.
`a_computed_name_that_leads_to_no_tenant_is_not_attached` shows it, and is expected to fail.
