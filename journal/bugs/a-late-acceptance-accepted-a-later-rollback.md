# A delayed `accept-rollback` accepted a later rollback

## How it showed

A copy of an `accept-rollback` request that arrived after another restore would accept that one too, and give up durable log that nobody had chosen to give up.
An independent tester of the operator's procedures found it by reading, beside [the same fault in the settings](late-settings-undid-a-later-retention.md).

## The cause

The request meant whichever index the tenant had when it arrived.

## The fix

A request without a good ticket accepts nothing, and is redirected to one that has a ticket. A ticket is good for one request about one name, for 10 s, and only with the
leader that gave it. A sender that has given up follows no redirect.

## The tests

`rollback::a_late_copy_of_an_acceptance_does_not_accept_a_later_rollback` (`promises`) and `a_ticket_is_good_once…` (`controller`).

`a_long_list_of_layers_ends_with_its_attachment` (`access`) uses `accept-rollback` to end an attachment, and followed no redirect. The fix had it call the library instead.
A developer who did not write that change judged it less strict. The library retries, so the test no longer demanded that the first attempt succeeds while a list is open. After 10 s of retries the list would also have been cut off for stalling, and the test would have passed for that reason.
The test now follows the redirect itself, once, and demands 200 as it did before.

## What the fix cost

One more round trip, and a change of the protocol: a caller that follows no redirect gets 307, and accepts nothing. Earlier versions of the library and the command line follow it.
