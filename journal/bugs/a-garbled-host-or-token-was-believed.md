# A refusal for a garbled `Host` or `Authorization` was believed

## Who found it

An independent review of the manual and the journal, by a model.

## How it showed

A request whose token was garbled in transit was refused as `unauthorized`, which is final. One
whose `Host` was garbled was redirected to that address.

## The cause

Proxies rewrite both headers, so a request's CRCs cannot cover them.

## The fix

A refusal with status 401 or 403, and a redirect, carry a CRC of those headers as the server got
them. If that differs from what the client sent, the client sends the request again. Three equal
differences count as a proxy's work, and the answer is believed. Unequal ones give `unavailable`. A
path that garbles a header in the same way every time cannot be told from a proxy.

## The test

The tests in `garbled_headers.rs` (`cli`).

## What it cost

Behind a proxy that rewrites those headers, a request that is redirected or refused for its token is
sent three times.
