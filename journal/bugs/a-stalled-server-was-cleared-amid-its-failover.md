# A server with stalled writes was cleared amid its failover

## How it showed

A review of the rule that fails over a server whose writes to the store stall found it, and a test of
the placement confirmed it. A server with 2,000 idle tenants counted as well again before its failover
had ended, although nothing had shown that its path was mended. No data was at risk.

## The cause

The leader lifted the blame as soon as a server that had tenants reported no stalled write. But a
failover moves the active tenants first, and the idle ones in steps of 768. The stalled writes end with
the first step, so a large server could report none while it still had tenants.

That server could then be given tenants again. It also stopped counting as the one server that may be
blamed at a time. That limit keeps a fault of the store for one tenant from emptying each of the
tenant's owners in turn, which in a test without it left all tenants on the last of five servers.

## The fix

The end of a stall lifts the blame only if the server has as many tenants as it had before it was
blamed. Otherwise it [rests](a-passing-stall-kept-a-server-out.md), unless an operator fills it.

The test is `a_server_rests_although_its_stall_ends_before_its_idle_tenants_have_left`.
