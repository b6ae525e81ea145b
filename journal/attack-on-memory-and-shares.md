# An independent attack on the memory budget and the shares

An independent test, by a model that wrote none of the fixes, tried to take a server's `VmHWM` past
`--memory-mb`, and to shut a calm tenant out. It used real processes with TLS on loopback, and the
optimised debug build. The machine had four to ten times more work than cores, so an attacker with
cores of its own could be faster than these runs were.

## Memory: no way past was found

| Budget, MB | Tokens | At the same time | Peak, MB |
|---|---|---|---|
| 500 | 1 | The largest append of tiny records, unfinished frames, 400 connections of waiting requests, untaken answers, traces, and strangers with unfinished handshakes of 64 KB | 302 |
| 500 | 1 | Appends of 64 and 20 MiB of tiny records, cold reads of their tables, traces, and JSON bodies of 95 MiB whose sender leaves while they are decoded | 341 |
| 500 | 1 | Appends of 30 MiB of long chains and cuts, reads and traces of them, such bodies, waiting requests, and outages of the store | 412 |
| 500 | 4 or 6 | Most of the above | 438 to 453 |
| 2,000 | 4 | Most of the above | 1,927 |
| 500 and 2,000 | 1 and 4 | A full cache, and then the largest appends and 450 connections of untaken answers for each token | 447 and 1,917 |
| 500 | 1 | Unfinished frames that just leave room for the largest loan. Once that is given, open connections of both ports take all that no budget counts. | 466 |
| 500 | 2 | The same, with 40 to 60 MiB of frames. With more, the loan was not given. | 484 |

The last row is the narrowest margin, and a loan's room is where to look again. Each run lasted under two minutes, and had few layers.

## Shutting others out: five ways were found

| Tokens | What happened | Now |
|---|---|---|
| None | [Connections that left within their grace](bugs/a-flood-filled-the-accept-queue.md#attempts-to-break-it) let none of 21 newcomers into a server's ports within 2 s. | Fixed |
| None | Their recorded handshakes then used the cores: 0.5 ms for each connection. | 0.06 to 0.08 ms. All of 64 newcomers got in within 1.8 s. In a run beside other attacks, 9 of 21 did within 2 s, since the server could not accept fast enough. |
| 1 | [Unfinished requests](bugs/one-unfinished-append-kept-out-large-ones.md) kept out appends of over 32 MiB. | Fixed for frames. JSON bodies and the victims of two tokens now [get a turn, but may wait long](bugs/large-appends-had-no-order.md). |
| 1 | [A cut of the budgets](bugs/a-cut-let-one-flood-shut-others-out.md) got a calm tenant's requests refused, and 35 of 234 with six tokens. | Fixed: none of 226 in the same run |
| 1 | [A loan without room](bugs/a-loan-without-room-held-up-all-others.md) held up all others. | Fixed. That a flood can hold back the largest loan at 500 MB is a known issue. |

One token cannot have an honest writer displaced. It holds at most half of the budget, and displacing begins at fifteen sixteenths. A newcomer that shares a flood's address is a known issue.

## Other things that were tried

- 500 JSON bodies, of which 285 were valid, went to the old decoder and the new. They had escapes, fields that were null, repeated or out of order, wrong bytes and trailing text, at the ends of pieces too.
  Both gave the same status and digest for each, and no refused body left any log.
- With `journal_size_limit`, another VFS could still [call a tenant's commit "full"](bugs/busy-commit-had-happened-in-another-database.md#attempts-to-break-it), which is fixed.
- A statement could [make its own authority trusted](bugs/attach-sent-the-token-to-any-host.md#attempts-to-break-it), which is fixed.
