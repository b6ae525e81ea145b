# A rollback went unnoticed when no floor had survived

## How it showed

An old index was put back, and its tenant was attached on it. Durable log was lost, and its positions were written again. That happened if the
owner had died before it reported its last commits, or if the owner had ended and the controller's records were lost or set back. It also happened with
the records intact, to an attach that was held up while the former owner committed and the index was put back.

## The cause

[Floors](rolled-back-index-adopted.md) were kept only in the owner's memory and in the records, and no commit waited for them. The bucket had no proof, since newer
layers beside an old index are also what a crash before a commit leaves. An attach took its floor once, before its first read.

## The fix

Each attach and commit is followed by a *floor marker*, an object whose key has the generation and the sequence number (`remote/src/markers.rs`, and
[rules F1 to F4](../numbered-indexes.md#the-problem)). It is written after the commit is confirmed, so no crash can cause a false alarm. It is written before the
commit is reported, so no rollback of durable log can lack one. An attach lists the markers before and after its PUT, and takes its other floor anew for each read.

For a restore that deletes the markers too, a server also notes its floors in its directory once a second, and its next run on the same bucket takes them in and reports them
(`server/src/cluster/directory_note.rs`). That is only a hint, and nothing waits for it.

| Also considered | Why not |
|---|---|
| The name of each layer says which commit preceded it. | It is free, but nothing proves the last commit, and an idle tenant's last commit stays the last. |
| One object for each tenant that is overwritten with the floor | A backup that is copied over the bucket sets it back together with the index. |
| The marker is written in the background. | A crash just after the report would leave the same gap as before. |

## The test

`a_rollback_within_one_generation…`, `the_owners_directory_shows…` and `a_rollback_of_commits_that_were_never_reported…` in `promises/rollback.rs`. In `remote/tests/remote/rollback.rs`,
`the_bucket_alone_shows_every_rollback…`, three tests of attaches under way, and `no_crash_is_taken_for_a_rollback`, which crashes an owner at every request.
The simulation and the older tests of the records' floors now remove the markers, so that they still test those floors.

## What it cost

These follow from the code. The benchmarks have not been run again.

- Each commit takes one more PUT, after its own. A flush therefore waits for three PUTs in a row in place of two, as does a SQLite commit under `FULL`.
  For 4,000 tenants that flush every 45 s that is 89 more PUTs a second, or about $1,150 a month at S3's list price. `cost.toml` had $2,998 of its $4,600.
  A compaction's commit takes a marker too, so [a whole round of compaction](../flush-policy.md#measured) should now cost $4,200 to $4,600, which leaves little or nothing for reads from the store.
- An attach takes two listings and a PUT more, and four round trips in place of two. That lengthens restarts, failovers and the pause of a move.
  A tenant cannot be attached while the store refuses listings.
- An owner deletes its markers 32 at a time. A sweep takes two more listings, and a purge a listing and a PUT.
- A server that is committing rewrites one small file a second.
- Format: the keys under `floors/`. A deleted name keeps one. Earlier versions ignore them.

## What remains

[A restore that deletes the newer markers too](rolled-back-index-adopted.md#what-remains) cannot be noticed from the bucket.

## Attempts to break it

An independent review closed [a race between a marker and a takeover](commit-lost-to-a-rollback-during-a-takeover.md), and found two false alarms. A marker that landed after a rollback had been accepted
made the tenant `corrupt` again, which the same fix prevents. And after a restore had removed a tenant from the bucket, its floor stayed in its server's note for ever, and refused a new tenant of that name as soon as that was
moved there. The leader now creates such a name above the reported floor (`a_note_does_not_refuse_a_new_tenant…`), and a floor that a run has reported and does not need is not noted again
(`a_floor_of_an_earlier_run_is_handed_on…`). A server that was down all that time still raised the alarm when it returned, until [names got origins](late-note-refused-a-new-tenant.md).

The review also had the history check remove the markers and the notes during its rollback, which could otherwise pass without the records' floors.
