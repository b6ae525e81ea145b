# A certificate that nobody trusted replaced a good one

## Who found it

An independent test of clients over TLS, by a model.

## How it showed

A server had no `--tls-ca`, and its certificate was renewed without the intermediate. The server
showed the new one, and no new client could connect.

## The cause

The check of a renewal took its authorities only from `--tls-ca`. With none, the current certificate
failed the check too, which excused the new one.

## The fix

Without `--tls-ca`, a renewal is judged by the machine's authorities, with the verifier that clients
use.

## The test

`without_an_authority_of_its_own_a_renewal_must_satisfy_the_machines` (`tidewell-auth`).

## What it cost

The machine's authorities are read whenever the file holds another certificate than the one in use.
