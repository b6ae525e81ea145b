# A writer was told `conflict` for WAL that was saved

An independent test of the client library, by a model, showed both cases. [An earlier fix](a-shared-flush-was-a-conflict.md) had only
changed the message of the first.

## How it showed

- A writer appended, and was cut off. Another continued its WAL with 40 appends, and the tenant moved. The first writer's flush was a
  `conflict`, although its entry was durable.
- The answer to the last part of a large entry was lost, and the next holder of the lock appended one entry. `append_in_parts` gave a
  `conflict`, which by its documentation meant that it had appended nothing.

A program that repeats its write after a `conflict` then writes twice.

## The cause

`conflict` stood for "a second writer is there", and was read as "your WAL is not". Going through every final refusal found three more cases:

- A rival had built on acknowledged entries, and had saved them together with its own. Those entries were reported as not durable.
- The answer to an append was lost, and a rival's WAL that was not durable yet had its place. A delayed copy could still be taken after a crash.
- The answer to a last part was lost, and its repeat was refused as `full`. The first copy could still arrive once there was room.

## The fix

One function judges every such failure. It is a `conflict` only if every append that was sent has been refused, or if the marks show that
the log lacks the writer's first unsaved entry and no copy can still arrive. Otherwise it is the new code `outcome_unknown`.

The writer also learns more. WAL that a generation has acknowledged is durable once that generation has saved beyond it. An entry in parts
asks by a flush through its own mark. Any final refusal of a last part whose earlier copy went unanswered becomes `unavailable`.

Looking the mark up in stored history would settle the remaining cases, but layers hold no digests, so it needs a new format.
SQLite needs none of this, since it finds each commit's fate from the stamp in its own pages.

An independent test of this fix found one refusal that had passed that function by: a further append to a writer whose unsaved WAL
another had continued. It is judged too now.

## The tests

`a_further_append_is_no_conflict_while_the_log_that_another_has_continued_is_unsaved` shows that last case.

In the library's `tests/scripted/writer/`: `a_conflict_is_certain_only_if_the_append_was_refused_or_its_place_is_taken`,
`entries_that_a_rival_has_built_on_are_durable_although_a_later_one_is_a_conflict`,
`an_entry_whose_answer_is_lost_is_no_conflict_once_another_writer_has_continued_it`, and
`a_refusal_is_not_final_if_an_earlier_copy_of_the_last_part_went_unanswered`. Two older tests expected `conflict` where a new owner does not
know the writer's mark, and now expect `outcome_unknown`.

## What it cost

A program that matches on `conflict` must handle one more code, which `ErrorCode::is_overtaken` covers. WAL that a crash has really lost
beneath a rival's longer log is `outcome_unknown` too. Nothing changes without a second writer.
