# A fast clock locked the next tenant of a name out

## Who found it

An independent test of the fixes to tokens, by a model.

## How it showed

A name was reused while its server's clock was ten minutes ahead. New tokens were refused, even
after the clock was set right.

## The cause

The [deletion was dated](a-token-reached-the-next-tenant.md) by the later of the server's and the
leader's clocks.

## The fix

The server's time is kept between the leader's and the store's, so no one clock decides.

## The test

`a_server_whose_clock_alone_is_wrong_dates_a_change_by_the_others` (`tidewell-index`).

## What it cost

With such a clock, tokens from the two seconds after the deletion are still refused.
