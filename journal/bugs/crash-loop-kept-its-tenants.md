# A server that crashed at every start kept its tenants

## How it showed

A server that died just after each registration stayed `alive` through 92 restarts in 45 s, and its tenant was not
served.

## The cause

Each registration of a new run began the server's signs of health afresh.

## The fix

The signs remember how many brief runs came in a row. A run is brief if it is heard for less time than a failover takes,
and the next follows within that time. After three or more that span that time, the server counts as `silent` until a
run has lasted so long. It is failed over by the usual rules and given no new tenant, and the controller logs a warning.

## The test

`a_server_that_keeps_crashing_as_it_starts…` and `a_server_that_serves_between_its_restarts…`, in
`placement::tests::failover`.

## What it cost

If one tenant causes the crash, it now reaches two more servers, and another two after each 10 minutes. A server
that is restarted four times in quick succession may lose its tenants.

## Attempts to break it

An independent review gave a cluster a tenant that crashes its server. It went round for ever, and took each server down in turn. A tenant that has left
two crash loops now stays in the third for 10 minutes (`a_tenant_that_crashes_each_of_its_servers…`). So do any that have come the same way.
