# Four small bugs around restores

An independent tester of the operator's tools found these. None lost data or gave a wrong page, and later changes have ended all four.
The sections below describe each as it stood when it was found, with the commands and tests of that time. These tests cover them now, in the same order:

- `a_creation_that_was_refused_as_corrupt_is_dropped`
- `a_tenant_whose_keys_are_put_back_is_found_by_the_leader_that_has_denied_it`
- `a_forced_restore_succeeds_although_its_attach_takes_longer_than_a_request_may`
- `a_backup_that_is_copied_over_the_bucket_leaves_its_label`

## A refused creation stays in force

**How it shows.** A deleted tenant's index is put back over its tombstone, and a creation of that name is refused as `corrupt`, which is final. When the newest tombstone is put back,
the tenant is created after all, empty and with the settings that were asked for. [The protocol](../../docs/http-api.md#creation-and-deletion) allows that only for a creation that was not answered.

**The cause.** `Lifecycle::create` returns the damage and leaves the record as `Life::Creating`, so the order is repeated until it works.

**What a fix would take.** The leader must withdraw the creation once no request waits for it, as it does an acceptance. An order may still be on its way, so it must also fence the creation before it answers.
That fence is a tombstone, which must not be written over an index that has gone back. So the withdrawal needs a state of its own, which lasts until the damage is mended and still lets `accept-rollback` and a forced deletion through.

**The way round.** Once the index is mended, delete the tenant if it is not wanted.

**The test.** `a_creation_that_was_refused_as_corrupt_is_dropped`.

## A name that comes back after the census is denied

**How it shows.** A leader that has no record of a name lists the bucket, and the name's keys are put back only afterwards. The tenant is then `no_such_tenant`, also for `accept-rollback`, while `scrub` calls it sound.

**The cause.** A leader takes one census in its term. `accept-rollback` has a name looked up again only if it is on record as deleted (`look_up_again`).

**What a fix would take.** `accept-rollback` must look up a name that has no record too. A lookup needs a record, which is never removed, and ends in two purges if it finds no tenant. So a mistyped name needs
a kind of lookup that leaves nothing behind. The floors that servers have reported for the name must move into the record only if a tenant is found, since they are treated differently for a name that is created anew.

**The way round.** Restart the leading controller after the restore. The next leader's census finds the name.

**The test.** `an_acceptance_looks_for_a_name_that_the_census_lacked`.

## An acceptance cannot outlast a slow attach

**How it shows.** With a store that takes 2 s for each request, `accept-rollback --timeout 90s` fails for all of that time, and the tenant stays `corrupt`.

**The cause.** Each request ends after `--operation-ms`, which is 20 s, and the attach takes longer. The end of a request orders a new generation, so that
[a failed acceptance is not carried out later](a-failed-acceptance-was-carried-out-later.md). So does the command's next request. Each begins the attach anew.

**What a fix would take.** An acceptance must outlive its request by long enough for the next to take it up, in the same generation. It must still have ended when the command reports failure, or it could accept an index that is put back later.
So the command must tell the leader how long it will wait, or say when it gives up, which changes the protocol.

**The way round.** Restart the controllers with a larger `--operation-ms`, and give the command as long a `--timeout`. With 300 s for both, the case above took 46 s.

**The test.** `an_acceptance_that_is_repeated_lets_a_slow_attach_finish`.

## A restored label keeps servers out

**How it shows.** The object `cluster` is deleted, to recover an unnamed cluster or to hand the bucket over, and the bucket gets a new label. A backup from before then brings the earlier label back.
Each server that starts is now refused and exits, with advice to check the `AWS_*` variables.

**The cause.** The leader admits only the label that it has on record (`judge_bucket`). A server reports the same of a restored label as of another cluster's bucket with the same name in another store.

**What a fix would take.** Something other than the label must prove that the bucket is the cluster's, such as a challenge that an admitted server finds. After a restore there may be no such server, and a wrong guess
[admits a wrong bucket](wrong-bucket-admitted.md). The refusal does not advise deleting the label either, since that would let in a server whose endpoint is indeed wrong.

**The way round.** Leave `cluster` out of a restore. If it has been put back, check the server's endpoint, delete the object and start the server, which writes the label that is on record.

**The test.** `a_server_is_admitted_although_a_restore_brought_back_an_earlier_label`.
