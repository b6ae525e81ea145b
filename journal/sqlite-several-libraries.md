# Each SQLite library in a process has its own routines

## The problem

Python's `sqlite3` and APSW each bring a SQLite, and share one copy of the extension. It kept only the first
one's routines, so the second [could not attach a tenant](bugs/sqlite-second-library-could-not-attach.md), and
[opened a local file for one](bugs/sqlite-second-library-opened-a-local-file.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Ignore the failed check of the locking mode | One library would still run on another's memory. |
| Refuse to load into a second library | It is safe, but breaks programs that worked. |
| Keep the routines in the VFS | The statement hook and the wrappers of other VFSs cannot reach them there. |
| **Number the libraries, and give each its own instance of those callbacks** | Chosen. Nothing is allocated or freed, but the number is limited, to eight. |

## What remains

The extension wraps only one library's `xDelete`, so in any other it refuses a commit that needs a
super-journal. That passes no memory between libraries.

At first, all messages went to the first library's error log. That was taken to be harmless, but it
[crashed a program](bugs/sqlite-logged-through-an-unloaded-library.md) that had unloaded this library.
