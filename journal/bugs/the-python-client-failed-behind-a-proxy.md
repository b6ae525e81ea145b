# The Python client failed behind a proxy that rewrites `Host`

An independent test of the fixes for garbled headers, by a model, found this regression of d603b229.

Behind a reverse proxy that sets `Host` to its upstream, `Tenant.lsn_at` was retried until its
deadline and raised `Garbled`. A wrong token also raised `Garbled`, in place of `unauthorized`.

**Cause.** The client rejected every redirect or refusal whose echo differed from what it had sent.
Only the Rust client had the manual's rule that three equal echoes show a proxy.

**Fix.** `Tenant._http`, which sends every HTTP request, now has the same rule. It sends a request up
to three times, and accepts an answer whose echo matches, or the last of three with equal echoes.
A proxy that writes a different `Host` each time still counts as garbling, as it does in Rust.

**Tests.** `a_redirect_holds_after_three_equal_echoes_and_not_after_differing_ones` and
`a_refusal_holds_after_three_equal_echoes_or_one_that_matches`.

**Cost.** Behind such a proxy, each 307, 401 or 403 takes three requests.
