# An earlier tenant was copied over a new one

## How it showed

A restore took a name out of the bucket, and the name was created anew. A second restore copied the first tenant back, and deleted nothing. If the first had got further than the second, it was served in the second's place,
and the second's durable log was gone with no alarm. If the first had been deleted, its tombstone denied the second. The developer who fixed [the restore that does delete](second-restore-brought-back-an-earlier-tenant.md) found it.

## The cause

The generations of both tenants began at 1, so the first one's root explained the second one's markers. The bucket had both origins, but so it has after creations that raced. Those can be any time apart, since a PUT can wait out an outage.

## The fix

An attach that lists just one origin rewrites that key with a longer body, which marks the origin as *sole* ([rule F8](../numbered-indexes.md#the-problem)). No race can leave two sole origins, because origins are never deleted.
Two therefore prove that the name was removed and that the keys of two tenants are mixed. The floor is then above both, so `accept-rollback` and `--force` work as after any other rollback, and `scrub` reports it.
The proof needs no clock, no record and no note.

The origin could have gone into the root and the tombstone instead. That would have made both unreadable to earlier versions, and would not have told whether the other origin was ever a tenant's.

## The test

`an_earlier_tenant_that_is_copied_over…` in `remote/tests/remote/origins.rs` and in `promises/rollback.rs`. In the first file also `a_copy_over_a_new_tenant…`, `an_earlier_tenants_tombstone…`, `force_frees_a_name…` and `creations_that_race…`.

## What it cost

- Format: the key of an origin has a second possible body. Earlier versions read only the key.
- A name's first creation takes one more listing, and so one more round trip, and one more PUT beside its marker. An existing tenant's next attach makes that PUT once.
- The lookup of a tombstone whose objects have not been purged takes one more listing.
- The alarm is also raised if the copy has left the second tenant's root in place, or if that root alone has been put back. Its objects may have been overwritten by the first tenant's of the same names. To accept the rollback then gives up nothing more.
- The same goes if the PUT of a mark is under way while a restore removes the name, and lands only after the name has been created anew. A late floor marker can already do that.

## Two faults in the fix

An independent tester who attacked this fix found both.

- **A late PUT took the mark off an origin.** The origin was written on no condition, so a first try that landed after its repeat and after the mark left the short body until the next attach. A copy then went unnoticed.
  The origin is now written only if its key is absent, which costs a GET when a try is repeated. The test is `a_late_put_of_an_origin…` in `origins.rs`.
- **The procedure for getting the new tenant back lacked a step.** A leader that has lost its records adopts the mixed name, and keeps the first tenant's generation as a floor. To undo the copy then sets the index back below that floor,
  and the tenant stays `corrupt`. The floor is kept, since it is what shows a rollback of an adopted tenant. [The procedure](../../docs/operating/deployment.md) now ends with `accept-rollback`, which gives up nothing of the new tenant.

## What remains

Both origins must have been marked. One is not if only earlier versions had attached its tenant, which for the first tenant means by the time of the backup, or if the name's first creations raced and wrote their origins before either listed again.
An origin without the mark is just what a creation leaves that lost a race, beside a sound tenant, so to refuse it would refuse tenants that no restore has touched. `a_copy_of_a_backup_that_an_earlier_version…` in `origins.rs` is expected to fail.
