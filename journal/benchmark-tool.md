# The benchmark tool

Every later claim is measured with `tidewell bench`, so it has two jobs that pull against each other.
It must check every byte of every answer, and it must add next to nothing to a p99 of 1 ms while it
makes 1,000,000 reads/s, or 300,000 reads/s beside 2 million records/s, on the cores that the server
does not have. `sustained.toml` is 90 GB of log and 54 million reads; `fleet.toml` has 40,000 tenants.

## Write down now, judge later

Nothing is checked or summed while the phases run. A read leaves its wait and a CRC-64 of its answer;
an acknowledgement or a durable report leaves its time. Afterwards all cores replay the logs and
compare. For a run of `peak.toml` with 3.7 million answers, checking and summing took under 7 s.

A live model was not built: it would have to keep every page at every position that a history read
may ask for, and apply 2 million records a second beside the readers. Keeping every wait costs up to
64 bytes a read, and in return percentiles are exact and no histogram sits near a threshold.

## A log that is never stored

Readers need "the tenant's newest position at time t", writers need the entries, and the model needs
them again. All three compute them from the seed:

- A record's page, offset and bytes depend only on its tenant and its number.
- Kinds and entry boundaries come from one shuffled deck of 131,071 records for each group, with
  running totals, so the position of any entry is a lookup.
- A position is the size of the log so far. `retain_mb`, `ingest_mb` and the undurable size are
  subtractions, and log that a server has not accepted queues as a count.

Each tenant's supply of log starts at a random byte inside its first entry. Started at the boundary,
every tenant would owe about 2.8 KB at any moment, by arithmetic 3% of the log of `fleet.toml`.

## What is not taken on trust

`run.dangling` and `run.false_durable` come from the emulator's ordered feed of changes, not from
polling, so an object that is deleted and put straight back is caught. The tests inject each lie
through a proxy or the emulator's API: one flipped bit, an answer from one position earlier, one early
durable report, a deleted live object, an answer below the horizon, a refusal that did not wait.

A "future" read could have been left to the client library, which retries until the deadline. A server
that refused at once would then have passed. The tool counts attempts instead: two or three in a
second is a server that waited.

## What went wrong

All figures are from a 32-core VM that other builds and runs kept at a load of 30 to 150. They show
large effects only.

**Retries starved new queries.** On the first run of `peak.toml` the server fell behind, over a million
reads were open, and the client library retried each about ten times a second. I had assumed that
open reads cost nothing. New queries went out late by 58.7 s (p99 of the `peak` phase), and the wait
for open work took 70 s instead of 10. A cap on open reads would have closed the loop, and let a dead
server's tenants hold up the others. Instead a read that has had a setback goes on only through a
queue that is served 16 at a turn. With that and the next change, the same overload gave 0.81 s.

**Two queues on one thread.** Queries ran in a `LocalSet` and connections on the runtime beneath it. Once
queries fell behind, their pages kept the receive buffers from being reused, and 43% of a reading
thread's time went to clearing fresh pages: at 1,000,000 reads/s the tool was 1.0 s late. With both in
one queue it was 0.175 ms late (p99), and the eight threads spent most of their time polling idle.

**One connection for each thread** gave a 16-core server eight connections, and so eight busy cores at
most if it serves a connection on one thread. The default is now two for each core.

## Still open

With 300,000 single reads/s and 500 MB/s of log the tool has only been run on the busy machine. It made
every read and sent all the log, at best 3.9 ms late at p99, which is too late to judge 1 ms by. Half of
the writers' time was page faults for the log that they must hold until it is durable. `gen_lag_p99_ms`
is in every report, so a run that the tool spoiled says so.
