# A deleted tenant kept the other databases of a connection unreadable

## How it showed

An independent test of the extension, by a model, found it. A connection had attached a branch, which was deleted. After a restore of its main tenant,
every query was "out of memory". And after one misspelt table, even a plain main database could not be queried.

## The cause

To read one schema again, the extension has SQLite compare the cookies of all databases, and that ends at the first lock that fails.
After a misspelt table, the decoy made SQLite drop the deleted tenant's schema, without which it prepares no statement.

## The fix

During that comparison, another tenant whose lock fails shows the cookie that SQLite last saw. A code that SQLite ignores would not do,
since it would skip the databases that follow. The past shows that cookie in every such check, as its schema cannot change. A deleted
tenant with neighbours gets no decoy, so the misspelt statement alone fails, as "out of memory".

## The test

`a_neighbour_that_is_gone_keeps_no_other_database_from_being_read`, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

A failed prepare beside a tenant that is gone asks the controller once more, to tell a deletion from a restore.
