# Lists of changed pages took a server past its memory

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

Readers of two tenants kept 6,000 requests for changed pages waiting. One entry then changed 8,000
pages, and a server with `--memory-mb 500` went from 110 MB to between 514 and 732 MB.

## The cause

A waiting request is charged 2 KiB. The entry woke all of them, and each built a set of up to 8,192
pages at the same time. A finished list, of up to 64 KB, then waited for its socket at the same
charge, and an idle connection kept the buffer of the last list that it had sent.

## The fix

A request borrows 320 KB from the pool for loads before it begins its list, in one loan with the
tables that it must load. It holds no view while it waits. A finished list of more than 1 KiB is
charged to the budget for sockets until it is sent, or else its request is refused as
`overloaded`. Such a list has a buffer of its own.

## The test

`only_as_many_lists_are_built_at_once_as_there_is_memory_for` (`tidewell-engine`, `tenant`), and
`long_lists_of_changed_pages_that_are_not_taken_are_refused_beyond_their_callers_share` (`tidewell-server`). The case that showed the bug now peaks at 148 MB.

## What it cost

A list that is not empty takes the pool's lock twice. A caller that asks for hundreds of long lists
at once may have to repeat some of them.
