# Two responses to an overload hurt bystanders

An independent test of the data path found both. No release had either, and both changes were undone.
[The page on surges](../surviving-a-surge.md) says what they were for.

| Change | How it showed | The cause | The script in `testing/regressions` |
|---|---|---|---|
| A download took 64 ranged reads, and not 4, while the disk was in demand (`9719c10e`). | Beside a busy neighbour, 756 of a waking tenant's 2,000 reads waited for the store, where 53 had. | The price was meant for layers that had been written around the disk, but applied to all. | `a_waking_tenant_waits_for_the_store_beside_a_busy_disk.py` |
| Memtables that wait for a core had a budget of their own (`9ba09e7c`). | Beside twelve imports, 70 of 114 appends of 100 bytes were refused, for up to 2.2 s. | A full budget held every tenant with a memtable in the queue, and a tiny commit waits there behind the large ones. | `bulk_writers_hold_a_modest_committer.py` |

`7ad4eafa` and `853df22e` undid them.
