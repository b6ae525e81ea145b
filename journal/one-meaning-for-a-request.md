# One target and one meaning for a request

## The problem

Independent tests, by models, found fourteen bugs in administrative requests that were repeated, delayed or overlapping. One purge could destroy the next tenant of its name, and a second purge destroyed the earlier ones.
The client had three retry loops, for deletions, for restores and for settings, and each had its own idea of what a refusal meant after a lost answer. Creations, branches and migrations had none, and named no target.

## The rules

1. **A call chooses its target once.** It reads the name's version, or for a migration the incarnation, and names that in every attempt. `Expected::Any` is gone from the controller, so a job without a version cannot be written.
2. **`Attempts::conclude` alone decides what a refusal means.** It stands if every attempt was refused, or if the target is unchanged and the refusal cannot pass. The call succeeds if the target is now as it wanted. Anything else is `unavailable`, with "may have been made".
3. **A kept state goes only by name.** A purge means one tenant. Force gives up only the name's last tenant. A clock ends a grace period only through a commit.

## Options

**Request ids in the index** would let every repeat get the first answer, and so remove most unknown outcomes. They need a new stored format, and a bound on the list brings the unknown outcome back. They also do nothing for a request that is late and was never carried out. Versions do both jobs well enough, and exist. This was not built.

**What a purge of a tombstone means.** Demanding an incarnation for every such purge is the simplest rule, but it breaks `delete` followed by `delete --purge`, which the manual shows. A tombstone already records its last tenant, so "the last tenant" is the same before and after the request, and a repeat finds nothing.

**A branch at "newest".** The controller cannot tell a repeat from a new request for the same name. A redirect to the position does not help, since `curl` repeats the original URL. A flag in the index would only tell explicit positions apart. So over HTTP such a request accepts any branch of that parent that has no log of its own, as a creation accepts any tenant with its settings.
The library still fixes the position once for each call, so its success means that the branch has every commit that was acknowledged before the call. A second call after the parent has grown is a `conflict`, which is true and changes nothing.

**What force keeps.** The first idea was to keep the head's list if the head was readable. That misses the commonest damage, an unreadable head, whose attach index starts with an empty list. The list now comes from the newest undamaged index. Each state is checked, because a retired index with a missing chunk would stop every sweep.

**A creation's version.** Sending version 0 first would spare a read on a new name. But on a used name, any `unavailable` followed by the `conflict` would then be an unknown outcome, so every change of leader would fail such a creation. The library always reads the version.

## Other routes that were closed

- A forced restore that was interrupted adopted the name's new ETag and went on, which is a second target after an unknown outcome. It now ends as `unavailable`.
- A forced request that named a version was redirected to the ETag of whatever had become corrupt since. It is now a `conflict`, unless the head still has that version.
- A creation that was made, and then overtaken by a deletion or by new settings, was a final `conflict`. It is now `unavailable`, and says that it was made.

## Wrong guesses

A second independent test, by a model, found ten bugs in the first form of these rules, of which seven were new.

- Keeping as much as possible under force [revived purged tenants](bugs/force-revived-a-purged-tenant.md). Keeping is not always the safe side.
- One version for each call was too strict for a creation, which [failed behind a deletion](bugs/a-creation-behind-a-deletion-conflicted.md) and [needed the store](bugs/a-repeated-creation-needed-the-store.md). The check had no rule that demanded success, and now has one.
- An unchanged version [does not make a refusal final](bugs/a-refused-restore-was-made-later.md).

## The check

`testing/promise-check/directed_repeats.py` runs each command with a late request, a lost request and a lost answer, while other commands change the name, and then delivers copies of all its requests.

| Rule | Trials of 231 that broke it before | After |
|---|---|---|
| A command acts at most once, on what it found | 37 | 0 |
| A late copy undoes no later change | 98 | 0 |
| A final refusal has changed nothing | 23 | 0 |
| A confirmed purge leaves nothing | 6 | 0 |
| A kept state goes only with its own tenant | 21 | 0 |

The simulation had missed these because its model allowed them: any creation that was ever sent could land, and a purge could drop any state. Both allowances are gone.

## What is left

- A creation that timed out in the network [can land after a denial](bugs/a-creation-lands-after-a-denial.md).
- A drain, a fill and a removal of a server name no version, so a late one can undo a later one.
- A migration whose sender is still retrying can be carried out again after another operator's move of the same incarnation.
- Over HTTP, a repeated branch at a time is refused if the parent no longer resolves that time to the same position.
