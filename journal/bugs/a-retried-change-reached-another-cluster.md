# A retried change reached another cluster

## How it showed

A review of the fixes to identities, by a model, found it. If another cluster took over the
controller's address during a call of the library, a retry could create, delete or restore that
cluster's tenant of the same name.

## The cause

Each attempt named a version, but no cluster. Every cluster counts versions for itself.

## The fix

`GET /version` returns the cluster's id. A call names that id in every attempt, and whenever it reads
the version again. Another cluster answers `unavailable`. A controller of an earlier version gives no
id, so a call that begins there is not protected.

## The test

`a_change_is_not_made_in_another_cluster_that_has_taken_the_address`, in the client's
`tests/scripted/operator.rs`.

## What it cost

The answer has one more field, and each request one more parameter.
