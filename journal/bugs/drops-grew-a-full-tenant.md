# A full tenant grew without bound by drops

## Who found it

An independent test of tokens and limits, by a model. An independent check of recorded requests,
also by a model, found it too.

## How it showed

At a limit of 1 MB, 29 repetitions of one drop of 31 bytes took a tenant from 6 to 122 MB. Dated
drops of a page that was never written took another to 46 MB.

## The cause

An append with only drops skipped the check of size. A layer's table does not tell zeros from other
bases, so each drop wrote zeros for every page again. Each entry also added to the time list.

## The fix

The owner remembers where the present run of appends with only drops began. Any version of a page
above that position is zeros, so a table is enough to skip the page. What a drop stores beyond its
zeros is waste. A full tenant may waste 1 MiB, and is then refused as `full`, while drops of stored
pages still pass. The 29 repetitions now add 2 KB. See [the design](../one-check-for-limits.md).

## The test

`successive_drops_write_zeros_once_for_each_time_that_a_page_was_written` and
`drops_that_free_nothing_stop_at_a_mebibyte_and_those_that_free_pages_go_on` (`tidewell-engine`,
`tenant`).

## What it cost

A wasteful drop is refused only after its upload, which is then deleted. The run is not stored. So
after a change of owner, a tenant can waste another MiB, and write zeros once more for the pages
that it has dropped since its last images. A writer cannot cause a change of owner.

## Why a full tenant cannot take every drop

`lsn-at` is exact, so each dated entry's position and time must be stored until the horizon passes it.
The writer chooses both, and can make them incompressible. So no store of bounded size can take such
entries without end, even if they empty no page. Either the limit, the exact times or those drops
must give way, and only the refusal of the drops harms nobody else and gives no wrong answer.

The allowance is stricter than that argument needs. Most of the waste of a small append is its layer's
fixed size, which a merge frees later, and which is not given back.
