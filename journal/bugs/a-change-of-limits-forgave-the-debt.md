# A change of limits forgave a rate's debt

This is partly open.

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

Lowering a rate ended a wait of 400 s.

## The cause

Any change of any limit reset both limiters.

## The fix

A wait now stays as it is, unless its own rate rises, which shortens it in proportion. A lower rate
does not lengthen it, since one second's burst under a high rate could then stop the tenant for
days. The debt is only in memory, so a change of owner still forgives it.

## The test

`a_change_of_limits_shortens_a_wait_only_as_far_as_the_rate_has_risen` (`tidewell-engine`,
`tenant`).

## What it cost

To end a wait at once, an administrator must remove the limit.
