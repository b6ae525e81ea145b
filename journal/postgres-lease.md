# PostgreSQL's primary has a lease, which a watchdog enforces

## The problem

The fence keeps a replaced primary from committing, but PostgreSQL answers reads from its own memory.
Independent tests, by models, got an old balance for 60 s from a primary that was cut off, and without
end from one whose command had been suspended with Ctrl-Z. Only the command looked for a successor.

## The design

1. A primary may answer for 2 s after it *asked* for marks whose end is one of its own entries. It asks
   four times a second. The page server's own lease makes those marks current.
2. A successor waits for 3 s after its fence has become durable.
3. A separate process, the watchdog, gets each renewal through a pipe. When the lease lapses, it sends
   `SIGSTOP` to the postmaster and its descendants, and at the next renewal `SIGCONT`.
4. A clean stop says so in the header, and the next start does not wait.

## The options

| For a lapsed lease | Why not |
|---|---|
| Kill PostgreSQL | Every outage longer than the lease would cost all connections, against the promise that an outage only makes clients wait. A lease of `--patience` would make every start after a crash take a minute. |
| Fail the mount's reads | A query that hits shared buffers never reaches the mount. |
| A timer in the command | It stops with the command. |
| Freeze a cgroup | An ordinary user or a container often has no cgroup to write to. |
| Pass every connection through the command | Only this could check the lease at each answer. It adds two wake-ups to each direction of every query, and hides the client's address and user from `pg_hba.conf`. |
| **Suspend PostgreSQL from another process** | This was chosen. |

Only the last was built. Since a lapse merely pauses PostgreSQL, the lease can be short. An idle tenant
is served again 1 s after its server's crash and 1.6 s after a freeze, so 2 s usually spares even the pause.

The successor could recover during its wait, and hold back only its commits. But with
`synchronous_commit=off` no request to the mount marks a commit, so there is nothing to hold back.

## Three things that the first sketch got wrong

**Comparing LSNs does not show a successor.** A busy primary has entries that it has not sent, so the
fence can lie below its own last LSN. It now keeps its own marks, and compares digests.

**A clean stop cannot be a plain flag.** A restore to the LSN of a clean stop would bring the flag back
while a later primary still runs. And a branch of a running primary would wait for nobody. So the header
names the tenant and the incarnation in which its primary ran. A start waits unless it finds a release
from its own incarnation, or is the first primary of the first tenant of that name.

**A successor that stops early must not release.** Its predecessor's lease may still run, so a release is
possible only after the wait.

## Winning against a busy primary

A fence is an append at the end of the WAL, so a successor 30 ms away lost every race against a primary
that committed every 25 ms. A successor that has lost once now takes the tenant's advisory write lock.
The primary's renewal is a request for that lock, for a millisecond, and it appends nothing new while
that is refused. It could have exited at that sign instead, but a successor that then died would have
left no primary. A lock that nobody renews lapses in 5 s.

## What it costs

These are single runs of debug builds, with a store of 20 ms, at a load average above 100 on 32 cores.

| | Before | After |
|---|--:|--:|
| A start after a clean stop | 0.48 s | 0.36 s |
| A start after a kill | 0.60 s | 3.5 s |
| A takeover from an idle primary | 0.53 s | 3.7 s |
| A takeover from a busy one, 30 ms away | never | 5.1 s |
| 100 commits of one client | 3.6 s | 3.8 s |

The first start after a restore, a reset or the reuse of a name waits too. A clean stop makes one more PUT.
Reads of cached data now pause while the command cannot reach its server or its token has expired. An independent
test, by a model, showed that PostgreSQL's timers run on during that pause: an outage of 10 s ended a busy connection
whose `idle_in_transaction_session_timeout` was 5 s. Those timeouts are off by default, apart from the ones for
authentication and replication.

On that machine, with 685 processes, PostgreSQL was suspended 1.82 to 1.95 s after its command, in eight
tries. So the successor's extra second was hardly used.

## What stays open

The watchdog must get to run. When a whole machine or container resumes from a pause, its timers have
expired, but a backend with a waiting query may run first, and answer from the old state until the
watchdog has found it in `/proc`. The same holds for as long as somebody suspends both the command and
the watchdog. No commit can succeed then. The kernel has no timer that signals another process, so only
the proxy above would close this. `a_replaced_primary_does_not_answer_although_its_watchdog_is_late`
(`tidewell`, `postgres`) is expected to fail.

A successor of version 0.3.0 or earlier does not wait, and a primary of those versions has no lease.
