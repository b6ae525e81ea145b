# An odd key in the reply to a deletion ended the server

## Who found it

An independent test of object stores, by a model.

## How it showed

One reply refused a key that differed from the request's by one bit. The server ended with
`SIGABRT`.

## The cause

`object_store` looks each refused key up in the request, and unwraps the result.

## The fix

The store's client decodes this reply itself, and the library never sees it. A refusal of an unknown
key counts for every key of the batch, so they are all asked for again. A key that the reply leaves
out still counts as deleted: a store might leave absent keys out, and the next sweep finds any that
stayed.

The library's other decoders for S3 and for credentials were searched, and none unwraps anything
that a reply decides.

## The test

`a_deletion_that_refuses_an_unknown_key_may_have_left_any`.

## What it cost

Nothing.
