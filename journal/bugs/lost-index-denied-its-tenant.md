# A tenant whose index and records were lost was said not to exist

## How it showed

With a tenant's index removed and the controller's records lost, a lookup said `no_such_tenant`, although the layers were there.
So did one after an old tombstone had been put back over a later tenant. An old index of a living tenant was adopted, and its next
generation could overwrite the layers of the real one.

## The cause

A leader rebuilt its records from the indexes alone.

## The fix

An attachment writes objects only after its index, so an object's name proves that the index has reached that generation.
The census now also lists the folders under `objects/`, and a lookup also finds the name's newest object (`remote/src/census.rs`).
If that is newer than the index, the lookup reports its incarnation and generation, and the leader takes the generation as a floor.
The attach then answers `corrupt`, as it does when the records are intact, and the same three remedies apply.

A new handle waits for a confirmed route, which such a tenant never gets, so it would have been `unavailable` for ever. The leader now gives
the damage in place of an unconfirmed route.

## The test

`a_tenant_whose_index_and_records_are_lost…`, `the_layers_of_a_later_generation…` and `a_tombstone_that_is_put_back_denies…` in
`promises/rollback.rs`, and `a_census_finds_the_names_that_have_objects_and_no_index` (`remote`).

## What it cost

Each new leader's census makes one more request for each 1,000 tenants, beside the others. Each name that is looked up is listed, which takes one
request and at most one more for each generation that has objects. The request to look a name up has a new field.

## Attempts to break it

An independent review found two gaps, and both are closed, with tests in `promises/rollback.rs`.

- After an accepted rollback to an earlier tenant of the name, the later tenant's objects stay. A leader without records took them for newer than
  the index, and never served the sound tenant again. Objects now count only if their generation is above the index's (`an_earlier_tenant_whose_index…`).
- A forced deletion took an old tombstone that had been put back for its own. It reported success and purged nothing, and the tenant came back as `corrupt`
  with the next loss of records. It now replaces that tombstone, at the cost of a listing whenever it finds one (`a_tenant_under_a_tombstone…`).

A second review found that those leftovers then hid the earlier tenant's newer objects, since only the latest incarnation was looked at. A further rollback with lost records went unnoticed,
and a generation could be used twice. The highest generation of any incarnation now counts (`census::the_leftovers_of_a_later_tenant…`, in `crates/remote/tests/remote`).
