# Fencing backups and adoptions

## The problem

Servers fence each other by creating numbered indexes. `backup` and `init --adopt` only read the
label at their start, and then wrote whatever they had planned. Independent tests paused them, repeated
them, and deleted or overwrote their labels. Durable data was lost in six ways, and in two of those
the error message had advised the command that lost it.

## The rules

1. **The bucket's contents decide whether a manifest applies, and not the label.** A backup has no
   name keys. If a name key exists whose head no adoption wrote, a server has been there. If the
   name keys are lost, each head's ancestry tells.
2. **An adoption claims the label, and ends with exactly the next label.** It reads all that decides
   its generations and numbers before it checks the claim, and writes only afterwards.
3. **A backup announces a name before it writes under it, and then checks the label.** An adoption
   does the reverse. One of the two therefore sees the other.
4. **A run replaces no object that a copy in the manifest needs with other bytes.** Each write is
   conditional, and a run that replaces any other object first takes the next manifest's number.
5. **An adopted cluster starts above a floor in its label, and clients name their cluster.** It starts
   every name of its source there, even one that has no tenant.
6. **A manifest counts only under the label on which its run began.**

## The options

| Problem | Option | Verdict |
|---|---|---|
| A paused backup | Check the label before each PUT | The pause can follow the check. |
| | Make every write conditional | A late index is still created above the head of a name that the adoption did not see. |
| | The same, with a floor for new names | A late index under a name that is still unused appears as a tenant. Every reader of heads would need the floor. |
| | Announce names | Chosen. It costs three requests for each changed generation, and servers know nothing of it. |
| A run that outlives its backup | Compare a nonce in the label | Needed, but the pause can follow the check. |
| | Also record it in the manifest | Chosen. Readers pass over a manifest with another. |
| Two runs around a rollback | Abort the other run's uploads | It stops no single PUT, and no upload that begins later. |
| | Conditional writes | Chosen, with the manifest's number as a fence. Alone they let the later run replace an object that the earlier one then commits. |
| A purged tenant in an old backup | Ignore heads below the floor | Every reader of heads would need the floor, and a new tenant's indexes would still be overwritten. |
| | List every name in the manifest | Chosen. |
| A paused adoption | Derive every number from the claim's time | A slow clock puts the index below the copied head. |
| | Plan, check the claim, then write | Chosen. A later run's inputs are never lower, whatever its clock says. |
| Another cluster at an address | Start every cluster's incarnations at the time | Existing tenants stay exposed, and the documented incarnation 1 changes. |
| | Put the id in the greeting | It changes the protocol's version for all clients. |
| | Put the id in a first frame | Chosen. Old clients and old servers go on working. |

None of the options was timed, since they differ in safety.

## Wrong guesses

- Moving a backup's label to the number 0 looked free. But sharing the number 1 was what had kept an
  `init` and a first backup from both taking one prefix. Each now looks for the other's label.
- A floor alone looked enough for old handles. It does nothing when an unrelated cluster takes over
  the controller's address, as a second `tidewell up` on the same port does.
- Announcements looked necessary to tell a run's head from a server's. The ancestry does it, also in
  the backups of earlier versions.
- A margin for every forced attach made a repeated forced change outrun the clock. Only a name that is
  already ahead of the clock gets one.
- The search for an endpoint's head start first demanded changes of winner at steps of exactly 1 ms.
  With no jitter at all it alternated between 1 and 2 ms, and never counted one.

## What remains

The fence in the manifests left a gap, so [it was replaced](bugs/a-paused-backup-spoiled-a-later-run.md).

The first version's forced deletion also purges a tenant whose old root was put back.
[No key can stop it](bugs/the-first-version-purged-a-converted-tenant.md).
