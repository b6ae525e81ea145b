# Renewed tokens piled up sockets

## How it showed

An independent test of applications on SQLite, by a model, found it. One process had 30 tenants open, each with a
token that was renewed in time. Its 3 sockets to the server grew to 52.

## The cause

A group of connections tied each tenant to its first token. So each renewal moved the tenant to a group that had
never had it, and tenants with different numbers of renewals ended in different groups.

## The fix

A token gives way to one of the same scope once it has expired and no session uses it. A tenant thus alternates
between two groups.

## The test

`a_token_gives_way_only_to_its_renewal_once_it_has_expired_and_is_out_of_use`, in
`crates/clients/client/src/token_groups.rs`.

## What it cost

The client judges the expiry by its own clock. While a server's clock is behind, the connection still has the old
token's rights, and a session of the same process whose token claims that scope used them unverified, which was
[fixed later](a-forged-token-used-an-expired-ones-rights.md).
