# Logical replication skipped commits after a restore

Two independent tests by models found this.

## How it showed

A publishing tenant was restored, and its subscriber streamed on without the next 20 orders. A subscribing tenant was
restored, and streamed on with 20 of 40. Neither logged an error.

## The cause

Each side remembers a position, and the stream resumes at the later one. A restore takes only one side back.

## The fix

A restore's first start removes its logical slots, so subscribers fail. It also disables its own subscriptions. It logs
a warning for each.

The test is `no_copy_uses_a_publishers_slot_and_no_subscriber_skips_a_restored_publishers_commits`.

## The cost

The command cannot tell that an undelete has taken nothing back, so its subscribers must be set up again too.
