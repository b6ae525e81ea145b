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

## Keeping up with `real.toml` and `records.toml`

The tool and the store have 16 cores: up to eight for the threads that read, and the rest for the log and the store. They
must still keep up on a machine that needs 1.9 times the processor time for the same work.

The log of `real.toml` took 4.4 cores, although it has under half the records of `records.toml`. Its 3,960 small tenants
each append every few milliseconds, and the profile was spread over locks and counters that had last been written on
another core, because the writers were tasks on a runtime that moves tasks between threads. Now each of eight threads has
its own runtime, client, connections and tenants. Three smaller changes came with that, and were not measured apart: the
client sizes its resend buffer once for each batch, the tool keeps freed memory for 30 s, and the lookup of a position
searches about 13 entries of the deck and not 52,000. Sending fewer, larger appends would also have been cheaper, but
it would have made the workload easier for the server.

These runs used the workloads' full rates for 15 s. The large tenants had a quarter of their pages, and the server had
32 GB and its files in memory, so that it could take all of the log. Each figure is from one run. No answer was wrong.

| | `real`, before | `real`, after | `records`, before | `records`, after |
|---|---|---|---|---|
| Cores for the log and the sampler | 4.4 | 3.2 | 2.5 | 1.9 |
| Cores for the store | 0.7 | 0.8 | 1.0 | 0.9 |
| `gen_lag_p99_ms` | 0.070 | 0.055 | 0.041 | 0.024 |
| The same with 8 cores for tool and store, not 16 | | 0.319 | | 0.043 |

The last row stands in for a machine half as fast. All the log was delivered in those runs too, but `real` has little
left: its 4.0 cores become 7.6 of 8. What remains is mostly copying, and the kernel's work for each append. The store's
time is mostly the kernel's, and it was left alone.

Setup was left alone too. That of `real.toml` takes 51 s: 21 s to write, during which the server's cores are busy with
LZ4, and 30 s to read every page once through the server.

## A slow disk

`disk_iops` and `disk_mb_s` put the server in a cgroup that the kernel throttles, so the server meets a real limit and is
told nothing. In `slow-disk.toml` the device completed 99,965 reads in the 10 s that allow 100,000.

That run also showed a fault in `run.throughput_drop`. A phase that drained a backlog answered 6,878 reads a second of
4,990 offered, and the next phase, which answered all of its 5,002, counted as a drop of 27%. A phase is now never
expected to answer more than it was offered.
