# Old records made the lists wrong for a day

## Who found it

An independent review of the manual and the journal, by a model.

## How it showed

After the controller's records were restored from a copy, a tenant that had since been purged was
listed as one that could be undeleted. The manual allowed the lists a day to recover.

## The cause

A term's first scan read only the names that had no record. The heads of names recorded as deleted
were first read a day later.

## The fix

Each term reads those heads right after its scan. Until then the lists report the names as
`unavailable`, as they do for a live tenant that is known only from a record.

## The test

`old_records_do_not_bring_back_a_purged_tenant` (`promises`).

## What it cost

Each new leader reads the head of every deleted name, 32 at a time, and the lists are incomplete
until it has. That time was not measured for many names.
