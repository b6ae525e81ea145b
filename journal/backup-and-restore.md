# Backup and restore

## The problem

The only backup was a copy made with the store's own tools. Beside a running cluster such a copy can
lack layers, because compaction deletes them while it runs. The only restore was to copy keys back
and run `accept-rollback`. A DELETE that was in flight could then remove what had been put back, and
a failed acceptance could take effect later.

## Copying a tenant that does not stand still

| Option | Verdict |
|---|---|
| Always pin the head first | Two commits for each tenant and run, and no backup without a running cluster. |
| Only retry from a newer head | It never ends for a tenant that replaces its layers faster than they are copied. |
| Retry three times, keeping what was copied, and then pin | Chosen. |

Pins were first meant only to expire, after a day. But they share the list of 64 retired indexes, so
frequent backups would have blocked deletions. A pin that outlasted a short grace period would also
have passed for the deleted tenant. So a backup ends its pin, a name keeps at most eight, and a
deletion or restore drops them.

Index objects are copied unchanged, also when only their inline layer is wanted. So a backup's highest
index may be incomplete, and a manifest says which one counts. Rewriting inline layers as plain
objects would have needed new chunks, whose names the source might use later.

A backup deletes nothing. That makes two runs, or a run and a restore, safe side by side without a
lock. The cost is that a destination grows until the operator starts a new one.

The manifest holds a receipt for each tenant, and the next run tests the head against it. A bucket
that has gone back unnoticed uses object names again, and would otherwise overwrite the good copy.

## The lost numbers

After a loss of keys, a forced restore used the lost index numbers again. The former owner's late
DELETE could then remove a restored index, and its late commit could land above the restored head.
The model `renumbering` compares four ways on:

| The forced change | Result |
|---|---|
| goes on from the head's number | The former owner's next commit becomes the head. |
| attaches at a number from the clock | The delayed attach of an abandoned attempt lands above a tenant that is being served. |
| attaches after the head, and commits at a number from the clock | A late DELETE removes that attach index, or a late commit hides it. Two attempts then do not fence each other. |
| attaches after the head, and again at a number from the clock | Safe in all 598,322 states. Chosen. |

The third was the first guess. What makes the fourth safe is that the high number follows from the
index before it, so rivals still compete for one key, and that no commit is ordered until an index
has been confirmed which the lost history cannot reach. It costs one PUT and one listing.

## Checking the source first

A restore at first read its source only after the attach. A mistyped bucket stopped the owner for 9 s
at each retry, and a forced restore that lacked a layer left the name marked as damaged. Now a server
lists the source before the leader begins the job. That check first ran before the leader's read of
the head, and with a slow store the two together never fitted into a request. They now run side by
side, and a check that takes over half of the request's time is skipped.

`index:newest` first passed over an index whose chunk was missing. It could then settle on an attach
index from the tenant's first day, restore an empty tenant, and sweep everything else. It now passes
over only roots that are unreadable or marked as damaged.

A bucket's name goes unescaped into a host name or a path. The name in a restore request could thus
have led a server's signed requests to another host. Names are now limited to letters, digits and `.-_`.

## Speed and memory

[performance.md](../docs/performance.md#backup-and-restore) has the figures. Layers pass through the
process, because that is where their checksums are verified, and because the two buckets may be in
different stores. A copy inside the store was not tried.

One stream holds 18 MiB and moved 49 MB/s with connections of 90 MB/s, so memory sets the speed. These
are single runs of a backup of 8.3 GB on a busy machine:

| Memory for copies | Time | Peak of the process |
|--:|--:|--:|
| 33 MB | 172 s | 108 MB |
| 250 MB | 18.7 s | 552 MB |
| 333 MB | 13.9 s | 792 MB |

The process takes over twice what its copies hold, so they get a quarter of `--memory-mb`. The link
would allow 6.7 s. `scrub --deep` used to check four tenants at a time, which is slow for thousands of
small ones. It now shares the same bound on bytes.
