# A backup whose layers were archived kept the live tenant down

An independent test of the operator's tools, by a model, found this.

## How it showed

The backup's listings and indexes could be read, but its layers got 403 `InvalidObjectState`. The sound tenant was down for nearly all of the 90 s that were watched, and the command did not end.

## The cause

The copy took the denial for an outage, and tried 16 times. The restore was then `unavailable`, so the library repeated it, which stopped the tenant again.

## The fix

A restore gives up once the download of a layer has been denied, and is `invalid`, which nobody repeats. The first version waited for three such downloads. With many layers
the store's client took the denials for an outage, and reported only that, so a download now reports the denial that came before.

Reading a byte of each layer before the tenant is stopped would spare even that stop, but would double the GETs of every restore.

A source whose indexes can be read while its layers fail with a server's error for good is still taken for an outage, and the library goes on repeating that restore.

## The test

`a_restore_is_soon_refused_for_good_if_its_source_denies_the_layers`.

## The cost

A restore no longer outlasts a denial of some seconds, as when keys are being replaced.
