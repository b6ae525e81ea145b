# A list of changed pages omitted a page

An independent test of the storage core, by a model, found this.

## How it showed

A tenant with layers of 8 KB appended without pause, and a replica asked which pages had changed. One list lacked a page that read
differently at its two ends, so the replica kept a stale page. There was no fault.

## The cause

A flush gives its memtable the new stratum, and then puts the stratum into the view in the memtable's place. A second flush could
see the first step, report both as flushed, and so have the first memtable retired. For a moment, the view then had that WAL neither
among its recent memtables nor as a flushed stratum, and the list looked only in those two places.

## The fix

Whether unsaved WAL has layers is asked in one way, by `Unsaved::stratum`, which reads had always used. The list of a tenant's layers
had the same mistake, and could omit one for that moment. The two other places that look at the variant search for times, which a
memtable keeps for as long as it lives.

## The test

`a_memtable_that_is_retired_before_the_view_has_its_stratum_is_still_listed`, in the engine's `changed_pages.rs`.

## What it cost

Nothing.
