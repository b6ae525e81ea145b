# Every role is told its cluster's id

## The problem

A cluster used to find its own bucket. The first server wrote a label, and a leader with no records
weighed what each server reported: whether the bucket was empty, which controllers' URLs its label
listed, and what the server's directory remembered. A server with a new endpoint wrote a random key,
which the others looked for.

Three wrong outcomes remained, because in each the processes saw exactly what a sound cluster sees:

| What happened | It looked like |
|---|---|
| After the records were lost, a lone server with a mistyped prefix was admitted, and every tenant was denied. | A new cluster. |
| A new cluster on another's prefix took over its tenants. | The old cluster after a total loss. |
| A server on a replica was admitted while no other server answered, and durable log was lost. | A sound server with a new endpoint. |

No better guess can tell such pairs apart. Only the operator knows which was meant.

## The options

| Option | Closes | Costs |
|---|---|---|
| Demand the controller's `--store` and the server's `--cluster`. | The mistyped prefix, but not a wrong endpoint. Two clusters that are both called `production` still collide. | Two flags. The guessing stays. |
| An id from `tidewell init`, which every role is given, as in Kafka. | The first two. | One command and one flag. |
| The same, with a list of endpoints in the label. | All three. | One command for each further endpoint. |

We chose the last. A server now makes one listing and one GET as it starts, and the leader compares
two ids. The leader's waits of 2 s and 3 s for better evidence are gone.

## Decisions within it

- **The label is numbered and only ever created.** A backup that was copied over the bucket could
  set a mutable label back, after which the right servers were refused.
- **`init` takes no id.** It would be convenient to make the id first and pass it in. But a start
  script that ran such an `init` would label a mistyped prefix with the cluster's own id.
- **An endpoint is proved by a race.** Writing through one endpoint and reading through the other
  passes if replication is fast. Two conditional writes that leave together both win on two stores.
- **`endpoint reset` proves nothing.** The first design had only `endpoint add`, which needs the old
  address to work. That failed at once for `tidewell up`, whose emulator has a new port in each run,
  and it would fail for any store that moves.
- **`up` does not take the id from a real bucket unasked.** The obvious design runs `init` and passes
  its answer on. That brings the second fault back: another `up` on a live bucket would get the
  same id. So `up` keeps the id in its directory.

## A test that passed for the wrong reason

The test of the replica passed at first because its rig gave the stray server another cluster's id.
A neighbouring test that needed that server to be admitted showed it. Tests of a refusal now check
its words.

## What remains

An operator can still give two running clusters one id, or lead a permitted endpoint to a replica.
