# A request for settings without a body cut the retention

## How it showed

`curl -L -X POST $T/settings`, with the body forgotten, answered 200 and turned a retention of ten years into 30 days. So did a body of `[]`.
An independent tester of the clients found it.

## The cause

No body counts as `{}`, which suits a flush or a creation. Every setting has a default, so that was a request for the defaults, although `/openapi.json` calls the body required.

## The fix

The body must be a JSON object. Anything else is `invalid`, and changes nothing.

## The test

`http::a_request_for_settings_without_any_keeps_the_retention`.

## What the fix cost

A caller that wants the defaults must send `{}`.
