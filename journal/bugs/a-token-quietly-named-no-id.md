# `token issue` quietly made tokens without an id

[The design of tenant ids](../tenant-ids.md) chose this. An independent test of the operator's tools, by a model, showed what it leaks.

## How it showed

The controller was down, and the command printed a warning and a token. That token read the tenant of the same name in another cluster that
trusted the key. Issued just after a deletion, a token came with no warning at all, and read the name's next tenant.

## The cause

The command took both a silent cluster and a missing tenant as reasons to leave the id out.

## The fix

If it has a cluster to ask, it fails unless it gets an id. `--offline` is the way to ask for a token that goes by the name alone.

Without a URL it still issues such a token, and now says what that reaches. The keys are meant to be kept on a machine that need not reach
the cluster, and no cluster has been named whose tenant could be mistaken.

## The test

`a_token_names_the_id_or_is_refused_unless_no_cluster_is_to_be_asked`, in `crates/tidewell/tests/cli/tokens.rs`.

## What it cost

An issuer that has a URL needs the cluster, or else `--tenant-id` or `--offline`. One that issues a token before it creates the tenant must
change the order, or pass `--offline`.

## What the failure uncovered

The lookup insisted on TLS whenever the keys' directory had a `ca.crt`. So on a cluster with tokens and without TLS, no token had ever got
an id. That file is now the default only for an `https://` URL, which `a_tenants_id_is_asked_without_tls_of_a_cluster_that_has_none` shows.
