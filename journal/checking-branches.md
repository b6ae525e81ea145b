# Checking branches, restores and entries in parts from outside

`testing/promise-check` knew only tenants that begin empty or come back by an undelete, and its parser
refused any index with a borrower. The new rules were written from the documents.

## One model for all three

The judge keeps a tree of appends, each recorded as a seed. A branch, a restore and an undo all become
a *graft*: the source's durable appends up to the position, with the last one cut off there and given
the new digest. Every existing rule on pages, bases, marks, horizons and times then applies unchanged.
An entry in parts is an append that is cut off after its first entry. It counts as sent only with its
last part, so any earlier trace of it is "log that was never sent".

The new load is a part of its own, so the other parts keep their workloads. Eight lies are planted in
each record, and one deletion of a borrowed layer in a bucket. All are found.

## Wrong guesses

The first run, on an AMD EPYC, broke five rules. In each case the rule was wrong or the manual silent.

| The checker assumed | In fact |
|---|---|
| A borrower's key stays while the head lists it. | The sweep deletes the key, and a later commit drops the borrower. The rule is now that the key stays while the branch names a foreign layer. |
| `lsn-at` gives only positions of entries. | A time list has runs and not entries, so a cut between two entries looks like an entry with the next one's time. Its pages are those of the entry before. The manual now says so. |
| An undated entry in parts is dated at its last part. | It is dated at its first. The manual now says so. |
| A branch of a replaced incarnation is `no_such_tenant`. | It is a `conflict`, as a deletion is. |
| No read is `unavailable` without a fault. | One that waits for a last part's commit is, as documented. Only that case is exempt. |

## A relay that never caught up

With 280 runnable threads on 8 cores, three parts reported tenants that "wait for their former owner's
lease" for 40 to 90 s, which looked like a fault of early failover. But all servers had lost the
controller at once, and it logged their abandoned registrations in batches. The relay in front of the
controllers and etcd names each caller by searching `/proc/PID/fd`, and searched every process in vain
for a caller that had given up. Each timeout brought a new connection, so one relay stayed behind even
after the load had fallen, with 11,000 sockets and 90% of its system time in `readlink`. It now skips
closed sockets, and remembers what a search has seen.

## Objects that no index named

`heavy` reported 1,749 objects that outlived 90 s of sweeps. None had leaked: they were the uploads of one
image job, which a move had made start again, and which then ran for 78 s. The tenant had layers of 64 KiB
and was cold. A scan read ahead only within a layer, so the job waited for a table and then for the
blocks of each of thousands of layers in turn. The check is unchanged. Jobs now load small layers ahead,
one for each 8 MiB of their memory. With a store of 20 ms and a server of 500 MB, compacting a cold
tenant of 2,000 rewritten pages in such layers takes 2.8 s, and took 20.2 s.

That was not enough. With seed 103427007, `heavy` reported 1,572 objects of the same kind of tenant. Its new
owner had uploaded 24 layers a second since the move, and made its first commit after 97 s, 31 s after the report.
The wrong guess was that a job has few inputs, as it had in the measurement above. A job divides its windows
among its deltas, and loaded a layer ahead only if it fitted in one window together with the open one. At 500 MB
that fails from about 50 deltas on, and a tenant that has outrun its compaction brings 128. The record does not
say how many this job had, but such a job is as slow as it was.

Now an input that has reached the last window of a layer loads the table and the first window of the next. That
takes the place of the window that it would otherwise load ahead, so the job needs no more memory or requests.
These are single runs on a busy AMD EPYC, with a cold tenant of 5,000 pages and deltas of 200 pages each:

| Deltas | Store | Before | After |
|---|---|---|---|
| 128 | 5 ms, and 60 ms at p99 | 68.1 s | 13.4 s |
| 128 | The same, with the check's errors and stalls of 15 s | 75.4 s | 21.7 s |
| 40 | 5 ms, and 60 ms at p99 | 6.2 s | 5.7 s |
| 40 | The same, with the check's errors and stalls of 15 s | 7.9 s | 15.0 s |

The last row probably met a stalled request, since a job's requests are not hedged. That was not confirmed.
Nothing bounds how long a job's uploads stay unnamed, so a job that is large enough would still fail this rule.

## A tenant that took no log

`heavy` also reported a tenant that took no log for 165 s, on either server. Its writer had drawn an append of
71.7 MB, which is over the largest frame, and had sent it again 200 times. Each copy rightly ended its
connection. The writer now cuts such an append down to 64 MiB.
