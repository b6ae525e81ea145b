# A backup copied a head that had gone back

An independent test of administrative requests, by a model, found this.

## How it showed

The newest index was removed under an idle owner. A backup with `--url` exited with 0, and had the WAL
up to LSN 10, although 20 was durable.

## The cause

The backup tested a head only against the receipt of its own last run.

## The fix

With `--url`, it asks the owner for its state before it reads a head. It refuses a head whose version
or durable LSN is behind that, unless a later generation wrote it. It also refuses a tenant that the
cluster knows to be corrupt. Pinning every tenant instead would have cost two commits for each.

A backup must work while the cluster is down, so it then warns and goes by the bucket alone.

The tests are `a_backup_refuses_a_head_that_is_behind_what_the_owner_has_confirmed` and
`a_backup_goes_on_without_a_cluster_that_does_not_answer`.

## The cost

Each tenant takes a lookup and a request to its owner. A silent cluster delays a run by 5 s, and silent
owners by 5 s for every 64 of their tenants.
