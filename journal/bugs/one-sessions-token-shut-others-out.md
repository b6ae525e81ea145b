# One session's bad token shut the other sessions out

## Who found it

An independent test of the client libraries, by a model.

## How it showed

One session made 650 calls a second with a token of an unknown key. Of ten sessions with valid
tokens, six to eight ended in `overloaded`.

## The cause

Sessions share connections, and each call presented the bad token again. After eight forged tokens
in a second, a server checks no more on that connection.

## The fix

A session whose token is rejected moves to connections that only such sessions use, until it has a
new token. Never to present that token again was rejected, because a server may load its key later.

## The test

`a_session_whose_token_is_rejected_leaves_the_connection_of_the_others` (`tidewell-client`,
`scripted`).

## What it cost

A client that has such sessions opens a second set of connections.
