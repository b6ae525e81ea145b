# A removal that was refused for taking long did not go on

## How it showed

A removal that is refused after 20 s is said to go on. Only its drain did, and the server stayed listed until the
request was repeated.

## The cause

Only the waiting request forgot the drained server.

## The fix

The server's record says that its drain is to end in a removal, and the balancer's loop finishes that. A later drain or
fill calls the removal off.

## The test

`a_removal_that_was_refused_for_taking_long_goes_on_unasked`, in `controller/tests/scripted/refusals.rs`.

## What it cost

A server's record has a new optional field, `is_leaving`, which earlier versions ignore.

## Attempts to break it

An independent review held the commits to indexes until a removal was refused, and then killed and restarted the controller,
or the server. The removal finished unasked both times. A later drain called it off, and so did a fill.
