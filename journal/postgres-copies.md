# A copy of PostgreSQL is prepared before any server runs on it

## The problem

A branch, a restore and the past were prepared by settings of their first real start: an archive recovery from an empty archive, and
`default_transaction_read_only`. Independent tests found a dozen faults in that, which are listed at the end. They had three causes.

1. The preparation shared a process with the user's server, so flags overrode it, and its settings stayed on afterwards.
2. PostgreSQL numbers a timeline by counting from what it can see, and a copy cannot see its relatives.
3. Parties outside the tenant remember positions, which a copy takes back.

## Where the preparation runs

A copy now recovers in `postgres --single`, which needs no password, takes no connection and starts no worker. That is an ordinary crash
recovery, so it has none of the stricter checks of an archive recovery. It can run SQL, which is the only way to reach subscriptions. It runs with `fsync=off`,
since the file system keeps the order of writes, and the label that follows is saved.

A postmaster with a private `pg_hba.conf` would have done too, but needs a client, and starts workers.

## The timeline's number

| Option | Why not |
|---|---|
| The next number, as before | Every copy of one state gets the same. |
| Ask the user's archive, as PostgreSQL does | Most users of `archive_command` set no `restore_command`, and two copies can ask at once. |
| Add the incarnations that have passed | This was the first plan for restores in place, to keep the numbers consecutive. But an incarnation is a generation, which every move raises. It also tells no branches or clusters apart. |
| A counter in the cluster | A token for one tenant cannot reach its relatives, and another cluster has no counter. |
| The time | Branches are often started in the same second. |
| The parent's number plus a random step | A long chain of restores runs out of numbers. |
| **Any of 2^31 numbers, at random** | This was chosen. Two relatives agree once in two billion times, and some pair among a thousand once in 4,000. |

Only consecutive numbers let PostgreSQL follow from one timeline to the next. `findNewestTimeLine` stops at the first gap, a WAL receiver asks for the
history of every number between, and `restoreTimeLineHistoryFiles` runs `restore_command` for each. So a random timeline can have no usable parent, and
it claims none. **That is the cost: after a restore, standbys and base backups must be made anew.** Before, a first restore could be followed through the
archive, and by a standby that was behind it. Now such a standby stops with an error, and a recovery from an older base backup ends with the replaced history.
If the cluster told a client which incarnation a restore had replaced, the first restore of each could safely take the next number.

`pg_resetwal` begins the timeline. It only raises the number, so the command writes the number into `pg_control` first. It also replaces that file before
it writes the WAL, and a cut between the two would be a state that never starts. So it runs on a local copy of `pg_control`, and the command stores the new
segment, then `pg_control`, and then the rest.

## The past

Only a standby refuses `BEGIN READ WRITE`. Failing the writes in the file system would end in a panic, and not in an error.
A standby cannot simply be started on a crashed state, since it may lack a snapshot, and would keep the locks of unfinished transactions for ever.
So the past recovers in single-user mode first. A standby has no `SERIALIZABLE`, cannot read unlogged tables, and lists no prepared transactions.

## The time

These are three alternating starts each, on a store of 20 ms, at a load average of about 100 on 32 cores. The old program was a release build, and the new one an optimized debug build.

| Seconds to `ready` | 15 MB, before | After | 300 MB, before | After |
|---|--:|--:|--:|--:|
| After a clean stop | 0.20 to 0.21 | 0.24 to 0.32 | 0.20 to 0.31 | 0.23 to 0.29 |
| The past | 0.15 to 0.16 | 0.25 to 0.29 | 0.18 to 0.20 | 0.21 to 0.22 |
| A branch's first start | 0.69 to 0.73 | 0.64 to 1.10 | 0.78 to 0.82 | 0.55 to 0.64 |
| The first start of an imported export, once | 0.23 | 0.94 | 0.25 | 1.02 |

## The bugs

- [Copies shared a timeline](bugs/copies-of-postgres-shared-a-timeline.md), and [one in a new cluster kept its own](bugs/postgres-kept-its-timeline-in-a-new-cluster.md).
- [A copy used its original's slot](bugs/a-copy-used-its-originals-slot.md), and [replication skipped commits after a restore](bugs/logical-replication-skipped-commits-after-a-restore.md).
- [Flags overrode the preparation](bugs/flags-overrode-a-copys-preparation.md), and [some copies never started](bugs/an-archive-recovery-kept-copies-from-starting.md).
- [A standby's copy lacked commits](bugs/a-standbys-copy-lacked-commits.md), and [the past confirmed writes](bugs/the-past-confirmed-writes.md).
