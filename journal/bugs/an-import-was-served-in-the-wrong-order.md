# An import was served in the wrong order

An independent test of PostgreSQL, by a model, found this. The manual had a warning.

## How it showed

A database from a machine with another C library was imported. An index then found 0 of 500 names, and took a duplicate
key.

## The cause

The label got the version of the machine that ran the import. The true version is in the catalog, where PostgreSQL only
warns of a difference.

## The fix

An import is labelled as unchecked. Before its first start fences or serves, the command recovers a private copy in
single-user mode, and compares the recorded and the actual version of each database's collation, and of every other
collation in use. A difference is refused until `--accept-collation`. The check is not in the import itself, which needs
neither FUSE nor PostgreSQL.

A base backup that cannot recover from its own WAL starts with a warning, and is checked at the next start. PostgreSQL
records no version for `C.UTF-8`, so only the import of an export, which names its C library, is checked for that.

The test is `an_import_that_was_sorted_by_another_library_starts_only_once_that_is_accepted`.

## The cost

The first start runs PostgreSQL once more for each database. With the preparation of a copy, it took 1.0 s in place of
0.25 s, on a busy machine.
