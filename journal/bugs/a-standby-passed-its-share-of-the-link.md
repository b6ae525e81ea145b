# A standby passed its share of the link

An independent test of disks and standbys, by a model, found this.

## How it showed

A standby for twelve tenants downloaded more than its share of 1 MB/s.

## The cause

A download paid for its bytes by keeping its turn for a while. The end of a pass, after 10 s, cut that
pause short.

## The fix

The turn stays taken until the bytes are paid for, even if the prefetch is called off.

## The test

`a_standby_keeps_its_pace_although_every_pass_is_called_off`.

## The cost

A download that is called off halfway is charged in full.
