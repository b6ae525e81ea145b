# Cached reads stay down once the controllers and the store were away together

## Who found it

An independent test of refusals and repeats, by a model.

## How it showed

A controller was restarted during an outage of the object store. Cached reads were still refused 30 s
after it was back. They resume when the store does.

## The cause

The leases lapsed while the server could reach neither. A new leader renews a lapsed lease only after a
head check, which needs the store (rules S2 and S4).

## The fix

**It is open, and no safe rule exists.** The model `revocation` finds two owners if the leader renews
without that check (`RenewsUnchecked`).

The model `lapse` shows the same of every other rule. It records all that the server and the new leader
can know: the records, and the word of every server that is in touch. Each rightful owner has a replaced
twin of which exactly the same is known. In the twin, a second server joined during the silence and took
the tenant over. That server was then cut off or wiped, and the records were restored.

The twins vanish if the records can never go back. But the guarantees allow a restore of any age, and a
controller cannot tell that one has happened. A bound on the time does not help either, since a failover
needs little more than the lease that has lapsed.

## The test

`cached_reads_stay_down.py` in `testing/known-issues/` is expected to fail. The proof is
`with_records_that_may_be_old_every_rightful_owner_has_a_replaced_twin`.

## What it cost

Nothing. With several controllers on etcd, any one of them keeps the leases running through an election.
