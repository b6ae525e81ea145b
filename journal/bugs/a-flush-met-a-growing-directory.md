# A flush met a directory that was growing

## How it showed

A process ended by itself in one of five runs of `memory-500.toml` on a debug build. Its log was not kept, so the
cause below was found by reading every assertion and subtraction on the server's paths. It fits the symptom, but
nothing proves that it was the cause of that crash.

## The cause

A small append makes room in its memtable's directory before it marks the memtable as being inserted into. Copying a
large directory yields, and also waits while memory is short. The memtable could be frozen and flushed meanwhile, which
moves its charge from the meter for log to that for flushed memtables. The copy's charge was then merged into a charge
of another meter.

A debug build asserts against that, and aborts. In a release build the log's meter stayed too high for good, so the server
flushed and held appends earlier after each such race. The other meter stayed too low, and wrapped around whenever
little was charged to it. No page was affected.

## The fix

The memtable charges the copy to whichever meter it has by then. The test is
`a_memtable_that_is_flushed_while_its_directory_is_copied_leaves_no_charge`.

The load tool now prints the panic, or else the last 20 lines, of any process that ends by itself.

## Wrong guesses

The unsafe segments were the first suspect, and an overflow the second. Reading found nothing in either. Miri was not run.
