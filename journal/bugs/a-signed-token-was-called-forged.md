# A soundly signed token was called forged

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

A token whose `exp` had a fraction, or which had `aud`, was refused as not signed by the cluster's
key.

## The cause

`Verifier::verify` gave one message for every failure, and `exp` had to be an integer.

## The fix

The fraction is dropped. If the signature holds, the refusal names the claim that is wrong. A token
with `aud` is still refused, since a cluster has no name as an audience.

## The test

`a_soundly_signed_token_is_taken_or_refused_for_its_true_flaw` (`tidewell-auth`, `keys`).

## What it cost

Nothing. A forgery still costs one verification for each key.
