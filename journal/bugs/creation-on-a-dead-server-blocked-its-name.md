# A creation that named a dead server blocked its name

## How it showed

After `tenant create --server 2` had timed out on a dead server, the name could be neither deleted nor created
elsewhere. Meanwhile nothing was rebalanced, since a failed server still had a tenant.

## The cause

Failovers spared a creation whose server the user had chosen, although a pin does not hold against a failover. The
library's deletion found no route, named incarnation 0, and was refused before it could drop the pin.

## The fix

A failover moves such a creation as it moves any pinned tenant. The tenant keeps its pin, so `node fill` brings it to
the server that was chosen.

## The test

`a_creation_that_names_a_failed_server_is_finished_elsewhere_and_keeps_its_pin`, in `placement::tests::failover`.

## What it cost

A creation that names a failed server is answered from another one. The answer says which.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
