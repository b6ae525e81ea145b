# The library showed a replica the WAL that a replaced owner took

An independent test of the client library, by a model, found this.

## How it showed

An owner was suspended with all its clocks, and its successor saved an LSN 20. The old owner woke and
took another LSN 20. `wait_for_changed_pages` told a replica of that position, with its generation,
and the replica then read the old owner's bytes.

## The cause

Only a read at a bare LSN asked the controller about undurable WAL. Other calls handed out such a
position unchecked, and its generation exempted the read that followed.

## The fix

Changed pages, `marks`, `save`, `WriteLock::acquire`, `state`, `commits`, `lsn_at_ms` and
`mark_before` check the route before they report WAL that may not be durable. A client remembers how
far it has checked or written, so it asks once for each new position of another client.

The test is `no_call_tells_a_reader_of_the_wal_that_a_replaced_owner_took`.

The cost is that lookup, which SQLite connections in different processes pay when they meet each
other's undurable commits. Reads and a single writer make none.

## Without controllers

All of these calls, [changed pages included](changed-pages-needed-a-controller.md), are promised to
work without controllers, so at first they skipped the check while none answered. They then still showed
the WAL of [a server whose clocks all stopped](a-machine-whose-clocks-all-stop-answers.md).

| Option | Verdict |
|---|---|
| Wait until the WAL is durable | A reader may not flush, and an owner does so by itself only within 60 s. |
| Report only durable WAL | The marks would be up to 60 s old, and would go back when the controllers fail. |
| Doubt a server only after a long silence | A client that connects after the suspension has heard no silence. |
| Have the server check the store for each such call | It would be the fastest, but needs a new request in the protocol. |
| Have the server wait out a lease, and ask it again | Chosen. |

The library sends a watch that waits for 0.85 s. The server times that wait, so its lease runs out even
if its clocks had stopped. A second request then needs a new lease, which a replaced owner cannot get.
The watch ends at once if the WAL becomes durable, as a SQLite commit soon does.

The cost is up to 0.85 s for each new position of another client, and only while no controller confirms
the route. A call with a shorter deadline is `unavailable`, but the check goes on, and the next call for
that position does not wait. It cannot help if a controller renews the replaced owner's lease, which
assumption G allows in two cases. The test is `without_a_controller_undurable_wal_is_shown_only_if`.
