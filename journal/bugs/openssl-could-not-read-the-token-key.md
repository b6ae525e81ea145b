# OpenSSL could not read the key that signs tokens

## How it showed

The protocol says that any JWT library can make a token, but OpenSSL 3.0 refused the `token.key` that `tidewell token
keys` wrote.

## The cause

The key was in version 2 of PKCS #8, which includes the public key.

## The fix

New keys are written in version 1. Tidewell reads both. An existing key is not replaced, so whoever needs OpenSSL to
read it must rotate it.

## The test

`the_key_that_signs_tokens_is_in_the_form_that_openssl_reads`, in `access/tests/grants.rs`.

## What it cost

Nothing.

## Attempts to break it

In an independent review, OpenSSL 3.0.19 read the new key, derived the same `token.pub`, verified a token that Tidewell had
issued, and signed one that a running cluster accepted. A token that it signed with another key was refused. Tidewell issued
tokens with a key of the old form and with one that OpenSSL had made, and the earlier version did so with a new key.
