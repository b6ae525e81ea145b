# An import dropped the settings

A model that tried the product as a new user found this.

## How it showed

A data directory in Debian's layout was imported as the manual said. Its `postgresql.conf` stayed behind, so a text
search and a filter by date found 0 rows where they had found 1.

## The cause

An import demanded only `pg_hba.conf`, and a start includes `postgresql.conf` only if it exists.

## The fix

An import demands both. It follows the includes, and refuses one that is missing or leads out of the directory. It also
refuses `data_directory`, `hba_file` and `ident_file`, which name places on one machine.

The test is `an_import_that_would_leave_settings_behind_is_refused`.

## The cost

Debian's file needs three lines removed. Tenants that were imported without one start as before.
