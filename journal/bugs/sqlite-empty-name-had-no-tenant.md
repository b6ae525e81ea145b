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

## Beside a main tenant

`ATTACH ''` then inherits the VFS, as in every `VACUUM`, and SQLite keeps neither the name nor the parameters of a
temporary database. So the two cannot be told apart, and the extension refuses both once the connection has prepared
an `ATTACH` with a computed name. It always does so if `sqlite3_deserialize` has replaced the tenant, whose file kept
that record. To refuse every temporary database there would have broken the common `ATTACH ':memory:'`. The tests are
`nor_is_such_a_name_attached_to_a_tenant` and `nor_to_a_database_that_has_replaced_a_tenant`.

## Under a program's own authorizer

A program that replaced the authorizer had no check. The VFS cannot help, since SQLite reads only its `szOsFile` for such a
name. So the connection needs a second hook. Only the last of these was built.

| Hook | Verdict |
|---|---|
| The commit hook | `sqlite3_commit_hook` returns the former context, which a driver may take for its own and free. |
| The profile hook | It reads the clock twice for each statement, runs when the `ATTACH` has succeeded, and APSW lacks it. |
| A progress handler | To see a short statement, it would have to run every few instructions. |
| **A trace hook at each statement's start** | It can interrupt the statement before that has any effect. |

The hook goes only into a vacant place. [A probe](sqlite-undid-an-interrupt.md) tells whether it is. While the extension's authorizer is in force, the hook returns at once. Otherwise it looks at the name of an
`ATTACH`, with its parameters filled in, and at the attached databases before each write. The test is
`a_programs_own_authorizer_lets_no_commit_go_to_a_name_without_a_tenant`.

## What remains

A program that has replaced both hooks has no check, until it attaches a real tenant to a plain database. Nor has a connection
that is older than the extension, other than the one that loads it. SQLite
calls no code of the extension for that `ATTACH`, nor for a commit that fits its cache. So nothing can refuse them.

By the source of `attachFunc`, `sqlite3PagerOpen` and `vdbeCommit`, every callback on that path is a single place that the program
can take. These designs were weighed by reading, and only the last was built.

| Design | Verdict |
|---|---|
| Set `SQLITE_LIMIT_ATTACHED` to 0, and have the hooks raise it | Such a program could then neither attach nor `VACUUM` a plain file. And nothing lowers the limit again before the program takes the hooks. |
| A size of the VFS's files that fails every allocation, until `xFullPathname` corrects it | That size is shared by all threads, and SQLite reads it three times for one allocation. |
| Replace the collation `BINARY`, which every `CREATE` calls | It would slow all comparisons of text, and change query plans. |
| **Accept `file:/NAME`** | With the slash, an empty name is neither temporary nor in memory, so SQLite calls the VFS. It helps only programs that write it. |

The test is `a_name_after_a_slash_is_a_tenants_or_is_refused_without_any_hook`.

A second reading, of SQLite 3.55, found no better way. A third hook could be replaced like the others, and the commit hook's context is
one that a driver may take for its own. A size of the VFS's files that is negative would fail the allocation, but would corrupt memory for
names that have a tenant. To refuse every name without a slash would break most programs, and still not this `ATTACH`.
`a_name_without_a_slash_is_refused_although_the_program_has_taken_both_hooks` is expected to fail.
