# After a move, a full tenant's WAL could not be withdrawn

## Who found it

An independent test of the client libraries, by a model. The server's part was found by reading,
during the fix.

## How it showed

An append got `moved` from the old owner and `full` from the new one. `withdraw` then returned
`false` for ever.

## The cause

The writer counted an append as possibly taken unless that very request was refused as `full`,
`overloaded` or `rate_limited`.

## The fix

`full` settles every append that has been answered, in whatever way. One function now sends all of a
writer's appends, and records what became of each.

That rule needs the server's help. A full tenant takes drops, and could refuse another append as
`full` while a drop that had got `unavailable` was still being committed. It now says `overloaded`
until that commit has ended.

## The test

`log_that_a_new_owner_finds_too_much_can_be_withdrawn_unless_a_request_went_unanswered`
(`tidewell-client`, `scripted`), and
`no_append_is_refused_as_full_while_a_drop_may_still_extend_the_log` (`tidewell-engine`, `tenant`).

## What it cost

Nothing.
