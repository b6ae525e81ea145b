# Any process at a server's URL was taken for that server

## How it showed

In two ways, both found by reading and then reproduced on real processes.

- A server whose `advertise_url` led to another server, as after a copied configuration file, stayed `well` for ever. It was the
  lightest, so new tenants, failovers and rebalancing would choose it, and no order to attach could reach it.
- A controller restarted while a server of another cluster had the address that one of its own had had. It listed that cluster's bucket,
  and adopted its tenant. The name was then `corrupt` in a cluster that had never had it. That takes two clusters without keys, or with the same keys.

## The cause

Only the calls that write an index named the run that they were for. Probes, listings, lookups, purges and detaches were answered by
whichever server listened at the URL.

## The fix

Every call to a run carries its boot in the header `tidewell-boot`, and any other server refuses it. A server that advertises
another's URL therefore becomes `unreachable`.

## The test

`promises/addresses.rs` has one for each case.

## What it cost

One header in the internal calls, which an earlier server ignores.

A mistake in `advertise` alone, the address for clients, [needed a check of its own](an-address-for-clients-led-to-another-server.md).
