# A purge removes what it names, for good

## The problem

Independent tests, by a model, found two ways in which a confirmed purge came undone.
[Force went by an index from before the last change](bugs/force-keeps-the-wrong-states.md), and
[a stale copy put pages back](bugs/a-stale-copy-brought-purged-pages-back.md) under a tombstone that
nothing swept. Only the chosen options were built.

## What force goes by

| Option | Verdict |
|---|---|
| Keep every state, or none | The first revives purged tenants, and the second destroys earlier ones. |
| Record the intended change in the attach index | It needs a new format, and an intention is no fact. A purge that was called off would be carried out by a later force. |
| A marker object for each purge | It needs a new kind of key, and says nothing of an undelete or a creation. |
| **Commit the change twice** | Chosen. It needs no format, and to the models the copy is a commit like any other. Rule 9 already keeps both. |

If the server dies between the two commits, nothing has been reported, and the attach that settles
the outcome is itself the second copy.

## Objects that come back

| Option | Verdict |
|---|---|
| Purge every tombstone weekly | Each attach leaves an index for ever: 52 a year for every name that was ever deleted. |
| Let any server delete without an attachment | That is an exception to rule 8, on which every deletion's safety rests. |
| **Attach only if a dry run finds garbage** | Chosen. A wrong answer of the dry run costs an attach or a day, and no data. |

## Wrong guesses

The first report expected that the attach index would have to record the change.

The first test of objects that come back passed without the fix. A purge goes on sweeping until rule 9
lets it delete the superseded indexes, and those sweeps removed whatever the test put back.
