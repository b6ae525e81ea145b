# A forced deletion is slow if many indexes are damaged

## Who found it

A rerun of an earlier independent test of large tenants, by a model.

## How it showed

A tenant had 163,840 layers from 80 flushes, all of its index objects were damaged, and the store took
200 ms for each request. A forced deletion was still `unavailable` after 106 s, against a success after
11 s at `152a20a0`. It did end, since the creation that followed succeeded.

## The cause, and the fix

This comes from reading. To [spare the name's earlier tenants](force-keeps-the-wrong-states.md),
`salvage_kept_states` calls `find_newest_undamaged`, which read the indexes one after another until one
was whole. It now reads 16 at once, and judges them in order. The large tenant above was not timed again.

## The test

`the_search_for_an_undamaged_index_reads_many_at_once`.
