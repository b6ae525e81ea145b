# A paused adoption took another label for its claim

## How it showed

An independent test of the fixes to backups, by a model, found it. An adoption was paused. The
operator emptied the prefix, copied the backup again, adopted it and ran a cluster. The paused run
then went on, and set a tenant back.

## The cause

The check of the claim compared only the label's number, which had been used again.

## The fix

The adoption compares the whole label, before its indexes and before each label that it writes. It
also looks for a server's writes again once it has planned.

A label whose PUT is already on its way can still land after such a wipe. The roles then need a new
id, and no tenant changes. Having the adoption delete that label was tried. A pause before the
DELETE then removed the running cluster's label, which the test caught.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_paused_adoption_stops_although_the_numbers_of_its_labels_have_been_used_again`.

## What it cost

About seven requests.
