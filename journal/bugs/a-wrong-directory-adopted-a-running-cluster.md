# A wrong directory let an adoption take a running cluster's bucket

## Who found it

It was what remained after [a doubled slash](a-doubled-slash-adopted-a-running-cluster.md), which a model found in an independent test of the operator's tools.

## How it showed

`init --adopt` was given an empty `--dir`, whose lock keeps no controller out, and succeeded on the bucket of a running cluster. That cluster then
reported LSN 20 as durable. In the new cluster the WAL ended at 10.

## The cause

The adoption fences each name with an attach index. That stops an owner, but its leader then attaches again above the fence, in keys that the new
cluster never reads. Servers read the label only as they started. A name that was created afterwards had no fence at all.

## The fix

An attach reads the label after it has written its index (rule 5), and the adoption claims the label before it lists the names. So either the attach sees the claim
and fails, or the adoption sees the attach and fences it. A server that sees the claim exits, since each further try would leave an index for ever.

The label is listed beside the attach's second listing, and is downloaded only if it has changed. A lost or damaged label stops no cluster, unless the
record of eras shows an adoption. The attach of a planned move skips the label: it follows an owner's commit, so the name has yet to be fenced.

The adoption had two more holes of this kind. It did not fence a damaged head, "since no server commits to such a name", but a forced restore does. And a forced
attach could jump to a generation inside the era that the adoption had already chosen. The adoption now fences that head, and in the second case fails and must be repeated.

The model `adoption` checks the rule in 94,305 states, and catches six ways to break it.

| Other option | Why it lost |
|---|---|
| Refuse records that do not name the cluster | Empty records are also what the loss of the directory leaves, and an idle cluster writes nothing that would show it to be alive. |
| Mark the fence as damaged | A repeat of an interrupted adoption would take every tenant for `corrupt`, and new names would not be fenced. |
| Read the label before the index is written | The model shows a whole adoption between the two. |
| Skip the label whenever the head is a commit | It would make most failovers free, by the argument for planned moves. But the adoption of a backup fences nothing, and its heads are commits. It was not built. |

## The tests

`crates/storage/index/tests/remote/backup/only_copy/running.rs` runs an adoption at each request of an attach, and an attach at each request of an adoption.
`testing/regressions/wrong_directory_adopts_a_running_cluster.py` shows it on real processes. The former cluster now refuses its last append, so the script
demands that the new one has whatever was reported, and that the server has exited with the reason.

## What it cost

An attach makes one more listing, and no more round trips in series. It does wait for the slower of two listings. With the emulator's median of 20 ms and p99 of 100 ms,
that is about 10 ms more on average, by calculation. No format has changed.

A server with 4,000 empty tenants was killed and started again, three times with each build, alternately. These were debug builds on twelve cores of an Ice Lake Xeon, which
others shared at a load of over 50, so the times show only that the cost is below that noise.

| | Listings | GETs | PUTs | Seconds until all tenants were attached |
|---|---|---|---|---|
| Before | 8,028 | 4,004 | 4,021 | 8.3, 12.4, 9.3 |
| After | 12,029 | 4,004 | 4,023 | 7.1, 10.6, 11.0 |

The counts are medians.

## What a second test found

An independent test of this fix, by a model, found two bugs.

### A lost label stopped an adopted cluster

The fix caused this one. If a cluster had come from an adoption and its newest label was deleted, each server exited at its next attach, and said that the bucket had been adopted.
The adoption's claim stays directly below the label that it wrote, and a server took any claim for a new one.

A claim now counts only if its floor is above the first generation of the server's era. An era begins at its claim's floor or above, also in version 0.2.0, and a later claim's floor
is above that beginning. Comparing the eras instead would have needed a second rule, since the claim of a backup lists none.

The tests are `the_claim_from_which_a_cluster_came_does_not_stop_it_but_the_next_one_does` and `testing/regressions/lost_label_stops_an_adopted_cluster.py`.

### The owner of an unreadable head was not fenced

This one was old. If a tenant's newest index was damaged, its former cluster reported a commit after the adoption had ended. The adoption assumed that only a forced
attachment commits on a corrupt name, but an owner that attached before the damage never reads its head again.

The adoption now fences an unreadable head too, with an index that is marked as damaged. It does not fence every corrupt name. After a rollback, the next number is a lost index's,
so a fence there would stop no owner, and would take the key to which the operator may put that index back. A refusal lost because it would keep a bucket with one damaged tenant from being moved.

The tests are `an_adoption_fences_an_owner_whose_head_is_damaged` and `testing/regressions/adoption_does_not_fence_a_damaged_head.py`.

## What remains

If the newest index is lost, the fence takes its number, and the owner writes the one after that. Only a receipt shows the loss, and a wrong directory has none.
`an_adoption_fences_an_owner_whose_head_is_lost` shows it, and is expected to fail.

The mistake still takes the bucket from its cluster, whose owners answer reads from their old state until they try to commit. Servers of earlier versions do not read the label again.
