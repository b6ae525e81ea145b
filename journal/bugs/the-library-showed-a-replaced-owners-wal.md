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
| Have the server check the store for each such call | Chosen in the end. It needs a new request in the protocol. |
| Have the server wait out a lease, and ask it again | Chosen at first, and last in `0c3e2f98`. It took 0.85 s, and passed any replaced owner whose lease was renewed or extended. |

The request *check owner* has the server make a head check, which rests on no clock.

## A leader without records

A new leader takes a running lease for proof that an owner is current (rule S2). If the owner's clocks had stopped
and the records are lost, that leader confirms a replaced owner's route. So the library also sends *check owner*
after a confirmed route. A leader knows of every successor in its own term, so the owner needs only one head check
after each registration, and otherwise answers from memory.

| Option | Verdict |
|---|---|
| A head check for every new position | It would add a LIST to each step of a replica, and hide all undurable WAL in an outage of the store. |
| Every attachment checks its head at each registration | Chosen. Each change of leader costs a LIST for every tenant, in the background. |
| One check for each registration, when a client asks | Chosen at first, in `d00089db`. An independent test then restarted the controller, and took the store away 20 s later. No client had asked in between, so reads of undurable WAL failed for the whole outage. |

If the leader changes during an outage of the store, other clients' undurable WAL stays hidden until the outage ends.

The tests are `undurable_wal_is_shown_only_if_its_owner_passes_a_head_check` and `an_owner_whose_lease_a_new_leader_renews`.

## A replaced lone controller

A lone controller that has been replaced while it runs still confirms its own owners: for 5 s, or for as long as it cannot
reach the bucket. [No rule](two-lone-controllers-both-lead.md) can tell the latter from an outage of the store. So
any fix must hide other clients' undurable WAL in every outage.

| Option | Verdict |
|---|---|
| It confirms routes only while its last listing of the claims is fresh, and fails nothing over until a predecessor's has aged. | Not built. It rests on clocks and delays failovers after each restart. New handles need a confirmed route, so they could not read even durable WAL in an outage. |
| A confirmation waits for a listing of the claims that began after the lookup. | Not built. A successor attaches tenants without waiting for its claim to be stored, so the listing proves too little. |
| A head check for every new position, in every cluster. | Clusters on etcd would pay for nothing. |
| The same, if the route says `lone`. | Chosen. It rests on no clock, and the server needs no change. |

The library first sends *check owner* as before, which is answered from memory with the marks. It asks for the head check only if
the position is above the durable one, and has been neither checked nor written by this client. Without that first
step, `lsn_at_ms`, `commits` and `mark_before` would fail in an outage even for durable WAL, because their answers do not say what is durable.
Reads of durable WAL, and reads that name a generation, run no new code.

SQLite asks for the marks at the start of each transaction, so one commit that waits for the store would have stopped all its readers. But it
reads only durable commits, and needs no check at all. The option `checks_undurable_wal` turns the checks off for it, for PostgreSQL, for `token issue` and
for those `tidewell tenant` commands that show only a tenant's state. The first version of that option skipped only the new head check.
To skip all of them is simpler to explain, and also saves SQLite the lookup at each commit of another process.

The tests are in `cluster/lone_controllers.rs`. Against the former controller, both `marks` and a read showed the replaced owner's WAL,
within the 5 s and while cut off. The cost of the additional LIST has not been measured.

An independent test then found that `explain` still returned such a page. It now makes the same check.

Before it lists the claims, the first controller may attach a tenant again, and so replace its successor's owner. So controllers on etcd
say `lone` too, while the bucket has a claim and until they have looked. A claim is never removed, so a cluster that once had a lone controller
pays for ever. The test shows that they say it, and does not stage the return of the tenant.

### The command line

The commands that print a tenant's state skipped the checks, so their ingested LSN and digest could be a replaced owner's. To fail as the library does would have hidden
the backlog from an operator in every outage of the store, and to print the durable LSN instead would have said that all was saved.

They now make the check afterwards, if the state has undurable WAL. If it does not pass within 5 s, those two fields are unknown, and the rest is printed. That costs
a second request for the state, and under a lone controller a LIST. On a busy machine, with a store of 20 ms, the medians of six runs were 89 to 266 ms before and 136 to 272 ms after.
The tests in `cluster/lone_controllers.rs` run `tenant show` too.
