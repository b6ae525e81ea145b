# A drain attached a tenant again that had already arrived

The simulation found this, with `--orderly` seed 20000000208 at `9807fc11`.

## How it showed

A leader died during a drain, and the target finished the move by itself in generation 8. The next leader then attached the tenant to that same
server in generation 9, with no flush. Generation 8 had acknowledged LSN 711, and only 608 was durable. Nothing durable was lost, but a planned
change must keep all acknowledged WAL.

## The cause

The old owner registered first, without the tenant. The leader's records were from before the move, so it ordered generation 8 on that server, and
the drain chose to move it from there. Then the target registered with its own generation 8, and the leader took its word.

A move is dropped if the tenant's generation has changed since it was chosen, and here that was the same. A move to the server that has the tenant also
needs no flush. A user's migration checks for that case and does nothing, but the leader's own moves did not.

## The fix

Those moves are now dropped too if the tenant is on their target. The seed passes, and the test is `a_drain_does_not_attach_a_tenant_again`.

An independent test of moves, by a model, showed the same loss on real processes. A planned move now remembers its owner's server as well as the generation,
so it is dropped wherever that generation turns up. The model `hand_over` has this bug as the flaw `MovesToThePresentOwner`.
