# A SQLite connection whose token ran out during a save read an old snapshot

## How it showed

During an outage of the store, one connection committed under `synchronous=NORMAL`. Another, whose `write` token was about to run out, began a SELECT
and waited for that commit to be saved. When its token ended it returned the row from before the commit, with no error. Nothing was lost.
An independent tester of the clients found it.

## The cause

A `read` token may not ask for a flush, so it starts at the newest durable commit. The extension took every `unauthorized` answer to its flush
to mean that it had such a token.

## The fix

The extension looks at the scope of its own token. With any scope but `read`, the refusal fails the statement.
Asking for the marks once more would also have told the two apart, but not if the token was renewed just between the two requests.

## The test

`tokens::a_write_token_that_has_run_out_is_not_shown…` (`sqlite`).

## What the fix cost

Such a statement now fails until the token is renewed, as the next one did already.

## The attack on the fix

An independent tester tried ten ways for a token to expire or change in an outage. Only read tokens saw the old row.

Since 0.3.0 a reader asks for no flush, so both the fix and its test are gone.
