# One customer's SQL could use another's token file

## How it showed

An independent test of the extension, by a model, found it. A process served two customers, each with a token file. The first one's SQL attached the second's
tenant with the second's file, and read and deleted its rows.

## The cause

A name meant the same whether the program had opened it or a statement had attached it.

## The fix

An attached tenant must have the token with which the program opened the connection: the main tenant's `token_file`, or else the
environment's token. `xOpen` does not say who gave the name, and SQLite names the connection only after it has read the header. So the
opening has two steps, and a name with a token creates its tenant only in the second.

| Other option | Verdict |
|---|---|
| Refuse the `ATTACH` in the authorizer | A program can replace that, and it sees only literal names. |
| Trust a name that is a bound parameter | Services that run untrusted SQL commonly take its parameters too. |
| Bind a connection to the first token that it attaches | SQL on a connection without tenants could still choose any file. |

## The test

`a_statement_gets_no_token_but_that_of_its_connection`, in `crates/tidewell/tests/sqlite/tokens.rs`.

## What it cost

A program that attaches tenants with tokens of their own must now set `TIDEWELL_TRUSTED_SQL=true`. Creating a tenant with a token takes one
more request to the controller.
