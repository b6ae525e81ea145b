# Unfinished keys stopped every later `tidewell up --secure`

## How it showed

An independent tester of the operator's tools killed `up --secure` at random times in its first start. Once in 137 rounds, the next start failed with "cannot use keys/ca.key".

## The cause

The keys are four files, and `up` took the first for the whole set.

## The fix

If the last of the four is missing or empty, and no token has been issued, `up` renames what is there to `*.unfinished` and makes a new set.

## The test

`it_starts_although_an_earlier_start_ended…` in `tidewell/tests/cli/up.rs`.

## What it cost

Nothing.

## The attack on the fix

An independent tester removed the authority from a set that was in use. The next start failed, but had removed the token first, so the one after it replaced the signing key.
The token is now removed only once the authority has been used, which `a_signing_key_that_has_been_used…` shows.
