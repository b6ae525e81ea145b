# The refusal of a JSON body quoted the body

## How it showed

A token to write posted 95 MiB in which `prev_lsn` was a string. The answer had 697 MB, and stayed in memory for as long
as the client did not take it. Three such requests took a server with a budget of 2,000 MB to 3,434 MB.

## The cause

Serde's error quotes a misplaced string, at up to six times its length, and the refusal escaped it again. An HTTP answer
was charged to no budget, and sending it had no time limit.

## The fix

A body with a string of over 128 KiB is refused before it is parsed, and every refusal's message is cut to 4 KiB. An
HTTP connection that takes nothing for 10 s is closed. An answer to a tenant of over 64 KiB, such as a listing of
layers, is charged until it has been sent.

A valid body also takes less memory now. Its pieces are freed before it is parsed, a list of changes keeps no spare
room, and about 96 MiB of JSON is decoded at once, where it was four bodies of any size.

## The test

`the_refusal_of_a_body_is_short_and_keeps_the_server_within_its_budget` and
`an_http_client_that_takes_no_answers_loses_its_connection`, in `tidewell/tests/access/memory.rs`, and
`a_large_answer_over_http_is_charged_until_it_is_taken`, in `shares.rs` beside it.

## What it cost

One more pass over a body of more than 128 KiB. A large listing can be refused as `overloaded`. No valid request has a
string that long.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
