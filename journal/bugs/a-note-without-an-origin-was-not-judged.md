# A late note without an origin was not judged

## How it showed

A tenant was durable to position 80 when its owner's machine was lost. A second server was told to attach it but could not read the store, so its note had only the order's floor, which has no origin.
Then the bucket was set back to 10 and the records were lost. A third server attached the old root before the second one reported its note. The tenant stayed served at 10 and confirmed new saves.
If the lost floor was of a later generation than the new attachment, the tenant became `corrupt` only at its next move. If it was of the same generation, no alarm came once the new commits had passed it.
An independent tester who attacked [the fix that saves acknowledged notes](an-acknowledged-note-was-saved-nowhere.md) found it.

## The cause

The leader took a floor without an origin for the owner's own report. It raised the record, at the pace of all floors, and did nothing else. Rule F10 did not help, since it compares a floor only with later generations.
While the floor stayed above the tenant's generation, the record's `unjudged` floors also changed with every commit, and each change was saved at once.

## The fix

A floor without an origin that raises the record is *foreign* unless an owner that can have written it reports it (`placement/floors.rs`). A foreign floor is saved before the report is answered.

| Its generation | What the leader does |
|---|---|
| Below the tenant's | Nothing more. Rule F10 judges it. |
| The tenant's | It has the tenant attached again at once, before the index catches up. |
| Above the tenant's | It has the tenant attached above the floor as soon as the owner on record is attached and confirmed. A later leader sees in the record that this is still to be done. |

The last case waits because old records look the same when the true owner reports before it claims the tenant. The owner on record is then never confirmed, and the true owner keeps the tenant.
The leader remembers who reported a floor that came before the name had a record. A later leader does not know who reported a floor that is above the record's generation, and takes it as foreign
if an owner then claims that very generation. That can cost a sound tenant one attach on the same server. A deletion that is under way is left to finish.

**It terminates.** A floor is judged once, and only if it has raised the record. The attach is in a generation above it. The floors that its order spreads to other notes are therefore of lower generations, and those that it
writes come from the owner. Neither kind causes another attach.

**A sound tenant passes.** No floor is made up. The order carries only what any later order would have carried, so the attach refuses only an index that the next move or restart would have refused at that moment.
An acceptance waives the same floors as before: one that is reported later and is not below the acceptance's generation needs another acceptance.

## The tests

They are in `placement/tests/floors.rs`, from `a_note_without_an_origin_has_the_tenant_attached_above_it_once` to `notes_without_an_origin_are_saved_at_once_however_many_they_are`.
`an_accepted_rollback_waives_the_floor_for_one_attach_above_it` reports such a floor, so it now expects the attach that judges it, and the acceptance one generation later.

## What it cost

- A record is saved once more for each foreign floor. After lost records, a sound tenant is attached once more if another server's note is reported before the owner's own floor of that generation.
- A floor without an origin holds whatever the origin (rule F6). If a restore has removed the name and it has been created again, such a note now makes the new tenant `corrupt` at once instead of at its next move.
- Servers, records and the protocol are unchanged.

## The attack on the fix

An independent tester found no loop and no new false `corrupt` in about 110 restarts, failovers, moves and losses of records, and one further cost. If the records are set back to before the tenants moved, and the leader restarts again within about 0.3 s of its start,
the next leader takes the owners' own floors for a rival's. Then 40 to 60 of 60 writing tenants were attached once more, on the same server. As at any attach, their writers must send their undurable log again.
