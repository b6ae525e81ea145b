# A lone controller that is replaced while it runs goes on leading

A model found this by reading the assumptions in the manual. **It is open.**

A second controller is started on another directory, while the first still runs and has a server. The
second attaches a tenant elsewhere. The first goes on renewing the old owner, which answers until it
next commits or checks its head.

The two controllers share only the bucket. If the first controller and its server are cut off from
it, they see exactly what they would see in an outage of the store, in which cached reads are promised
to go on. The second sees exactly what it would see if the first had lost its machine, in which case it
must take over. So no rule can keep both promises and stop the old owner. The model `replacement`
checks this argument for every rule, and finds such a history of each length, so no wait helps.

A server that does reach the bucket could notice, by listing `revoked/` several times a second even
while its leader answers. That was not built: it costs those requests in every cluster, and misses the
partition that would lead an operator to replace a running controller. Controllers on etcd have
[one leader](../one-leader.md).

The test `a_lone_controller_that_was_replaced_while_it_runs_keeps_no_replaced_owner_answering` is
expected to fail.
