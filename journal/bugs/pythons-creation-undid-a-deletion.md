# The Python client's creation undid a later deletion

## Who found it

An independent test of the client libraries, by a model.

## How it showed

The answer to `Tenant(create=True)` was lost, and an operator deleted the tenant. The same call then
created it again.

## The cause

Its attempts named no version, so each was a new request.

## The fix

It reads the version once, and names it in every attempt. A refusal that follows a failed attempt is
reported as `unavailable`.

## The test

`a_creation_whose_answer_was_lost_does_not_undo_a_later_deletion` (`tidewell`, `python`).

## What it cost

A creation takes one more request, and is spared a redirect.
