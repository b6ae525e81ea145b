# The marks reported a horizon that reads had left

An independent test of the storage core, by a model, found this.

## How it showed

On busy cores, a read was refused with "705 is below the horizon, 706", and a later watch reported the horizon 705.

## The cause

A commit changed the view, from which reads take the horizon and the durable LSN, and only some steps later the marks.

## The fix

Both change under the lock of the marks. Publishing the marks first would have had the opposite fault, a read that is answered
below a reported horizon. The new view is built outside that lock, and swapped in only if no other has come meanwhile.

## The test

`the_marks_are_never_behind_what_a_read_has_been_told`, among the engine's tests on real threads.

## What it cost

A commit takes the tenant's log lock once, while it builds the view, where it took that lock three times without the view.
