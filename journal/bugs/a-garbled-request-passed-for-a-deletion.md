# A garbled request made a living tenant seem deleted

## How it showed

On a link without TLS, one bit of the `incarnation` in an append was cleared. The writer stopped with `no_such_tenant` and dropped its log. SQLite lost a commit that it had confirmed under
`synchronous=NORMAL`, and `tidewell append` said that the tenant had been deleted, of an entry that was applied. The same happened when the tenant's name was garbled in two lookups in a row.

An independent tester found it while attacking [an earlier fix](garbled-appends-made-the-writer-drop-its-log.md).

## The cause

A server answers `no_such_tenant` to any incarnation below its own, and the client believed that at once. The answer to `POST /v1/routes` leaves out the names that do not exist,
so the client could not tell that the controller had been asked about another name.

## The fix

The Rust client and the Python example treat a server's `no_such_tenant` as `moved`. They look the route up and try again, and only the controller's word ends them.

The Rust client's lookups carry `names_digest`, and the controller refuses names that do not have that digest as `unavailable`. To ask a second or a third time would only have helped against short spells.

## The tests

`…only_a_server_says_that_its_tenant_is_deleted` in `client/tests/scripted/writer.rs` and `reads.rs`, `a_tenant_is_not_taken_for_deleted…` in `tidewell/tests/cli/append.rs`, and
`a_garbled_incarnation_is_not…` in `tidewell/tests/python.rs`. In `an_overloaded_server_is_asked_again…` only the server used to know of the deletion. The controller now knows too, and the demand is the same.

A developer who did not write that change has judged it as strict as before. The test still demands that the writer ends with `no_such_tenant` within the same time, and it fails if the writer takes
that error for one that may pass. It now says outright that the log is not sent again. It allows one new thing, which is to read the marks until the controller has answered.
The old test also demanded that a server's word alone ends the writer. That demand was the bug, and `a_writer_keeps_its_log_while_only…` demands the opposite.

## What the fix cost

While no controller answers, a call for a tenant whose name has been used again is retried until its deadline, and its writer keeps its log. Lookups have one more optional parameter.
An earlier controller ignores it, and so does not notice a garbled name.

## What it does not cover

A name in the path of an HTTP request has no checksum but that of TLS.

The Python example looks up its route that way, and the developer of this fix found that it could still raise a false `no_such_tenant`. It now asks again if the route or the denial names another tenant,
or if a URL that has worked is refused as `invalid`. It reads the name from the denial's message, since its hash covers no input as short as a name, and so cannot give `names_digest`. The test is `a_lookup_whose_url_is_garbled…` in `python.rs`.
