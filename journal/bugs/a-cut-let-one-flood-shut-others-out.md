# A cut of the budgets let one flood shut out every waiting request

## How it showed

While floods kept a server short of memory, a calm tenant with no other request was told that too many of its own were waiting. One token caused that for 3 of 240 requests, and six tokens for 35 of 234.

## The cause

A flood takes half of a budget for waiting requests, and may keep it for as long as it likes. A cut then leaves as little as a quarter of the budget, and takes nothing back.
A caller that held nothing could pass only what the cut had left, by a quarter, which was less than the flood had.

## The fix

Such a caller is admitted until three quarters of the uncut budget are used, and a quarter of the cut one beyond that (`server/src/admission/budget.rs`). Three floods take no more than the three quarters.
More floods can still fill it for the length of a cut.

## The test

`what_a_flood_took_before_a_cut_does_not_shut_others_out`, in that file.

## What it cost

Under the deepest cut, callers with one waiting request each can fill 81% of a budget, and not 31%. The sum of the bounds on clients already counted 125%.
