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
