# The entry at the horizon lost its time

**How it showed.** `lsn-at` refused a time as `below_horizon` although the last entry of that time was the
one at the horizon, which can still be read. The random test of times had an exception for this.

**Cause.** When the stratum that ends at the horizon is collected, its time list goes with it, and the index
keeps one time for its last entry. That was the stratum's *highest* time, since the index knows no other. If
an earlier entry of the stratum was dated later, all times between the two were refused. A stratum that a
branch has shortened would have made that common: its highest time is that of an entry of the parent.

**Fix.** Before such a collection, the owner reads the list, and commits the time of its last entry. If the
list cannot be read, the collection goes on with the highest time.

**Tests.** `times::the_entry_at_the_horizon_is_found_although_a_collected_one_was_dated_later`. The random
test has lost its exception.

**What it cost.** One list is read for each collection that ends exactly at the horizon.

**What is not known.** The independent check once saw such a refusal, and its record was not kept. The same
refusal is correct if the horizon lies between two entries, since the entry is then below the horizon.
