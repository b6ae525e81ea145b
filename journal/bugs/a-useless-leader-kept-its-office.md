# A leader that could not do its job kept its office

## Who found it

Independent tests of the controllers and of clients over TLS, by models.

## How it showed

A leader was cut off from all servers, but not from etcd. It failed nothing over for 60 s, although its
peer reached every server. A leader whose certificate had expired stayed too, and its peer redirected
clients to it.

## The cause

Only a failed save or a lapsed lease ended a term.

## The fix

A leader that misses most servers, or whose certificate has expired, posts an offer in etcd. A follower
probes the same servers, and accepts if it can clearly do better. The leader then resigns, and the usual
election follows. These options were weighed by reasoning.

| Option | Verdict |
|---|---|
| Resign without asking. | If the servers are down, or all certificates expire together, the leadership goes round for ever. |
| Have a follower report that servers keep coming to it. | That misses a cut in one direction, and an expired certificate. |
| Tell the leader by HTTP. | A leader that is cut off from the servers may be cut off from its peers too. |
| Compare both controllers by one measure, through etcd. | Chosen. |

## The test

`a_leader_that_hears_no_server_leads_until_another_controller_reaches_one` and
`a_leader_makes_way_only_for_a_controller_that_can_clearly_do_better` (controller).

## What it cost

Each follower reads one more key each second. If servers answer probes but can reach no controller at
all, the controllers take turns. With three controllers, the one that accepted need not win, and the
offer is then made again.
