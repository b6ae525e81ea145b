# A token opened an imported tenant after an adoption

## Who found it

An independent test of the operator's tools, by a model. `152a20a0` has it too.

## How it showed

Adopt the backup of cluster A, delete `shop`, and restore `shop` from a backup of cluster B. A's token
then read B's pages.

## The cause

A restore told clusters apart by the name's ancestry, which had to reach back to the backup's attach.
An adoption ends that ancestry, so only the generations of creation were compared, and both were 1.

## The fix

Each tenant has [a random id](../tenant-ids.md), and a restore compares those. That protects against
tokens that name no id too.

## The test

`after_an_adoption_a_deleted_tenants_token_does_not_read_another_clusters_tenant` (`tidewell`, `cli`).
