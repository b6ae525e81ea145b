# Clients read the certificate authority only once

## How it showed

After the cluster's authority was replaced, a running compute refused every new connection, although its `ca.crt` had the new authority.
Its writer could neither save nor resend its log, and the restart that cured it dropped that log.

## The cause

`trusting` and the Python example read the file when they began, and never again. The steps for replacing the authority did not mention computes.

## The fix

The file is read again before a certificate is refused. What it holds replaces the known authorities only if it vouches for that certificate, so a
file that is half written does no harm. To stop trusting an authority still takes a restart. `docs/operations.md` has the missing step.

## The test

`a_running_client_takes_up_an_authority…` in `access/service.rs`, and `it_takes_up_an_authority…` in `tidewell/tests/python.rs`.

## What the fix cost

A handshake that fails reads one small file. `Network::with_tls` takes a verifier in place of a list of authorities.

## Attempts to break it

An independent review killed a cluster under a SQLite connection that had unsaved log, and started it with a new authority.
The log was not saved while the connection's file was old, missing, empty, half written or a stranger's. It was saved once
the file had the new authority, and the connection reached a restarted server after the file was removed. The Python example
was not tried.
