# Uploads that the store refused held back every other tenant's

## How it showed

The store refused the layers of one tenant, which had 3,200 tiny ones waiting. Another tenant's log, which the store would have taken, was not
durable after 60 s. The same happened beside 1,000 refused tenants with one layer each.

## The cause

After 32 failed writes in a row a server takes the store to be down, and sends 20 requests a second in the order in which they came. Refusals
that are quick make such a run at once. A healthy tenant's upload then waited behind all the refused ones. Its success ended the supposed outage,
but the next began before its commit, which waited behind them again.

## The fix

The line for those turns holds only one retry at a time, and one request of each share of the tenants (`remote/src/store/outage.rs`). A first attempt
of another tenant therefore finds a short line. A request that has itself failed still waits behind all the other retries.

## The test

`uploads_that_the_store_keeps_refusing_let_no_other_tenants_log_pass_its_age_limit` (`tenant`).

## What it cost

In an outage, retries get a smaller part of the turns while new requests keep coming. The first answer to any request still releases them all.
