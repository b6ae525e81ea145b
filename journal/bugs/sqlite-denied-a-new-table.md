# SQLite said "no such table" of a table that existed

## How it showed

After a rollback of the bucket, a connection's first statement named a table of the new history, and got "no such table".
In a transaction that had written another database, so did every repeat. The same answer came for any new table while the
tenant could not be reached.

## The cause

When a prepare fails, SQLite locks each database and compares its schema cookie with that of the parsed schema. It prepares
again only if they differ, and it ignores a lock that fails. The extension
[reset the schemas](sqlite-showed-a-shifted-schema-version.md#the-end-of-the-shift) within that lock, or refused it. Neither
makes the cookies differ.

## The fix

Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse the lock with `SQLITE_IOERR_NOMEM`, the one code that SQLite does not ignore there | A sound statement would fail as "out of memory". It is kept for a prepare beside an open cursor. |
| Show a false cookie under the statement's own lock | A transaction keeps that lock, and could read the cookie. And a file cannot tell a prepare within a function from a statement that begins. |
| **Put the false cookie into the parsed schema** | The file shows only the stored cookie to the program's statements. |

Before it grants a lock that is in doubt, the extension prepares a statement that must fail, and shows a shifted cookie to the
locks which that takes. SQLite then parses the present schema, and notes the shifted cookie with it. At the true cookie it
finds a difference, whether it was beginning a statement or checking a failed one, and prepares again. This needs no
`PRAGMA writable_schema`, and works in a transaction that has written another database.

If the lock fails while no statement is running, the extension grants it on a decoy, which is only a header with a random
cookie. SQLite then loads the schema again, and there it reports the failure. A backup took such a lock too, [which was a bug](sqlite-backup-copied-the-decoy.md).

## The tests

`a_survivors_first_statement_goes_by_the_new_schema` and `a_connection_that_cannot_reach_its_tenant_does_not_deny_a_new_table`,
in `expiry.rs` and `unreadable.rs` of `crates/tidewell/tests/sqlite`.

## What it cost

The schema is parsed twice, and the error log gets a "no such table" for the extension's own statement. SQLite's pager is entered
again from within its call for a lock. By its source it has changed nothing by then, but its manual does not promise that.

## Within a function

A function can prepare a statement while its caller runs. That caller has no row yet, so the extension took the lock for
the caller's own, refused it with its true code, and SQLite said "no such table". The extension now
[asks whether SQLite is preparing](../sqlite-authorizer.md#the-third-word), and no longer guesses from the running statements.
The test is `nor_does_it_deny_the_table_to_a_statement_that_a_function_prepares`. A statement that runs within a prepare, as in a
virtual table's constructor, now also fails as "out of memory" if its lock fails.
