# A refusal means that nothing changed

## The problem

Four routes answered a request with a refusal after it had taken effect:
[`overloaded`](bugs/an-overloaded-append-was-applied.md),
[`unauthorized`](bugs/an-unauthorized-change-was-saved.md),
[a redirect that ended in `conflict`](bugs/a-redirected-change-conflicted-with-itself.md) and
[`no_such_tenant`](bugs/append-denied-an-entry-that-a-deletion-had-saved.md). In each, an outer layer
chose the code without knowing how far the work had got.

## The rule

A request is admitted before it can take effect. After that, its answer is its outcome, or
`unavailable`. `Operation::takes_effect` says which requests of the binary protocol this concerns,
and has no default arm. `Error::in_doubt` makes the answer of a layer that stops waiting.

## The options

None of these was timed, since they differ only once a budget is spent or a request is cut short.

| Option | Verdict |
|---|---|
| Poll first, and answer `unavailable` if the request must wait and has no room | It is truthful, and small appends would still get through. But a server under a flood would leave its writers in doubt, where `overloaded` tells them to back off. |
| Without room, run the request with a wait of 0 and never drop it | Such a request can still wait for an attach, a lease or the cut of a chain, so its memory would have no bound. |
| Admit every request first | A writer could no longer ask for its marks while its own watches fill its share. |
| Admit first whatever takes effect | Chosen. |
| Over HTTP, shorten each handler's wait to the token's life, as the binary protocol does | Every route of two roles would have to remember it. The middleware is one place, and needs only the method. |

The report proposed to mend the redirect in the handlers for settings. A drop had the same fault by
another route, since it waits for its commit in the engine.
