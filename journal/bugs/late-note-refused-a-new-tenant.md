# A note that came back late refused a new tenant

## How it showed

A restore took a tenant out of the bucket, the records were lost, and the name was created again while its former owner was down. When that server came back, it reported the floor in
[its note](rollback-unnoticed-without-floors.md). The new tenant, which was sound, was `corrupt` from its next attach on.

## The cause

A name's generations never repeat, because its index is never removed. Such a restore breaks that, and both tenants were incarnation 1. A floor had nothing else to tell them apart.

## The fix

A creation gives a name that has none an *origin*: a random number in a key among its floor markers ([rule F6](../numbered-indexes.md#the-problem)). Every attach lists those anyway.
A note has the origin beside each floor, and the leader passes it on with that floor. An attach that finds only other origins goes above the floor, and does not refuse the index.

Each doubt is settled in favour of the alarm. A floor holds if the bucket has no origin for the name, or if a running server reported it. The origin outlasts deletions,
so a later tenant's note still refuses a backup of an earlier one.

| Also considered | Why not |
|---|---|
| A random id in the root | The tombstone would have to carry it too, so two formats would change. |
| A first generation that is taken from the clock | Only generation 1 opens without the wait for leases, and a wrong clock would bring the bug back. |
| A server checks its note against the bucket before it reports it. | The report would come later, and another server could attach an old index meanwhile. |

## The test

`a_note_that_comes_back_late…` and `the_owners_directory_shows…` in `promises/rollback.rs`, and `remote/tests/remote/origins.rs`.

## What it cost

- A name's first creation takes one more PUT and one more round trip. A deleted name keeps two keys under `floors/` in place of one.
- Format and protocol: that key, a line in the note, and a third number in a floor that comes from a note, in reports, orders and records. A version that has floors but no origins cannot read such a floor.
- If a second restore brings the first tenant back and deletes the second's keys, the second's *note* no longer shows that. It is the same situation as the one above, with the tenants exchanged. Origins have [since been dated](second-restore-brought-back-an-earlier-tenant.md) for that.
- Two first creations of a name that race can leave two origins, of which a note had neither. That has [since been fixed](raced-creations-left-a-note-without-origin.md).

## Attempts to break it

An independent review found that a void floor hid the true ones. The leader kept only the highest floor of a name, so it dropped the new tenant's until that was next attached, and a restore
that deleted keys meanwhile was adopted although the records were intact. A noted floor that is not below the tenant's generation now has it attached again at once, above that floor
(`a_late_note_does_not_hide…`, `a_tenant_is_attached_above_a_noted_floor…`). That costs one attach. A true floor of that kind raises its alarm then, and not at some later attach.

The review also undid the rule, and widened it in three ways. Each test in `origins.rs` failed under at least one of those changes.

A second review found that no attach was made if the note was reported while the name was being looked up, and the owner registered afterwards. That is closed (`so_is_one_whose_owner_registers…`).
The attaches cannot repeat, since each leaves the generation above the floor, and an ordinary restart causes none, since registering has already raised it.

An order still carried one floor, so the attach that judged a void floor had no other. That has [since been fixed](late-note-hid-a-second-restore.md).
