# What SQLite reads while it ignores errors is fetched within the lock

## The problem

SQLite expects a disk, whose reads fail only when it is damaged. A tenant's reads fail in every outage and after every restore. Where SQLite
ignores such an error, the program gets a wrong answer. We had mended that one caller at a time, and an independent test then found five more
cases, three of them caused by the mending.

## The rule

**Whatever SQLite may read while it ignores errors is fetched within the lock, and a failure there is the lock's.** Where SQLite would ignore
even that, the failure is given in a form that it reports. A false cookie exists only within SQLite's check of a failed prepare, which reads
nothing else.

We listed the callers of `sqlite3PagerGet`, `sqlite3BtreeBeginTrans` and `sqlite3Init` in the source of 3.55, and tried
the following on 3.40.1 and 3.53.4. `crates/tidewell/tests/sqlite/unreadable.rs` has them meet an outage, a frozen server and a restore.

| Caller | It ignores | So |
|---|---|---|
| `schemaIsValid` | a failed lock or header | The first page [is fetched within the lock](bugs/sqlite-ignored-a-failed-read-of-the-header.md). A failed lock gives a decoy, or "out of memory". |
| `sqlite3_serialize` | every failed page | The whole file [is fetched first](bugs/sqlite-serialized-zeros.md). |
| `sqlite3_backup_step` | a page that is "busy" | No read is busy, and a backup [gets no decoy](bugs/sqlite-backup-copied-the-decoy.md). |
| `sqlite3InitOne`, under `writable_schema` | the rest of the schema | The read [fails as "out of memory"](bugs/sqlite-took-an-outage-for-damage.md). |
| The integrity check | a failed page, which it calls damaged | It is interrupted. |
| `PRAGMA table_list`, which a later test found | a virtual table's constructor | The read [fails as "out of memory"](bugs/sqlite-listed-a-view-without-columns.md). |
| `sqlite3_blob_open` and its reads | nothing | |

`sqlite3AnalysisLoad` ignores errors too. That costs the planner its statistics and changes no answer, so it was left alone, and not tried.

## Why the decoy stays

Only the last option was built.

| Option | Verdict |
|---|---|
| Always fail such a lock as "out of memory" | It would delete about 60 lines. But every new or misspelt table in an outage would be Python's `MemoryError`, where the manual promises an I/O error. |
| Show an empty file, and so invent no page | Its cookie is 0, as is that of a connection that has seen only an empty database. And a backup that got it would succeed. |
| **Show it only while SQLite is known to be preparing** | A backup has no parser, and a blob has a running statement. |

Our wrong guess had been that a decoy's failing second page makes it harmless to a backup.

## Recognizing `sqlite3_serialize`

The call runs `PRAGMA "main".page_count`, and can fail only until that has returned its row. Only the last option was built.

| Option | Verdict |
|---|---|
| The statement's text, at the lock | An open transaction takes no lock. And a program that writes the same text would fetch gigabytes. |
| The trace hook | A program can replace it. |
| Retry a failed read for ever | After a restore it would never succeed. |
| **Look for the function on the stack** | It is exact, and is tried only for that pragma. It would miss a build without unwind tables, or one that has inlined the call. |

## What it cost

We had hoped to shrink `ffi/`, and did not: each further caller needed its own few lines. The bugs' pages have the times.
