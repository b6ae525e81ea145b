# A confirmed route names a former owner

## How it showed

The simulation found it in one seed of 1,152. At `4db144c2`, the seeds 3141592000149 and 2711927101007373
show it. On real processes, a leader that lost both servers while the target's attach index was on its way
confirmed the former owner's route for 2 s after the target had answered. No page was wrong and nothing was
lost, because the former owner had ended and answered `moved`.

## The cause

While the target attaches, the leader routes to the old owner, and it called that route confirmed. That was
true as long as only a leader could open the target. It became untrue when
[a move could finish without its leader](a-move-without-its-leader-stopped-the-tenant.md).

## The fix

The old owner writes its notice at least 1 s after its end. Each renewal now has a stamp of the leader's
monotonic clock, which the next heartbeat repeats. That heartbeat reports every end up to the stamp, so no
notice can exist for 1 s from then. The leader confirms the route to an owner that is handing over for 0.8 s
of that second. A healthy server's stamp is about 0.2 s old at most, so an ordinary move is unchanged.

| Option | Verdict |
|---|---|
| Delete the notice. | The tenant would stop on both servers whenever a move loses its leader. |
| Leave the route unconfirmed during every attach. | New handles and redirected reads would wait for each attach, and throughout an outage of the store that began just before it. |
| Confirm for 0.8 s after a heartbeat has arrived. | A heartbeat can be delayed for any time, so its arrival proves nothing. |
| Ask the old owner at each lookup. | It needs no clock, but adds a call to every lookup during a move. |
| Confirm for 0.8 s from the stamp that a heartbeat repeats. | Chosen. It rests on the same assumption about clocks as the leases. |

A leader whose records are old knows nothing of the move. The rule therefore also covers every owner whose
heartbeats list a hand-over.

## The tests

`the_route_to_an_owner_that_hands_over_is_confirmed_only_while_it_can_have_given_no_notice` and
`nor_is_it_confirmed_for_longer_by_a_leader_whose_records_lack_the_move` (controller).

## What it cost

While an owner that is handing over cannot reach the leader, new handles and redirected reads of its tenant
wait until it can, or until the attach is confirmed.
