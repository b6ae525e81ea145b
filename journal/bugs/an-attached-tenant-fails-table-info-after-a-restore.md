# An attached tenant keeps failing `pragma_table_info()` after a restore

This bug is open.

## Who found it

An independent test of the last fixes of 0.3.1, by a model. Version 0.3.0 has it too.

## How it shows

A SQLite connection attaches a tenant, which is then restored. `SELECT name FROM pragma_table_info('orders')` is an I/O error each time that it is
repeated, although the manual says that a connection fails only once. If the tenant is the main database, the connection recovers.

## The cause

After a restore, the extension must have SQLite read the tenant's schema again, and SQLite cannot do that while another statement is running.
`PRAGMA shop.tidewell_error` gives that reason. The table-valued function runs its pragma as a second statement, inside the `SELECT`. That `SELECT` names no
table of the attached tenant, so it evidently does not lock the tenant before the inner statement does, and no repeat changes that.

With SQLite 3.40.1, one `PRAGMA table_info(orders)` or `SELECT * FROM shop.orders` ended the failures. `SELECT 1` did not, and neither did giving
the function the schema's name.

## What a fix needs

The schema would have to be dropped at a moment when no statement runs, although no such statement locks the tenant. Nothing has been tried.
No answer is wrong meanwhile.

## The test

`testing/known-issues/attached_tenant_fails_table_info_for_ever.py`.
