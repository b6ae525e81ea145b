# Flushes passed the memory budget

## How it showed

`memory-1000.toml` reached 1,003 MB in one run, 3 s after its restart on an empty disk.
[Later traces](../dividing-memory.md#after-a-restart) showed the log growing by 92 MB in 150 ms while appends were held.

## The cause

A flush copies its memtable into layers, and keeps both until it has finished. An append reserves only the memtable. The number of
concurrent flushes allowed for one extent of 8 MiB each, but each could copy 64 MiB of pages that do not compress. Four such copies are
256 MiB, and a server of 1,000 MB has 115 MB left when its budgets are fully cut. Flushes do not wait for a reclaimer that has nothing
left to free, because only they can free the log.

## The fix

While the log is over its limit, only one large flush goes on (`engine/src/write/flush_memory.rs`). The next waits until the first one's
memtable has been freed, or for 250 ms more. The reclaimer also measures sooner as a shortage nears, so that the limit is cut while one copy still fits.

A fixed budget for all copies would have been simpler. But it would allow a small server only one large flush even when its cache can give way.

## The test

`large_flushes_that_begin_together_pass_the_memory_for_log_by_only_one_copy` flushes eight memtables under a limit of 320 MiB. The log
peaked at 392 MiB without the fix, and at 336 with it.

The overshoot of a real server was too rare to repeat, so that it had this cause is an inference. With the fix, six restarts on an
overloaded AMD EPYC (Zen 5) peaked at 934 MB resident, and one run of `memory-1000.toml` at 928. Both kept their cache files in `tmpfs`.

## What it cost

A flush that waits keeps its turn. So while the log is over its limit, a small flush can wait longer for one.
