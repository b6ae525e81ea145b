# A creation landed after its name had been denied

## How it showed

A creation's PUT was delayed, and the controller was restarted on its own records. The new leader answered a lookup and
a deletion with `no_such_tenant`. Then the PUT landed. The next leader listed the tenant, and a creation with other
settings got `conflict`.

## The cause

The new leader read the index, found the name free, and left it as it was. The delayed PUT's condition therefore still
held. That was so for a name without an index and for one with a tombstone.

## The fix

This is rule D7 of [the index protocol](../docs/index-protocol.md#deletion-and-creation). A creation is saved as
`Unknown`, with its generation, before it is ordered. A leader that loads such a record has a tombstone of that
generation written before it denies the name. Either the tombstone or the creation wins, and a creation that wins is
adopted. No tombstone is written for a name that has objects and no index.

A leader whose records were lost or set back does not know that a creation was ordered. It could rule one out only by
writing a tombstone for every name that it is asked about, so that a mistyped name would change the bucket for ever.
There the earlier rule still applies: only a creation or a deletion that succeeds keeps a late creation out.

## The test

`operator::a_creation_that_its_leader_never_answered…` on real processes, for both kinds of free name.
`a_fence_against_creations_spares_a_tenant…` in `remote`. The model has the rule, and a flaw that breaks it.

## What it cost

One listing and one PUT for each creation that a change of leader interrupts, and a tombstone that stays. The order to
inspect has a new optional field. A server that is not upgraded yet ignores it, and behaves as before.
