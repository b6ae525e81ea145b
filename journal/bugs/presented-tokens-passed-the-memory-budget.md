# Presented tokens took a server past its memory

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

700 connections each presented 15,000 valid tokens, and then stayed idle. A server with `--memory-mb
500` grew to 825 MB.

## The cause

Each connection keeps a table of the tenants for which it has shown tokens. The table was bounded at
65,536 tenants and was in no budget, while the bound on connections allows 64 KiB for each.

## The fix

`Grants` works out the table's size before it grows, from its slots and its names. The server
charges that to the budget for connections' buffers, and refuses a token for a further tenant as
`overloaded` if the caller has no room. A renewal needs no room, and nor does a table of up to 5
KiB. The table is rebuilt without its expired tokens when the next token comes, at most once a
second.

## The test

`tokens_beyond_a_callers_share_of_memory_are_refused_and_its_other_tokens_go_on_working`
(`tidewell`, `access`). The case that showed the bug now peaks at 107 MB.

## What it cost

On a server of 500 MB, connections that begin with the same token can hold about eight tables of
4,096 tenants. The largest servers allow about sixty. A request costs nothing more.
