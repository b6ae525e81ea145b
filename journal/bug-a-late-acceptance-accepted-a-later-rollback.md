# A delayed `accept-rollback` accepted a later rollback

## How it showed

A copy of an `accept-rollback` request that arrived after another restore would accept that one too, and give up durable log that nobody had chosen to give up.
An independent tester of the operator's procedures found it by reading, beside [the same fault in the settings](bug-late-settings-undid-a-later-retention.md).

## The cause

The request meant whichever index the tenant had when it arrived.

## The fix

A request without a good ticket accepts nothing, and is redirected to one that has a ticket. A ticket is good for one request about one name, for 10 s, and only with the
leader that gave it. A sender that has given up follows no redirect.

## The tests

`rollback::a_late_copy_of_an_acceptance_does_not_accept_a_later_rollback` (`promises`) and `a_ticket_is_good_once…` (`controller`).

## What the fix cost

One more round trip, and a change of the protocol: a caller that follows no redirect gets 307, and accepts nothing. Earlier versions of the library and the command line follow it.
