# Three tests left an order open

## How it showed

After [one racy test](the-replicas-test-raced-with-a-heartbeat.md) had failed CI, a developer looked for others: by reading, by repeating the newer tests,
and by stopping their processes at random for up to 0.9 s. The system was right in each case.

## The causes and the fixes

| Test | The race | Shown by | The fix |
|---|---|---|---|
| `a_spare_that_cannot_be_removed_for_a_while_goes_once_it_can` | Each write took the spare that it had evicted, unless another thread was shortening that spare just then. So the test might never see one. | 1 failure in 47 runs, and a failure at once with either thread delayed. | The layers that evict are too short to take a spare. |
| The tests in `scale/bad_disk.rs` that mend a disk | A server that takes up its disk has `layers/probe.tmp` for a moment, and the tests took that file for a directory. | Three of them failed when the file was kept for 0.5 s. | Their listing skips that name. |
| `a_restart_amid_a_first_read_fails_nothing_although_the_last_snapshot_has_expired` | A compaction that ended after the eviction made the page local again, so no read of the store could be held. | 1 failure in 8 runs with stopped processes, and a failure at once with a pause of 7 s after the eviction. | The test pauses compaction. |

## The test

The tests themselves, which now pass with those delays. They demand what they did before.

## What it cost

Nothing.

## The review

Somebody else checked the three changes, and found each test as strict as before.
