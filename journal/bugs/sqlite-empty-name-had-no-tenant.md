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

## A computed name

SQLite shows an authorizer only a literal name, and calls no method of the VFS for a parameter or an expression that
leads to no tenant. So the authorizer refuses the first table or view in a database that has the extension's VFS and
is no tenant. The test is `a_computed_name_that_leads_to_no_tenant_is_not_attached`.

## What remains

That rule cannot hold if the main database is a tenant. `ATTACH ''` then inherits the VFS, as in every `VACUUM`, and
SQLite keeps neither the name nor the parameters of a temporary database. So the two cannot be told apart. The same
goes for a main database of the `memdb` VFS, which may have replaced a tenant. A program with its own authorizer has
no check at all. `nor_is_such_a_name_attached_to_a_tenant` is expected to fail.
