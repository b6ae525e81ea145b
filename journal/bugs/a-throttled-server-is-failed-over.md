# A busy server is failed over when the store throttles all servers alike

## How it shows

Every server may make three to eight requests a second. One has 12 or 24 writing tenants, and the others are idle. The busy one becomes `storeless`, and its tenants move, although their next server is no better off. Nothing is lost.
A developer found it by running a case of the independent promise check, in five runs of five. It is older than [the larger trial of the store](a-narrow-path-to-the-store-passed-its-trial.md).

## The cause

We infer this, and have not traced it. The busy server's own requests use up its allowance, so its trials fail. An idle server's trials fit in the same allowance, so it counts as a witness that the store works.

## The fix

A trial whose failures are all `SlowDown` no longer decides. Such a server has lost the store only once 32 reads or writes in a
row have failed. The status 429 counts as `SlowDown` does, and so do the codes in `THROTTLING` (`store/src/answer.rs`).
A 503 with any other code cannot be told from a gateway that has lost the store, and is taken for one.

## The test

`a_busy_server_keeps_its_tenants_when…`, in `promises/narrow_path.rs`. It replaces a script that showed the failover before the fix, and
none in 50 s after it.
