# A lost server could not be removed while it was handing a tenant over

An independent test of moves, by a model, found this.

## How it showed

Two of three servers froze for good, each during a move. The leader rightly failed neither over. `node remove` then never ended, and those tenants were not served.

## The cause

The removal of a silent server fails over the tenants that no planned move can take, and moves the others. A tenant in `HandingOver` counted as movable, but
the leader begins no move during a hand-over.

## The fix

The failover takes those tenants too, which attaches them on their successors.

## The test

`lost_servers_are_removed_although_each_was_handing_a_tenant_over`.

## The cost

None.
