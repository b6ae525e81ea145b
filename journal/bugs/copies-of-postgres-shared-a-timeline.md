# Copies of PostgreSQL shared a timeline

A model that tried the product as a new user, and two independent tests by models, found this.

## How it showed

Two branches both took timeline 2, and overwrote each other's WAL in one archive. A tenant that was restored twice did
too, and its archiver then failed for good.

## The cause

PostgreSQL took the next number that the copy's own `pg_wal` lacked.

## The fix

Every branch and restore [draws its number at random](../postgres-copies.md#the-timelines-number), also with
`wal_level=minimal`.

The tests are `no_two_copies_of_one_state_share_a_timeline_even_in_another_cluster` and
`every_state_during_a_branchs_first_start_can_start`.

## The cost

The timeline has no parent. After a restore or an undelete, standbys and base backups must be made anew, and WAL that
had not been archived is not archived.
