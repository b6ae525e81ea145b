# A certificate without the advertised host replaced a good one

## Who found it

An independent test of clients over TLS, by a model.

## How it showed

`--advertise` and `--advertise-url` named different hosts, and a renewed certificate lacked the
first. No new client could use the binary protocol.

## The cause

Only the host of `--advertise-url` was checked.

## The fix

`ServerKeys::open` takes each port with its advertised address, and a renewal must cover the host of
each.

## The test

`a_renewal_must_cover_the_host_of_each_port` (`tidewell-auth`).

## What it cost

A server without keys now also answers HTTP requests that name the host of `--advertise`.
