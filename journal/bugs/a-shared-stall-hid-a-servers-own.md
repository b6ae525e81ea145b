# A stall that all servers shared hid a server's own, and prolonged its verdict

## Who found it

An independent test of the controller's verdicts and moves, by a model.

## How it showed

The store failed every server's deletions. A server whose own large writes failed too was not failed over
in 50 s. Where another server's tenants had brought the verdict about, it still stood 110 s after the path
was mended.

## The cause

Three rules ignored the kind of a stall. Any stall kept the blame alive, any stall ruled a server out as a
witness, and a server with a doubt of its own did not try what the leader asked.

## The fix

The blame and the choice of witnesses go by the kind of request. A server makes both trials.

## The test

`deletions_that_fail_everywhere_neither_hide_a_servers_own_fault_nor_prolong_it` (controller), and
`a_server_with_a_stall_of_its_own_still_tries_what_the_leader_asks` (server).

## What it cost

Nothing.
