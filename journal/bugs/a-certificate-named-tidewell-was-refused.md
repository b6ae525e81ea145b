# `curl` and Python refused a certificate that was named `tidewell`

## Who found it

An independent test of clients over TLS, by a model.

## How it showed

After `tidewell token certificate tidewell HOST`, both failed with `self-signed certificate`.

## The cause

The name was the certificate's whole subject, and the authority's is `CN=Tidewell`. OpenSSL compares
names without regard to case.

## The fix

Every certificate but the authority's now has `OU=Nodes` too.

## The test

`no_certificate_has_the_subject_of_its_authority` (`tidewell-auth`, `keys`).

## What it cost

Nothing. A certificate that already has that name must be made again.
