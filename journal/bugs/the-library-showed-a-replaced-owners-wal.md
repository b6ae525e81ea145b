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

All of these calls, [changed pages included](changed-pages-needed-a-controller.md), are promised
to work without controllers, so they skip the check while none answers. They can then still show
such WAL, but only from [a server whose clocks all stopped](a-machine-whose-clocks-all-stop-answers.md)
or [whose lone controller was replaced](two-lone-controllers-both-lead.md).

The test is `no_call_tells_a_reader_of_the_wal_that_a_replaced_owner_took`.

The cost is that lookup, which SQLite connections in different processes pay when they meet each
other's undurable commits. Reads and a single writer make none.
