# A lone controller that is replaced while it runs goes on leading

A model found this by reading the assumptions in the manual.

A second controller is started on another directory, while the first still runs and has a server. The
second attaches a tenant elsewhere. The first goes on renewing the old owner, which answers until it
next commits or checks its head.

The two controllers share only the bucket. If the first controller and its server are cut off from
it, they see exactly what they would see in an outage of the store, in which cached reads are promised
to go on. The second sees exactly what it would see if the first had lost its machine, in which case it
must take over. So no rule can keep both promises and stop the old owner. The model `replacement`
checks this argument for every rule, and finds such a history of each length, so no wait helps.

## The fix

That argument covers only a controller that is cut off from the bucket. One that can reach it now finds its
successor's numbered *claim* there, stops leading, and tells its servers so.

| Option | Verdict |
|---|---|
| Every server lists `revoked/` several times a second, even while its leader answers. | It would stop the old owner before its successor opens, but costs those requests on every server of every cluster. |
| One key holds the id of the last controller to start. | A dead controller's PUT can land late, and would stop its living successor. |
| A controller stops when its own key has gone. | So would one whose bucket has been set back. |
| Each claim has a number above all that were listed, and only a higher number stops a controller. | Chosen. A late PUT can only equal the successor's number, which then claims the next. |
| The replacement waits one period of the check before it takes any tenant over. | Not built. Every restart of a lone controller would delay failovers by as much, and a paused controller outlasts any wait. |

A claim is a revocation of nothing. So it needs no new call, no new permission in the bucket's policy, and
no new loop: the leader lists `revoked/` anyway to clean it, and a lone one now does so every 5 s.

Stopping the controller is not enough. Its servers extend a running lease for as long as they find no
revocation, and the successor withdraws its own after about a second. The replaced controller therefore
answers heartbeats with a status of its own, on which a server lets all its leases lapse once. It does not
exit, because its supervisor would start it again with a higher claim.

## The test

`a_lone_controller_that_was_replaced_while_it_runs_keeps_no_replaced_owner_answering`. As an expected failure,
it demanded that the old owner refuse as soon as the new one had answered, and it created its tenants through
the replaced controller. It now holds that controller's check back until the takeover is over, and demands
the refusal once the controller has stopped.

## What it cost, and what remains

A lone controller costs 17,280 LISTs a day. Until its next check, a replaced owner may still answer. A server
that never hears the replaced controller's refusal keeps a lease that this controller had renewed, until the
owner next commits or checks its head. So assumption G still asks the operator to stop the first controller.
The client library [hides the WAL](the-library-showed-a-replaced-owners-wal.md#a-replaced-lone-controller) that such an owner takes.

## The second fix

An independent record of clients, by a model, showed how much of that rest could be avoided. The successor now [stops the first controller before it takes a tenant over](../stopping-a-replaced-lone-controller.md),
and that page has the costs. The tests are `a_successor_stops_a_lone_controller_that_is_cut_off_from_the_bucket`, `no_owner_is_revoked_before_a_silent_predecessor` and
`a_lone_controller_that_was_paused_renews_no_lease`. The older tests now keep the two controllers apart, so that they still reach the defences that they were written for.
