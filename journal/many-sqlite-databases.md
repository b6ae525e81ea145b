# A thousand databases in one process, with or without a controller

## The problem

Each SQLite connection had its own runtime and client, and so a thread and seven file descriptors.
Each also found out by itself that the controller was down, by retrying for a second, and forgot it
after 20 s. A program that read 22 databases in turn therefore waited a second for every query.

The figures are from optimised development builds, with one server on loopback. The machine had 32
cores and a load average of 65 to 120.

| | Before | After |
|---|---|---|
| Databases opened under 1,024 descriptors | 145 | all 1,000 |
| Descriptors then | 1,021 | 15 |
| Threads of the extension | 145 | 1 |
| Resident memory of the process, for each database | 400 KB | 140 KB |
| A query in each of 22 databases, controller frozen: first round | 22.0 s | 1.01 s |
| The same, second round | 22.0 s | 0.0014 s |

## Sharing sockets without sharing rights

A server lets a socket do whatever any token presented on it allows.

| Option | Verdict |
|---|---|
| One client with all tokens | A database with a `read` token could write, if another had a `write` token. |
| One client for each token | A token for each customer is the usual case, and would share nothing. |
| One client, which checks each request against the claims of its token | Expiry would go by the client's clock, and the rules would exist twice. |
| A token in every frame | It changes the protocol, and costs every read. |
| **Groups of sockets, in which one token at most covers a tenant** | Chosen. The server stays the only judge. |

`Client::session` implements it. A session changes group only when it must present a new token.

Sessions do not share routes. A client accepts no lower generation than it has seen, so after a
cluster was made anew, a shared cache would have refused it until the process ended. They do share
rounds of lookups. Otherwise a crash would make 1,000 writers open a socket each to the controller.

## How many threads

We guessed that four would be better than one. Each figure is the median of three sets of five runs,
in seconds, and the table has 200,000 rows of 200 bytes.

| Threads | 2,000 point queries | The same, 8 callers | A scan | The same, 8 callers |
|---|---|---|---|---|
| one for each database, as before | 0.22 | 1.22 | 0.13 | 0.29 |
| **one** | 0.23 | 1.45 | 0.12 | 0.39 (0.20 to 0.50) |
| two | 0.28 | 1.17 | 0.12 | 0.30 |
| four | 0.31 | 1.18 | 0.13 | 0.35 |

A second worker slows every lone query, probably because Tokio's workers wake each other. One thread
costs eight busy callers a fifth to a third. Several runtimes of one thread each might give the best
of both, but would multiply the sockets, and were not built.

## Checking a route while the controller is down

The check guards against a replaced server whose clock has stood still.

| Option | Verdict |
|---|---|
| Drop it, and rely on the lease | It gives up the bound on staleness for a suspended machine. |
| Always check in the background | The first query after an idle time would be unchecked, or idle databases would poll. |
| Share the 20 s of grace | A query still waits a second in every 20, and none is checked for that long after the outage. |
| **A circuit breaker, closed by a probe in the background** | Chosen. One query in a process waits, once, and checks resume half a second after the controller does. |

A check has a request of its own. In a shared round it would wait for the 5 ms between rounds, and for
up to 1.5 s behind a name that the controller has to look for in the bucket. Lookups can therefore
overlap, so each has a serial number, and an answer that was overtaken is dropped.

Many programs open a connection for each request. So while the breaker is open, a new session starts
from the last confirmed route of its name, which is as safe as a connection that had stayed open.

## The tests

They are `many.rs` and `tokens::no_database_gains…` in `crates/tidewell/tests/sqlite`, and
`crates/clients/client/tests/scripted/sessions.rs`.
