# A store that limits the writes to a key kept every server `storeless`

## How it showed

An independent tester of failover found it, with a proxy that answered 429 to a second PUT of one key within a second. Once any server had doubted the store, all were `storeless` most of the time,
and the tenant of a killed server was not served for 50 s. Appends succeeded throughout.

## The cause

Every server's trial wrote the same key, twice a second. A refused trial made its server `storeless`, so the controller asked the others for trials, which were refused in turn.

## The fix

Each server has two keys of its own and uses them in turn, so no trial writes a key within a second of the last trial that did. One key and a longer pause would have left fewer trials behind each failover,
and so made a wrong one likelier on a store that fails at random.

## The test

`trials_write_no_key_twice_in_a_second`, in `server/src/cluster/health_report.rs`.

## What it cost

128 KiB in the bucket for each server id that has ever made trials. Those keys may be deleted at any time.

## What remains

The small write [beside a slow trial](a-busy-link-failed-its-trial.md) still goes to the shared key `probe`, because that needs no room. It counts only if the link is busy or the bucket is full as well.
