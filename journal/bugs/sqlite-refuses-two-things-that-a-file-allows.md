# SQLite refuses two things in a tenant that it allows in a file

Both are open, and given up. Each is refused with an error before anything changes, so no promise about commits or the past is
broken. They fall short of "every statement leaves what it would in a plain file".

## Another page size

`.restore` or the backup API from a file with another page size, into a tenant that is not empty, fails with "attempt to write a
readonly database". `PRAGMA page_size` followed by `VACUUM` leaves the size as it is.

A VFS has one way to get its journal into memory: it returns `SQLITE_OPEN_MEMORY` from `xOpen`. SQLite then takes the database itself
for one in memory, and `sqlite3_backup_step` refuses to change the page size of such a database. The flag is read once, at the opening,
and the refusal comes before any write reaches the VFS.

Not returning the flag was tried. The restore then works, but SQLite counts the tenant among the files that need a super-journal. Every
transaction over two tenants, or over a tenant and one file, then meets the second limit below, which is far worse.

Convert the file first, with `PRAGMA page_size=8192; VACUUM;`, or restore it into a new tenant.

## Two plain files under a tenant

With a tenant as the main database, a transaction that writes two plain files fails with "unable to open database file".

SQLite commits two files through a super-journal. It names that after the main database, has the main database's VFS create it, and
writes the name into each file's journal. After a crash, whichever program next opens such a file looks for that name, with its own VFS
and perhaps without the extension. If the name is missing, it takes the commit for complete and deletes the journal, although the file may be half written.
So the name must be an absolute path that lasts as long as the files, and that all their users see. The extension must choose it
when the tenant is opened, before it knows of any file.

| Way round | Why not |
|---|---|
| A temporary file, or the working directory | A recovery does not find it, and leaves a corrupt file. |
| A fixed directory such as `/var/tmp` | The same, after it has been cleaned, or from another container or machine. |
| Blanking the name, so that each file recovers alone | Each file then commits by deleting its own journal, and under a super-journal SQLite ignores an error from that. A confirmed commit could be rolled back. |
| Giving the tenant an empty name, for which SQLite uses no super-journal | Every connection would report no file name, which drivers take for a database in memory. |

These were weighed by reading SQLite's source, and not built. Open one of the files as the main database and attach the tenant, which works.

## The tests

`statements::a_file_with_another_page_size…` and `attached::a_transaction_can_write_two_plain_files…`, in `crates/tidewell/tests/sqlite`,
are expected to fail.
