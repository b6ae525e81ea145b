# An acknowledged note was saved nowhere

## How it showed

A restore set the whole bucket back, and the records were lost. Another server attached the old roots, and everything stopped. Then the controller and the former owner started, and the owner reported its note.
Both were restarted cleanly before the other server was back. All four tenants were then served at position 10, where they had been durable to 80, and no alarm ever came.
An independent tester who attacked [the last fix for late notes](a-late-note-was-dropped-before-the-census.md#a-note-that-a-leader-had-acknowledged) found it.

## The cause

A server leaves a name that it does not hold out of its note once the leader has acknowledged the floor, or it would hand the floor on for ever. The leader acknowledged at once, but can judge a late note only when
the tenant is attached. Its record kept only the highest floor, so meanwhile the note was in the leader's memory alone.

Reading the code showed two more ways to the same loss. A lookup gives the record a floor without a sequence number, which replaced the note there. And a note that did raise the record's floor was saved
at the pace of all floors, which is 50 a second after the first 1,000.

## The fix

What a leader acknowledges of a note is in its records first. A tenant's record has a list of `unjudged` floors: both ends of each pair that is out of order, and each floor that one without a sequence number
has replaced. The list is derived from the lineage (`placement/lineage.rs`), a change of it is saved before the report is answered, and the next leader's lineage starts from it. A noted floor that raises the
record's own is saved at once too.

The list empties when the floors are judged, in the same save as the verdict, or when the tenant is deleted. Servers report nothing more than before, so no attach causes another. Old records can bring a list back,
but the floors of an earlier incarnation or era count for nothing, as before. A leader now waits for a sequence number of the present attachment before it judges, since only that shows the era.

| Also considered | Why not |
|---|---|
| The leader does not acknowledge a report until it has judged it. | A report is answered as a whole, so one tenant that cannot be attached would have a server repeat all its floors five times a second. |
| A server keeps every floor in its note. | The note would grow for ever with names that live elsewhere. |

## The tests

They are in `placement/tests/floors.rs`, from `an_acknowledged_note_is_judged_by_a_later_leader…` to `the_record_of_a_deleted_tenant_keeps_no_unjudged_floor`. The tester's case passes on real processes.

## What it cost

- A record has up to 16 more floors until they are judged, and normally none. An earlier controller ignores the field, and drops it when it saves the record.
- A record is saved once more when a note raises its floor, and once more after the attach that follows a lookup.
- Servers and the protocol are unchanged.

## What remains

Once a server has dropped an acknowledged note, the records are its only copy, as they are for any floor of a tenant that has left a server. If they are lost once more before the tenant is attached, the floor survives nowhere.

## The attack on the fix

An independent tester found no loop, no false `corrupt`, and no more saves with 1,500 tenants on etcd. The tester did find [a kind of note that was not judged](a-note-without-an-origin-was-not-judged.md), which has been fixed since.
