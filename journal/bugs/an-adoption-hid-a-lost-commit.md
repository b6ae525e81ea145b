# An adoption hid a lost commit

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A tenant was `corrupt` because its newest index was lost. After `init --adopt`, in place or on a copy, it was
served at the earlier LSN and took commits. So it was after `init --upgrade` had replaced a lost label.

## The cause

Only receipts showed the loss, and the new cluster id voids them. The commands held the records, but did not
read their receipts.

## The fix

Both commands test each head against the recorded receipts, and write a damaged index for one that fails
(`recorded.rs`). Records count if their cluster is the label's or the last era's. If the label is lost, the id
may be unknown, so they also count if any head descends from one of their attachments. Another cluster's
records thus condemn nothing.

An adoption of a copy that is given no records still cannot see such a loss, and neither can one whose records
never got the receipt. The manual's steps now always name the records.

The first fix ignored the receipts of earlier eras. An independent test then copied a bucket into the prefix of a
rehearsal, whose era hid the later commits. The commands now refuse if the last era does not continue such a receipt,
unless a backup was restored in between (`a_copy_is_not_adopted_in_the_prefix_of_a_rehearsal_that_the_cluster_has_outrun`).

## The test

In the index's `tests/remote/backup/only_copy/relabelling.rs`:
`a_lost_head_that_only_the_records_show_stays_corrupt_under_a_new_id` and
`no_sound_tenant_is_condemned_by_its_own_records_or_by_another_clusters`.
`cli/upgrade::init_reads_the_records_before_it_replaces_the_id_of_a_bucket_that_has_lost_something` runs the
command.

## What it cost

The replacement of a lost label reads each recorded name's head. Another cluster's records cost one read for
each of their names. [The timings](../backups-of-plain-keys.md#what-the-tools-pay) include this.
