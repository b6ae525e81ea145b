# An append can flush

## The problem

A commit was two requests in turn: an append, and a flush through the mark that the append had been answered with. The flush began
one round trip late, and a simple client had to handle two failures.

## The options

| Option | For | Against |
|---|---|---|
| Pipeline a flush behind the append | No change to the protocol | Requests are executed in any order, and a flush that comes first is a `conflict`. |
| **A flag that answers once the append is durable** | One request | A writer has one append in flight, so its later entries wait for the PUT. SQLite could not hand its write lock on until then, which would end its group commit. |
| **A flag that only begins the flush** | The PUT begins at once, and nothing waits for it. | A watch or a flush must follow, although it no longer adds to the time. |

Both flags were built, since each suits a client that the other would harm. `LogWriter::commit` waits. SQLite and PostgreSQL's file
system only begin the flush, and so does `LogWriter::flush` whenever the WAL that it covers has not been sent yet.

An append whose flush fails is still acknowledged, with a durable mark that is behind. A refusal would have said that it might not
have been applied, and would have given each error code a second meaning.

## What it gains

It saves one round trip in each commit. On loopback that is too little to measure beside a PUT: an append and a flush take 24 ms
with an emulated store of 20 ms. It was not measured across a network.

It also lets one writer's flushes overlap, since an append can begin one while the writer waits for another. In `pgbench -i`, a sync of
PostgreSQL's WAL took 53 to 56 ms, against 56 to 67 ms before, in three alternating runs on a busy machine.
