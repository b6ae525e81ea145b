# A receipt died with its owner while the leader was down

## Who found it

It was a stated limit of [the earlier fix](a-receipt-died-with-its-owner.md), and an independent test of the
operator's tools, by a model, reproduced it.

## How it showed

The leader was down, the owner was killed just after a flush, and that index was removed from the bucket. The
tenant was served at the earlier LSN without an error, although no directory was lost.

## The cause

Without a leader, the only other copy of a receipt is in the server's note, which was written once a second.

## The fix

Each receipt is appended to the note at once. While the leader is silent, a commit waits for that append,
unless the disk is over 0.25 s behind. Nothing is synced.

| Option | Verdict |
|---|---|
| Write the whole note for each commit | It has a line for each tenant, so a commit would cost more on a fuller server. |
| Always wait for the note | Every stall of a busy cache disk would reach every commit. |
| Commit twice while the leader is silent | It survives the owner's machine too, but doubles a commit's time, and a bucket that loses one index can lose two. |
| Append always, and wait only while the leader is silent | Chosen. The append overlaps the round trip to the leader, so it also covers a leader that crashes with the owner. |

The loss still goes unnoticed if no leader has saved the receipt and the note is lost, hung or not read, as
when the owner's machine dies. A whole bucket that is set back can also still [revive a replaced
owner](rolled-back-index-adopted.md) while no controller leads. Everything that this owner can reach is then
as if it had never been replaced, and in that case it has to serve.

## The test

`receipts::without_a_leader_a_commit_is_reported_only_once_the_note_has_its_receipt` and
`a_disk_that_hangs_while_the_leader_is_silent_delays_commits_once_and_briefly` (`tidewell-engine`, `tenant`).
`an_appended_section_replaces_the_receipts_of_its_names_once_it_is_whole` tests the note's format.

## What it cost

One append to a file for each batch of commits, and a rewrite of the note after each 1 MiB. A commit waits for that
only while the leader is silent. A disk that hangs meanwhile delays commits once, for up to 0.25 s.

These are the median times of 200 flushes over HTTP in each run, on an emulator without added latency. The machine
had a load of 130, which hides any difference below a few milliseconds. "Before" is a release build and "after" a
development build, which is slower.

| Tenants | Leader | Before, ms | After, ms |
|---|---|---|---|
| 1 | Up | 6.2, 4.6, 10.3 | 7.5, 6.0, 6.4 |
| 1 | Down | 5.4, 3.8, 2.0 | 3.5, 7.0, 4.9 |
| 1,000 | Up | 7.3, 5.2 | 11.9, 6.0 |
| 1,000 | Down | 3.5, 1.9 | 4.8, 3.6 |
