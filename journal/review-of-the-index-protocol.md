# A review of numbered indexes, leases and changes to a name

The numbered index, the short leases, the upgrade, entry times, checksums and backups were built at
the same time, and some details were settled in the code and never modelled. A reader who had
written none of it compared the code with [the rules](../docs/index-protocol.md), and tried to turn
each suspicion into a failing test.

## What broke

| Fault | Cause | Now | Test |
|---|---|---|---|
| **One call of `tenant delete --purge` could destroy an earlier tenant of the name,** within its grace period. | The purge of a live tenant spares earlier ones, but the purge of a tombstone drops them all. If the answer was lost, the client's retry found the tombstone. It named the incarnation, but that was compared only with a live tenant's. | A retired index reports its incarnation, and a purge that names one drops no other. | `a_purge_that_the_client_sends_again…` (`promises`) |
| An undelete or restore that had taken effect was reported as a `conflict`. | The client's retry met the version that its own first attempt had made. | If the name has changed after an attempt with an unknown outcome, the call ends as `unavailable` and says that the change has probably been made. | `an_undelete_that_has_taken_effect…` (`promises`) |
| A name whose root was lost before the upgrade could not be restored from an older root, even by force. | A second upgrade wrote an index only if the root was sound, and a root from a backup hardly ever is the last one. | It also writes a damaged index if that names other layers, and `index:newest` takes the newest of those. | `an_older_root_that_replaces_a_lost_one…` (`upgrade`) |
| A deleted tenant whose retired index was damaged outlived its grace period, and was swept every 2 s. | The sweep rightly deletes nothing then. But the leader looked at the expiry only after a complete sweep. | Such a sweep counts as incomplete, and an expiry that is due goes before the next one. | `the_data_goes_when_the_grace_ends_although…` (`promises`) |
| A busy tenant that had been created again, undeleted or restored listed all its objects every two minutes. | It finishes its predecessor's purge, which ended only once rule 9 kept no index. A tenant that commits always has some. | A live tenant's purge ends with its second sweep. | `a_busy_tenant_stops_purging…` (`tenant`) |
| An append was held for 10 s, whatever its `wait_ms`, while a deletion waited for the store. [The independent check](independent-check.md) found this one. | The last flush locks the log, and an append waited for that lock without a limit. | It waits as long as it asked, and is then `unavailable`. | `an_append_waits_no_longer_than_it_asked…` (`tenant`) |

The first fault had another fix: let every purge drop only the last tenant, so that it can always be
repeated. An operator would then have to undelete each earlier tenant in order to purge it. So a
second `--purge` command still drops everything, and the manual says so.

The second could have been answered with success, since an index records what it was restored from.
But it does not record at which version, so a change of settings would pass for the restore.

## What held

These were checked by reading alone:

- **Leases.** No order of late renewals, repeated registrations, withdrawn revocations and restored
  records was found in which two generations answer. Each way into `Serving` passes S6 or a check,
  and an order of an old session meets a slot that has ended.
- **A tombstone's sweep deletes while it lists.** It does so only if nothing is retired, and spares
  higher generations, so nothing can name those objects again.
- **A server forgets the receipts of all but 10,000 ended attachments.** It drops them by generation,
  so never that of a present attachment, and a missing receipt can raise no false alarm.
- **Entry times.** A search that overlaps an append, a merge or a collection gives the right
  position or refuses. It can refuse a time whose answer would be exactly the horizon.
- **Checksums.** No frame is handed out and no handler acts on a body before its CRC has matched.

These were run:

- **Changes under crashes.** Ten clusters of two servers made 230 changes in all, on a store that
  failed 2% of reads and writes. Each was a restore from a backup, a forced restore over a garbled or
  lost head, or a deletion and an undelete, sometimes with another tenant created and purged in
  between. Two processes were killed during each or just after it, and the first lost its directory
  half of the time. Every page at every position was right afterwards, no call was refused for good,
  and the last purge left no layer. Seven calls met the second fault above in its fixed form.
- **An upgrade that is cut off.** Its test compared only indexes and name keys, and so would have
  missed a lost floor marker. It now compares every object but the labels, and still passes.

## What is left

A forced change gives up the name's retired indexes, as the manual says, even if only a chunk was
damaged. Over an unreadable head it also takes the list of borrowers to be empty. That is true while
there are no branches, and must change when there are: the index must then say that its lists are unknown.
