# A creation landed after its name had been denied

## How it showed

A creation's PUT was delayed, and the controller was restarted on its own records. The new leader answered a lookup and
a deletion with `no_such_tenant`. Then the PUT landed. The next leader listed the tenant, and a creation with other
settings got `conflict`.

## The cause

The new leader read the index, found the name free, and left it as it was. The delayed PUT's condition therefore still
held. That was so for a name without an index and for one with a tombstone.

## The fix

This is rule D7 of [the index protocol](../../docs/index-protocol.md#deletion-and-creation). A creation is saved as
`Unknown`, with its generation, before it is ordered. A leader that loads such a record has a tombstone of that
generation written before it denies the name. Either the tombstone or the creation wins, and a creation that wins is
adopted. No tombstone is written for a name that has objects and no index.

A leader whose records were lost or set back does not know that a creation was ordered. So a deletion that finds no
tenant has a new tombstone written too, once in each term. For lookups, [the creation is announced in the bucket](forgotten-creation-landed-after-a-lookup.md).

## The test

`operator::a_creation_that_its_leader_never_answered…` on real processes, for both kinds of free name.
`a_fence_against_creations_spares_a_tenant…` in `remote`. The model has the rule, and a flaw that breaks it.

## What it cost

One listing and one PUT for each creation that a change of leader interrupts, and a tombstone that stays. The order to
inspect has a new optional field. A server that is not upgraded yet ignores it, and behaves as before.
The first deletion of a free name in a term needs a server and the store, waits 2.1 s or 4.2 s for leases, and leaves a tombstone.

## Attempts to break it

An independent review added the fence to deletions (`operator::a_creation_that_lost_records_forgot…`, and `placement::tests::deletion` for backups).
It found by reading no way for a fence to cost a tenant whose index is lost any durable data, since such data is in objects.
