# A forced deletion keeps or gives up the wrong states

## Who found it

An independent test of administrative requests, by a model.

## How it showed

The first of two deleted tenants was undeleted, the head was damaged, and the name was purged by
force. The purged tenant could still be undeleted, and the other one was gone. Likewise, if the
index of a purge by incarnation is damaged, a forced deletion keeps the purged tenant again.

## The cause

`salvage_kept_states` goes by the newest sound index. That is an attach index, which does not say
which change followed it.

## The fix

None has been tried, and the bug is open. Keeping every state would revive purged tenants, and
giving all of them up was [an earlier bug](a-forced-deletion-destroyed-an-earlier-tenant.md). A fix
probably has to record the intended change in the attach index.

## The test

`forced_purge_after_an_undelete_keeps_the_wrong_tenant.py` and
`force_revives_a_purged_earlier_tenant.py`, among the known issues.

## What it cost

Nothing yet.
