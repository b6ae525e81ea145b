# The audit refused sound images

An independent test of the storage core, by a model, found this.

## How it showed

One entry replaced a page and changed it 130 times, while the tenant had no room for a cut. A merge made that cut later. The next images
from memory were then refused, with the alarm for damaged data.

## The cause

The page now had two bases at one LSN, the logged one and the cut. The job had begun with the first, and the audit counted from the second.

## The fix

The audit allows the records between bases at the claim's LSN, since the job may have begun with any of them.

## The test

`a_cut_at_the_lsn_of_a_logged_base_need_not_be_the_jobs_base`, in the engine's `audit/claim.rs`.

## What it cost

The audit no longer notices a lost record between two such bases.
