# One leader, and one owner who answers

## The problem

The serving lease keeps a replaced owner silent only if one controller leads at a time, and only if
each lease really ends. Independent tests, by models, broke both conditions on the real programs.
The election took a vanished key for the end of a term, and etcd 3.4 revokes living leases when a
stalled member wakes.

The rule now is that **a term or a lease ends by its holder's own word or its holder's own time,**
and never by what etcd says of it. `etcd/vacancy.rs` decides this for terms.

## Options for the election

| Option | Takeover after a crash, with a lease of 2 s | Verdict |
|---|---|---|
| Require a newer etcd | Unchanged | The manual installs 3.4, and a deleted key would still make two leaders. |
| Wait a whole lease after the key has vanished | Two leases, by calculation | It is safe, and twice as slow. |
| Ask etcd for the lease's remaining time | Unchanged | The answer needs no quorum, so the stalled member can give it. |
| Write a note with each renewal, and count from the last write seen | Unchanged | It was built first, and [a slow disk left no leader](bugs/a-slow-etcd-disk-left-no-leader.md). |
| Renew by reading the note, which a follower challenges if the leader does not answer it | Unchanged | Chosen. |

The follower's count runs beside etcd's own timer, and ends at about the same time. A leader that has
lost only etcd is not challenged, so that takeover needs two leases.
The note is a key of its own, so that it outlasts the leader's key, and so that earlier
versions still find a plain URL in `leader`. The model `election` checks the rules, and finds two
leaders when any of five is left out.

Two controllers on three members of etcd 3.4.23 gave these times from the signal to the next leader's
first answer. The machine was busy with other work.

| The leader gets | Runs | Before | After |
|---|---|---|---|
| `SIGKILL` | 10 | 2.34 s (2.17 to 2.48) | 2.32 s (2.20 to 2.44) |
| `SIGTERM` | 4 | 0.10 s (0.05 to 0.11) | 0.07 s (0.06 to 0.10) |

Renewals overlap, so that one which is lost in etcd's own election does not delay the next.

### Leases of different lengths

The first idea was to state the lease in the note, and to wait for the longest one seen. That fails
for a controller that starts on a wiped etcd, which has seen none. Refusing unequal settings fails in
the same case. Only a bound that every controller knows in advance is safe.

The bound is paid at every cold start and after every outage of etcd, so it is short: 3 s, which was
the former default. Two things were given up. The default wait in those cases grew from 2 s to 3 s,
and a high `--lease-seconds` no longer lets a term outlast a long outage of etcd.

### What the election still assumes

A controller must be able to notice a wipe or a restore, by a revision that has fallen, a note that
has gone, or a gap of one lease between two reads. A restore that is over within one lease, and that
brings back exactly the state which the controller last read, is invisible to it.

## Options for a suspended machine

| Option | Verdict |
|---|---|
| A task that watches the clocks | After a resume, a request can run before that task does. |
| Three timestamps in every lease and every request for one | It is exact, but changes every interface that passes a time. |
| Compare the clocks at each check, and void all that was asked for before a jump | Chosen. One type, `SuspendDetector`, serves servers and controllers. |

The simulation gives the detector clocks that never jump, so a seed still replays. Its suspended
servers therefore stand for machines on which [every clock stops](bugs/a-machine-whose-clocks-all-stop-answers.md),
which remains open. [A lone controller that is replaced while it runs](bugs/two-lone-controllers-both-lead.md) now stops.

## What the wait for a receipt costs

One SQLite `FULL` writer of `bench/sqlite` ran for 4 s on a store with 20 ms of latency, three times in
turns, on a busy machine. "Before" is a release build and "after" a development build, which is slower.

| Figure | Before | After |
|---|---|---|
| Median commit in each run, ms | 28.9, 26.6, 24.6 | 27.6, 26.6, 25.9 |
| Commits over 60 ms when the leader freezes | One of 1.03 s | One of 0.25 s, and one of 1.03 s |

The rest is calculated, and was not measured. Commits share heartbeats, so 4,000 tenants wait side by
side. But the only bound on those heartbeats was one in two round trips. A hundred busy servers would
have kept about 50 in flight, and so saturated a leader however fast it was.

| Option | Verdict |
|---|---|
| One heartbeat in 5 ms at most | That still allows 20,000 a second from a hundred servers. |
| One in 20 ms at most | It slows a lone writer on a fast store. |
| Pause 5 ms for each receipt beyond the first in the last heartbeat, up to 20 ms | Chosen. A hundred busy servers send 5,000 a second, and their commits wait up to 20 ms more. |

A server whose commits come singly still sends a heartbeat for each, up to a few hundred a second.
An overloaded leader that keeps answering [slows commits](bugs/a-slow-leader-missed-a-receipt.md).
A cap on that wait would bring back the loss that it prevents.
