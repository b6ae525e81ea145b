# An empty arena kept a slab

The test `threads_share_buffers_and_leave_nothing_behind` found this, in one run of the whole suite.

After every buffer had been freed, the arena still took 256 KiB. A freed slot lay in the cache of a thread that had ended. Caches are emptied when slabs are
spare, and the last slab of a class is never spare while one of its slots is cached. Usually some other class had a spare slab, which hid this.

`Arena::is_fragmented` now also empties the caches if no buffer is live. The test is `a_slot_in_the_cache_of_a_thread_that_has_ended_keeps_no_slab_of_an_empty_arena`.
