# Checking that refusals are true and that one controller leads

The random parts of [the independent check](../testing/promise-check/README.md) missed two kinds of
bug: a request that is refused and takes effect, and two leaders after etcd drops a living leader's
key. Each needs a fault within a window of milliseconds, or one that the random runs never cause.

More random faults would reach those windows only now and then. The simulation has its own etcd, and
so tests only what we believe of the real one. We chose directed checks on real processes.

`directed_refusals.py` sends each kind of change once under each fault, and has one rule for all: a
success changed the tenant, a refusal did not, and only a few codes leave that open. The store holds
each commit before or after its PUT, so the fault always falls in the window. `directed_leader.py`
cuts the leader and an owner off together, removes the key, and asks every process without a pause.

| Check | What the programs of `152a20a0` do |
|---|---|
| `refusals_under_a_spent_budget` | An append gets `overloaded`, and is applied. |
| `refusals_as_a_token_expires` | Over HTTP, a drop, settings and a horizon get `unauthorized`, and take effect. |
| `refusals_in_a_forced_move` | Drops and settings get `moved` or `conflict`, and take effect. |
| `corrupt_only_for_damage` | 147 of 2,048 reads of sound objects get `corrupt`. |
| The three checks of the leader | The old leader and the old owner answer after their successors. |

Two things are not reached. The budget that is spent is that of a connection of the binary protocol,
so requests over HTTP still get through. A member of etcd that wakes from a pause seldom revokes a
lease by itself, so that check also deletes the key as the member wakes.
