# A tenant stopped if its move lost the last controller

## Who found it

An independent test of [planned changes](../planned-changes.md), by a model.

## How it showed

The controller was killed while the target's attach index was on its way. At its next append, the tenant
stopped on both servers until a controller returned.

## The cause

The attach had fenced the old owner, and only a leader could open the target.

## The fix

An owner that ends after a hand-over, and hears no leader a second later, writes a notice of its end.
The target opens when it reads that notice, and then earns its lease from the store. It writes appends
through until a leader calls that off, since a leader may think that it has not opened, and move it with
no flush. The model `revocation` has the new step, `OpensOnNotice`.

| Option | Verdict |
|---|---|
| The old owner calls the target. | The manual lets a firewall separate the servers. |
| The target opens by itself after the time of a lease. | A leader that the target cannot hear may still renew the old owner. |
| The target opens on any revocation of its predecessor. | The model finds two owners (`AnyRevocationIsANotice`). |
| The notice is a revocation whose id follows from the name and the generation. | Chosen. Servers without a leader list revocations anyway, leaders remove them, and earlier versions can read them. |

## The test

`a_move_that_loses_its_leader_after_the_attach_is_finished_by_the_two_servers` (engine).

## What it cost

An attachment that has not opened used to end after a minute. It now stays until a leader is heard, so
`an_attachment_that_the_leader_has_forgotten_ends_by_itself` has gained a leader that answers
heartbeats.

## What remains

Only a client that knows the target's address is served. The client library, and so SQLite, learn routes
from a controller alone, and wait for one as before. The old owner could forward them, if the call for
the hand-over told it the target's route. That came with
[the redesign of moves](../one-commit-moves.md), which also removed the notice.
