# A leader deleted the records of a cluster with a longer prefix

An independent test of [the new election](../one-leader.md), by a model, found this regression.

One cluster had the prefix `/tidewell/tenants`, and another `/tidewell`. The second one's leader took
the first one's keys for damaged records, and deleted them with their pins and drains.

A load now deletes nothing, at no cost: a damaged record is overwritten when it is rebuilt. The test
is `the_keys_of_a_cluster_with_a_longer_prefix_are_left_alone`.

The same review found that a lone controller skipped a damaged revocation without removing it, so
that later reads of the revocations kept failing. The test of that fix is
`a_damaged_revocation_is_loaded_so_that_the_leader_removes_it`.
