# Purged pages stay in a branch's layers and in MinIO's unfinished uploads

Both are open, and no fix has been tried.

## Who found it

Independent tests of branches and of object stores, by a model.

## How it shows

If a branch point lies inside a layer, the parent's later pages in that layer outlast its purge. On
MinIO, so do the parts that a killed server had uploaded.

## The cause

A sweep spares a borrowed layer whole. The branch's owner would have to rewrite it.

MinIO lists uploads for a whole key or for the whole bucket, but not for a folder. Listing the whole
bucket in every sweep would be costly, so a server would first have to find out that its store is such.

## The test

`purged_pages_stay_for_a_branch.py` and `minio_keeps_a_purged_tenants_parts.py`, among the known issues.
