# A move of a name's next tenant cut a purge short

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A tenant was purged, and its name was created again and moved within two minutes. The purged pages stayed in
the bucket until the first ordinary sweep, 15 to 30 minutes later.

## The cause

Only the attachment that committed the creation went on with the purge, and indexes with inline layers must
wait for two minutes.

## The fix

Every attachment in the tenant's first 30 minutes resumes the purge, if the name has had another tenant. A
flag in the index would need no clock, but would change the format and take one more commit to clear. If the
clock is wrong or the cluster is down for that long, the ordinary sweep still does the work.

## The test

`orders::a_purge_that_the_new_tenants_next_attach_cuts_short_is_finished_too` (`tidewell-engine`, `tenant`).

## What it cost

Up to two sweeps, of five listings each, for each such attachment. They run in the background.
