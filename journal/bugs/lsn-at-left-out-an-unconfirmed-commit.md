# A replaced owner's `lsn-at` left out its own last commit

The simulation found this, in 2 of 35,000 seeds. In both, servers ignored their leases.

An append that is written through becomes readable only when the store confirms its commit. If that
reply was lost, a successor could inherit the commit and report it, while the old owner's `lsn-at`
still answered without it.

A search by time now waits up to 2 s for the outcome of such a commit, and is otherwise refused as
`unavailable`. That is also the cost: if the store fails during the commit of a very large append,
that tenant's `lsn-at` is refused until the store is back.

The test is `a_search_by_time_does_not_leave_out_an_append_that_the_store_may_have`. The two seeds
prove nothing any more, since the new election changes every run.
