# A forced deletion is slow if many indexes are damaged

This bug is open, and no fix has been tried.

## Who found it

A rerun of an earlier independent test of large tenants, by a model.

## How it showed

A tenant had 163,840 layers from 80 flushes, all of its index objects were damaged, and the store took
200 ms for each request. A forced deletion was still `unavailable` after 106 s, against a success after
11 s at `152a20a0`. It did end, since the creation that followed succeeded.

## The likely cause

This comes from reading. To [spare the name's earlier tenants](force-keeps-the-wrong-states.md),
`salvage_kept_states` calls `find_newest_undamaged`, which reads the indexes one after another until one
is whole. Reading several at once, and judging them in order, would keep that rule.

## The test

There is none yet.
