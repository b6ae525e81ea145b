# A backup forgot a purged tenant once its name was used again

## How it showed

An independent test of the operator's tools, by a model, found it. A SQLite tenant was backed up and
purged. Its program opened the database again, which created an empty tenant. After the next backup,
a restore gave the empty database, and no command could name the earlier copy.

## The cause

The manifest had one entry for each name.

## The fix

The manifest keeps a `replaced` line for each earlier tenant of a name. `backup` lists those copies,
`scrub` audits them, and `--from URL#index:NUMBER` restores one. A plain URL names the newest copy.
It is refused, with the choices, if that copy is empty and an earlier one is not.

The first fix chose the earlier copy unasked. An independent test of that fix, by a model, showed
that a new customer's restore then gets the pages of the name's former owner.

Refusing a plain URL whenever a name has several copies was considered. It would have broken the
documented restore of every name that had ever been used again.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_purged_tenant_can_be_restored_although_its_name_has_been_used_again`.

## What it cost

A line in the manifest for each earlier tenant, and one GET when a name has a new incarnation. A run
of an earlier version drops those lines.
