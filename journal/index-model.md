# A model of the index protocol

This was the model of the index that was overwritten in place. [Numbered indexes](numbered-indexes.md)
replaced both.

## The problem

The tests of `tidewell-remote` run competing owners under a few hundred seeds. That samples the
orders in which requests can land. The rules of [the index protocol](../docs/index-protocol.md) claim
something about all of them, so `crates/model` writes the rules down again, sharing no code with the
server, and `stateright` visits every state.

## What is in it

Three or four processes each get one order from the controller (create, attach or delete) and act on
it at any time. An owner flushes, compacts, cancels a job, moves the horizon, pins a snapshot for a
read, deletes and sweeps. It can upload its next layer while a commit is open. A PUT of the index is
sent, lands and is heard of in three separate steps, and is heard of either by its reply or by a 412
and a read. Each position of the log remembers which owner took it in, so log that was lost and written
differently cannot pass for the original.

Eleven properties must hold in every state (`promises.rs`). Up to twelve more must each hold in some
state, such as "a new owner inherits a commit whose sender is fenced and cannot know". Without those,
a model in which nothing happens would pass.

Three choices keep it small, and none makes it kinder than the real thing:

- **No step for a crash, a pause or a restart.** A process that takes no more steps has crashed, its
  PUT can still land, and its restart is another process.
- **No network of old requests.** A copy of a settled PUT could land only if the index came back to
  an earlier body, and one of the properties is that it never does. A copy of a DELETE can land at any
  time, so a deleted name is simply empty for ever. A late copy of an upload could only bring garbage
  back, for the next sweep.
- **A sweep is one step, and does not check that it still owns the tenant.** The real check can be out
  of date the moment it returns, so it must not be what safety rests on. The model shows that it is not.

## The numbers

Distinct states, by the number of flushes, compactions and horizon moves that the owners may begin
between them. The test suite runs those in bold, and the broken rules below, in about 23 seconds of CPU.

| Orders | 3 edits | 4 edits |
|---|---|---|
| Three owners in turn | 82,344 | **1,121,066** |
| One generation given to two servers | 47,603 | **587,988** |
| Two owners, a deletion, and a new tenant of that name | **465,622** | 10,255,597 \* |
| A deletion repeated after the name was created again | **223,457** | 5,136,258 \* |
| An attach of the old tenant after the name was created again | **424,912** | 6,996,515 \* |

\* Counted when a tombstone could still replace any lower generation of its incarnation, which allows more states.

`TIDEWELL_MODEL_EDITS=4 cargo test -p tidewell-model -- --nocapture` runs the second column, in about
200 seconds of CPU. The first two rows were also run with 5 edits: 14,020,308 and 6,717,289 states.
Every property held. The model found no fault in the rules.

## Each rule is needed

A test breaks one rule at a time, in 25 ways, and requires a counterexample to a named property.

| Rule | The mistake | What it costs | Fewest steps |
|---|---|---|---|
| 1 | Work before the fence is settled | a named layer is missing | 8 |
| 1 | Replace an equal generation | a named layer is missing | 12 |
| 1 | No nonce | a wrong read | 8 |
| 1 | Attach from a stale read | durable log is lost | 10 |
| 2 | Take a fresh token | a fence is undone | 10 |
| 2 | Take a timeout for a failure | a named layer is missing | 7 |
| 2 | Take a 412 for a success | a false durable report | 8 |
| 2 | Discard an unknown outcome | a named layer is missing | 9 |
| 3 | Reuse names | a wrong read | 10 |
| 4 | Report before the commit | a false durable report | 5 |
| 4 | Let the horizon fall | it falls | 12 |
| 4 | Collect before the horizon is committed | a wrong read | 10 |
| 5 | Delete before the commit | a named layer is missing | 9 |
| 5, 7 | Delete, or sweep, under a reader | the reader loses a layer | 13 |
| 6 | Skip a missing layer | a wrong read | 14 |
| 7 | Sweep one's own uploads, or an open proposal's | a named layer is missing | 7 |
| 7 | Sweep a higher generation | a named layer is missing | 10 |
| 7 | Never sweep a lower generation | a leak | 7 |
| 9 | Remove the index | a deleted tenant comes back | 6 |
| 9 | Purge every incarnation | a named layer is missing | 10 |
| 9 | Purge before the tombstone | a named layer is missing | 7 |
| 9 | Bury a later incarnation | a tenant that nobody deleted is gone | 5 |
| 9 | Attach another incarnation | a request reaches the wrong tenant | 5 |

The first counterexamples had steps in them that did nothing, because `stateright` overwrites a
discovery with later ones. The test now deepens the search a step at a time.

## Deletion and creation

That model has no controller, so it could not see that [a backup replayed a deletion](exact-deletion.md). A second one,
in `crates/model/src/requests`, has the leader, its records, their backups, and every order that was ever given. It has
no layers. The controller restarts on its records, on none, or on any backup. Three properties must hold:

- An owner's tombstone lands only if a user has asked for it since the last confirmed route.
- A tenant is made only if a user has asked for one since the last tombstone, and since the name was last denied.
- A forced tombstone replaces only an unreadable index, of the tenant that it was asked for.

| Run, each with up to two creations and three attaches | States |
|---|--:|
| One deletion, two restarts and two backups | 136,996 |
| Two deletions, two restarts and two failovers | 588,010 |
| Two deletions, one restart, two failovers, and an index that is damaged twice | 1,214,398 |

Every property held. Each of these thirteen mistakes gives a counterexample:

| Rule | The mistake | What it costs | Fewest steps |
|---|---|---|--:|
| | Save a request to delete | a confirmed tenant is deleted | 16 |
| | Save a request to create | a deleted name comes back | 10 |
| D1 | Ignore the registration | a confirmed tenant is deleted | 13 |
| D2 | Delete a later attachment | a confirmed tenant is deleted | 14 |
| D3 | Serve while deleting | a confirmed tenant is deleted | 13 |
| D4 | Confirm a route after an unanswered order, before the attach | a confirmed tenant is deleted | 11 |
| D4 | Confirm a tenant that was only found, before the attach | a confirmed tenant is deleted | 12 |
| D5 | Force any version | a repaired tenant is deleted | 12 |
| D5 | Force without the leader | a later tenant is deleted | 23 |
| D6 | Create over any tombstone | a deleted name comes back | 19 |
| D7 | Deny a name without a fence | a denied name becomes a tenant | 8 |
| D8 | Create without an announcement | a denied name becomes a tenant | 8 |
| D8 | Create without the leader | a denied name becomes a tenant | 8 |

Its first counterexample against the true rules was a fault of the model, which forgot an owner's registration at the
second restart. It takes the check of a leader and the sending of a forced tombstone as one step, and likewise an announcement and its check. It does not
model the refusals that users get.

## What the first model does not show

It checks the rules, not the code: that the two agree rests on reading them side by side, and on the
tests of the real crates. It has one page, no chunks (they live and die as layers do), no multipart
uploads, no heat maps and no damaged objects. It has no clients, so it says nothing of the part of
rule 8 that keeps a reader from a replaced owner's unsaved log. It checks nothing about progress, such
as an attach winning against a busy owner.
