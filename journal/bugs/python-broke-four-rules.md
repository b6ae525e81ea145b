# The Python client broke four rules of the protocol

## Who found it

An independent test of the client libraries, by a model. The last one was found by comparing the
client with the protocol.

## How it showed

- One read with another tenant's generation made all later requests end in `moved`.
- An entry that got `moved` and then `full` stayed in doubt. It blocked drops and flushes, and was
  applied once there was room.
- Beside a frozen controller, any retry waited 30 s, and a call with less patience failed.
- A `conflict` was final although the server might have been replaced.

## The cause

The first two are the library's mistakes with [a parent's
position](a-parents-position-stopped-its-branch.md) and with
[`withdraw`](withdraw-failed-after-a-move.md). The lookup before a retry had the timeout of any HTTP
call, and its failure could end the call. Only reads applied rule 2.

## The fix

A caller's generation binds only that read. `full` settles an entry unless a copy of it went
unanswered. With a route known, a lookup has 2 s, and the server is tried after it in any case. The
writer confirms the route before it reports a second writer. An unknown error code now counts as
`unavailable`.

## The test

The last three tests of `python/rules.rs`, and
`an_entry_that_is_refused_as_full_is_kept_only_if_a_copy_may_have_arrived`. That test used to stand
`unavailable` in for a copy that may arrive, and now has a request that goes unanswered.

## What it cost

While no controller answers, a writer that meets a rival fails at the end of its patience, and not
at once.
