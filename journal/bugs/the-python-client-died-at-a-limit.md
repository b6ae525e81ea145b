# The Python client died at a tenant's limit

A model found this in a review of the code, and reproduced it on a cluster.

A read over the tenant's rate, or an append over its size, raised `KeyError`.

**Cause.** The client's table of error codes lacked `rate_limited` and `full`.

**Fix.** It retries the first and reports the second. An entry that is refused as `full` is forgotten,
so that the earlier ones can still be flushed. It stays in doubt only if an earlier copy may have
arrived, and a copy that got `overloaded` or `rate_limited` has not.

**Tests.** `it_waits_out_a_rate_limit_and_reports_a_full_tenant` and
`an_entry_that_is_refused_as_full_is_kept_only_if_a_copy_may_have_arrived`.

**Cost.** None.
