# A passing stall kept a server out for five minutes

## How it showed

About one fresh seed of the simulation in 600 waited in vain for all servers to be well, two minutes
after its faults had ended. Seeds 1704400236 and 1704401125 are examples. No data was at risk.

## The cause

A server whose writes to the store fail while others' succeed is failed over. It then has no tenants
and writes nothing, so nothing shows that it is mended, and it rested for 300 s. That suits a path
that stays narrow. But a fault of some seconds looks the same, and cost the cluster a sound server for
as long.

## The fix

A server's first rest takes 90 s, which is within the two minutes that the simulation allows for
recovery. Later rests take 300 s, until it is restarted or filled. No other server is blamed in the
300 s from the first blame, so a fault of the store for one tenant goes round the cluster no faster
than before. The cost is that a path which stays narrow may be given tenants once more.

The simulation could have filled such a server, as it does a `clientless` one. But a brief fault of
the store should need no operator.

The tests are `a_server_is_failed_over_if_others_finish_the_writes_that_it_cannot_and_then_rests` and
`a_write_that_stalls_on_every_owner_of_its_tenant_takes_only_one_server_out`.
