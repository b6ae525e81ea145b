# A removed server joined again without being restarted

The first fix went when a removal came to name one run, and the bug came back.
[The second fix](#the-second-fix) is the one in use.

## How it showed

A server had restarted since a backup, and was frozen. The backup was restored and the server was removed. When it
thawed it was a member again, and was given new tenants.

## The cause

Any run other than the one on record counted as started again, and the record was old.

## The fix

A run sends heartbeats only after it has registered with some leader. So a heartbeat from an unknown run of a removed
server shows a run from before the removal. The leader notes it among the server's earlier runs, and no earlier run ends
a removal. This needs no clock. It applies only if the server had not registered with the leader that removed it, since
the record is otherwise known to be right.

A registration that says that its run has been admitted before shows the same. A run that no leader has ever admitted is
still starting, and counts as new.

## The test

`a_run_that_old_records_never_knew_stays_removed_until_it_is_started_again`, in `placement::tests::rebuild`.

## What it cost

A server's record has a new optional field, `was_removed_unseen`, which earlier versions ignore.

## Attempts to break it

The first fix missed a run that was frozen between a refused heartbeat and its registration. An independent review closed that with what a registration
already says of its bucket (`a_removed_run_that_old_records…` in `placement::tests::bucket`).

## The second fix

A removal must be void for a later run, or restored records would remove a server that has since been
started again. The first fix cannot tell the two cases apart: in each, a run that some leader has
admitted meets a removal that names another. They differ only in whether the run or the removal came
first, and boots have no order.

So a leader that has not heard from a server records when it ordered the removal, and a run that has
been admitted before registers with its uptime. The removal passes to that run only if the run is
older. This compares two leaders' clocks. If they disagree, a run that started within that difference
of the removal is misjudged, and `node fill` or another `node remove` mends it. A run that was never
admitted always joins. Both tests are back in `placement::tests::rebuild`, beside one for `fill` and
one for a run that started after the removal.
