# A target that finished a move by itself acknowledged unsaved WAL

An independent test of earlier leads, by a model, found this.

## How it showed

The leader died while a move's target attached. A writer sent an append before the target had opened, as the library does. The target opened
by itself, and acknowledged the writer's next, empty append with ingested 20 and durable 10. After a failover the WAL ended at 10.

## The cause

Such a target saves each append before it acknowledges it, since a leader may fail it over at any time. But it began to flush the WAL that it had taken
early only once it was answering.

## The fix

An attachment that may open by itself holds appends until it has opened. It then either has a leader's lease, or writes them through.

The first fix let it take that WAL, and answer nothing until the flush was over. That needed a further flag in every request's check of the lease, and a
slow PUT stopped reads of durable pages too. Early WAL exists to resend what a crashed owner has lost during the wait for its lease. A planned move loses none,
and normally opens within milliseconds.

## The test

`a_successor_takes_no_wal_before_it_has_opened`, and the flaw `TakesEarlyWal` of the model `hand_over`.

## The cost

An append that reaches a move's target before it has opened is inserted afterwards, and not meanwhile.

On a busy machine, with a store of 20 ms, the medians of `tenant migrate` in three runs were 319 to 592 ms before and 306 to 513 ms after for an idle tenant of one page.
For one of 400 pages they were 412 to 437 ms and 287 to 513 ms. The pause of a writer was not measured.
