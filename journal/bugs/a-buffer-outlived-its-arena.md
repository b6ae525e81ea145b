# A freed buffer's call could outlive its arena

A review of the design, by a model, found this by reading.

## The cause

`Buffer::drop` put its slot into a cache through a method of the arena, which unlocked that cache before it returned. If that slot was
all that kept the arena alive, another thread could free the arena while the method's `&self` was still live, which is undefined
behaviour. No memory was touched afterwards, and a server never drops its arena.

## The fix

The method returns the lock's guard, so that unlocking is the last use of the arena, and comes after the call.

## The test

None can show it, since the fault is in the language's rules and not in the accesses. The arena's tests on several threads still pass.

## What it cost

Nothing.
