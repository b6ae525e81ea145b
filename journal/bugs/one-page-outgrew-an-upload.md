# One page's history could outgrow a multipart upload

## How it showed

It was found by reading, and shown on the planner alone. Merges grow to half the size of a tenant's images. If one page had over 78 GiB of
history in a merge, its layer would need more than S3's 10,000 parts, and the upload would be sent again for ever.

## The cause

A stratum is divided by page, so one page's versions are always in one layer. Nothing bounded that layer.

## The fix

The planner refuses a merge in which the largest layers that may hold one page add up to over 32 GiB. If that leaves 24 deltas with no
merge, they get images, whatever those cost. A merge cuts no more chains in a layer that has reached 32 GiB, so no layer passes about 64 GiB.

## The test

`no_merge_gives_one_page_more_history…` (`tenant`, the planner). No test writes such a layer.

## What it cost

Such a tenant gets images more often, and keeps more of its old ones. So may a huge tenant that has chosen layers of several GB.

## Attempts to break it

An independent review confirmed one gap, which is closed: [above a damaged layer such deltas got no job at all](huge-deltas-above-damage-held-the-log.md).
