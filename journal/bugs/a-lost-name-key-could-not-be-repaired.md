# A lost name key could not be repaired

## Who found it

An independent test of [an earlier fix](a-scrub-missed-a-lost-name-key.md), by a model.

## How it showed

The scrub reported that `indexes/T` was missing. It still did after a sweep, a forced restore, an
upgrade, an adoption, a purge and a new creation.

## The cause

A server wrote that key only for a name's first tenant, and backups do not copy it.

## The fix

`tenant sweep` reads the key. If it is missing, the owner checks that it still owns the name, and creates
the key on condition that there is none. So it never replaces an old root.

Background sweeps do not do this. A backup that is being copied back has no name keys, and an adoption
takes one for a sign that the manifest is out of date. A deleted name has no tenant to sweep, so the
operator undeletes or creates one first.

## The test

`a_sweep_writes_a_lost_name_key_again`, in the engine's `tests/tenant/name_key.rs`.

## What it cost

One GET for each sweep that an operator asks for.
