# An adoption set back a cluster that had lost its name keys

## How it showed

An independent test of the fixes to adoptions, by a model, found it. A cluster ran on an adopted
backup, its bucket lost the keys under `indexes/`, and `init --adopt` ran again. One tenant went back
from the durable LSN 20 to 10, and a younger tenant was gone.

## The cause

An earlier fix took a labelled prefix with manifests and no name keys for a backup that had been
copied there. But an adopted cluster keeps its manifests too. The test for a running cluster also
looked only at names that had keys.

## The fix

Under a cluster's label, the adoption compares every head with the manifest. If one is beyond its
copy, and no adoption wrote it, the adoption refuses and changes nothing. Such a head also shows that
a cluster may be running.

A bucket that has lost its cluster's label as well is
[still taken for a backup](../fencing-the-tools.md#what-remains).

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_restored_cluster_that_loses_its_name_keys_is_not_set_back` and
`a_cluster_that_loses_its_name_keys_may_still_be_running`.

## What it cost

Such an adoption reads each head up to twice more. A backup whose last run was interrupted is refused
in a labelled prefix, and must be copied to an empty one.
