# Simulating numbered indexes and revocations

The simulation judged one mutable root for each name. Numbered indexes, revocations and deletion
with a grace replaced that, and the simulation had to judge them as strictly.

## The model keeps its own sequence

The product knows which indexes must stay from the ancestry and from listings. The simulated store
uses neither. It remembers every index that was ever the head, and takes a change of generation for
an attach. So it can judge the ancestry, and each DELETE at the instant that it lands.

## Time had to be scaled

A superseded index is kept for two minutes, and a run's faults last at most 45 s. With the real delay
no index would be deleted during the faults, and the second listing of an attach would never matter.
So the delay is 4 or 8 s in 97 runs of 100. An attach then took a number that had been used and
deleted in 16 of 853 seeds. In the `dev` profile on a busy machine, a seed cost 0.9 s of a core before
and costs 1.4 s now. It simulates 66 s, where it simulated 49 s. The `simulation` profile takes 1.1 s.

## Four rules changed with the protocol

- **A confirmed route no longer shows that a deletion was dropped,** because the leader confirms
  routes while the owner flushes for it. A route of a later generation or a later term still does.
- ***Routes* is not demanded once a server has been suspended with its clock.** A new leader takes a
  running lease for a check (S2). In one seed a server slept for 14 s and was failed over, the records
  were lost, and the next leader vouched for it. The old protocol read the store here, and passed.
- **A deletion may be a `conflict`** if the settings changed after it was first asked for.
- ***Times* goes by the times of entries.** A server's wrong clock now misdates them by design, so most
  tenants of the history check date their own entries, and are judged with no excuse.

## What it found

About 12,000 seeds were run during the port. None showed wrong bytes or lost log.

- **A deletion carried an expired index over, and the leader then put its purge off for an hour.**
  The pause now starts at 5 s and grows.
- **With `--unsafe-ignore-lease`, an attachment answered before it had opened.** The leader still
  vouched for its predecessor. That switch for tests now ignores only the end of a lease.

A later run of 20,000 seeds found these.

- **A change of settings that ran out of time gave a final `conflict`** (seed 920001456), although
  its caller had named no version. It is now `unavailable`.
- **A grace ended a second early if the server's and the store's clocks were behind** (seed
  920005826). The leader's lead over the server was added to the grace, and rounded down. If only the
  server was behind, that lead was added to the store's clock, so data was kept too long by the whole
  error. The grace now counts from the latest of the three clocks.

Twice the fault was in the simulation. A stalled write of an old index landed during the rollback
stage, and was taken for an attach. The run now waits for such writes first. And records that were
restored under a living leader brought an old drain back beside a new one, so that no server took
tenants. An operator now fills one.

Two rare paths dropped out of the short test. Compactions queue less often, and their waits fell
between two samples of a gauge, so they are now counted by a line of the log. Only one seed of 160
reused an evicted file, so there are now seeds for that, of which 35 in 40 do.

## Planted bugs

The simulation caught 42 of the 43 patches. These eleven are new. Each seed is the first that was
reported, and will change with the code.

| Bug | Seed | Rule |
|---|--:|---|
| An attach without its second listing | 77 | *Logs* |
| A sweep deletes attach indexes | 3 | *Bucket* |
| A sweep deletes a superseded index at once | 3 | *Bucket* |
| A sweep deletes the layers of a retired index | 2 | *Bucket* |
| A retired index expires by the server's clock alone | 18 | *Durability* |
| No wait after a revocation | 37 | *Leases* |
| The records are not read again after the wait | 212 | *Leases* |
| A lapsed lease is extended | 5 | *Leases* |
| A revoked lease is restarted | 125 | *Leases* |
| A lease restarts without a head check | 5 | *Leases* |
| A new leader renews without a check | 342 | *Routes* |

The last was missed in 493 seeds, until a fault set the records back to before a failover. The first
patch for the expiry did nothing, because the engine also looks at the leader's clock.

**`trust-own-appends` was missed in 821 seeds.** It once failed 9 of 1,839. Since the leases, it needs a
seed whose servers ignore them, and a client that is cut off together with the old owner. Four seeds
in 200 now strand owners in that way (`--stranding`). That alone was not enough, and 28 such seeds
missed the bug: opening a writer saves the log first, which a stranded owner cannot do. Their computes
now continue the unsaved log. Two of the first six seeds then failed, and 40 passed without the bug.

## An undelete brought back an earlier tenant

In seed 920018118 a clock was ahead when a name was first deleted, and right at its second deletion.
The second grace period ended first, so an undelete found only the first tenant. A deletion now never
expires before an earlier one of its name. That keeps data longer after a wrong clock, or after
`--grace-seconds` has been lowered.
