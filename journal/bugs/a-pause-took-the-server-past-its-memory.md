# A pause took the server past its memory

The workload `stall.toml` found this.

## How it showed

Just after a pause of 2 s, a server of 8,000 MB reached 8,040 and 8,105 MB. On a crowded machine, four further runs reached 7,856 to
7,991 MB. They stayed within the budget, but grew by up to 135 MB while memory was short and nothing should have grown.

## The causes

We sampled a stack for every 512 KiB that was allocated while memory was short, and logged each round of the reclaimer.

1. **Replies from the store.** After the pause, many tenants miss at once, and fetch small layers whole. A read waited for room before
   its request, but counted for nothing until its reply came, which nothing can pause. In the 0.8 s around one peak, those downloads and
   the HTTP client's buffers were 516 of the 689 MB that were allocated. The heap grew by 110 MB, faster than the cache was evicted.
2. **Trims of the heap.** Another peak lay inside a trim of 390 ms, which raised the process by 43 MB before it lowered it. jemalloc
   withdraws its free memory from reuse before it returns it. Trims took up to 991 ms, in which the reclaimer measured nothing.
3. **One thread measured for all.** While it was off its core, no other could notice growth. This is from reading, and no trace showed it.

## The fix

- A read of the store counts as resident from the moment that it is sent, together with its connection's buffer.
- Short memory is taken from the free chunks and the cache first. The reclaimer trims only when those have no more to give, and a
  thread of its own returns memory that has merely gone unused.
- Any number of threads may measure at once.

The limit and the margin are unchanged. [The design page](../charging-at-the-real-size.md#results) has the runs.

## The tests

`a_burst_of_reads_asks_the_store_for_no_more_than_there_is_memory_for` asks for 100 MB with 40 free without the fix. The others are
`short_memory_comes_from_the_cache_before_it_comes_from_a_trim`, `the_reclaimer_goes_on_while_unused_memory_is_trimmed` and
`a_thread_that_loses_its_core_while_it_measures_hides_no_growth_from_the_others`.

## What it cost

A burst of reads of the store shrinks the cache and pauses bulk work sooner. A reply that has partly arrived counts twice for that part.
A server has one more thread.
