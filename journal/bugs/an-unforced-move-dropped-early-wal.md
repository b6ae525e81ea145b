# An unforced move dropped WAL that was sent early

A model found this by reading, and then showed it on real processes.

## How it showed

During a move, the old owner was cut off from the controller, which then paused. A writer sent an append
early to the target, which opened on the old owner's notice and acknowledged LSN 20 with 10 durable. The
controller woke, and moved the tenant to a third server. That migration succeeded, and the WAL ended at 10.

## The cause

The leader asks no flush of a target that it has not opened, since such a target has acknowledged nothing
unsaved. A target that [opens on a notice](a-move-without-its-leader-stopped-the-tenant.md) kept that rule
for later appends, which it writes through. It forgot those that were already in its memtable.

## The fix

Such a target opens in two steps. At first it may earn a lease and commit, but requests wait. They are let in
once a flush has saved the early WAL, or once a leader renews the attachment and so knows it to be open.

| Option | Verdict |
|---|---|
| The leader asks every target for a flush. | A target that has not opened may not commit, so no move could leave one that is stuck. |
| The target discards its early WAL. | It is correct, but a memtable cannot be rolled back, and a new attach needs a leader. |
| The target flushes before it answers. | Chosen. It costs one commit, and nothing if no WAL came early. |

## The test

`a_target_that_opens_on_a_notice_answers_nothing_until_its_early_wal_is_durable` (engine).
