# Bugs

Real bugs that had been committed and that tests, checks or a later reading found, with the commit
that fixed each. Bugs that were planted to try a test are not here. The tables name each test as it was when its bug was fixed,
and a few have since been replaced, or removed with the code that they tested.

[A review of the index protocol](../review-of-the-index-protocol.md) has six more, in purges, undeletes
and the upgrade.

## One page for each bug

Each page says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The bugs that are still open are in [the README](../../testing/known-issues/README.md).

### Replaced owners

- [A replaced owner went on answering for ever](a-replaced-owner-served-for-ever.md)
- [An unreadable index confirmed an owner](an-unreadable-index-confirmed-an-owner.md)
- [An index that was set back gave a replaced owner a lease](set-back-index-gave-a-lease.md)
- [A commit was lost to a rollback during a takeover](commit-lost-to-a-rollback-during-a-takeover.md)
- [One index that the store did not answer for kept all of a server's routes unconfirmed](one-index-kept-all-routes-unconfirmed.md)
- [A server's former process took a move that was meant for its replacement](a-replaced-process-took-a-move.md)
- [A target that finished a move by itself acknowledged unsaved WAL](a-successor-showed-early-wal-unsaved.md)

### Clients

- [A new handle took a deleted tenant or a replaced owner for the present one](a-new-handle-believed-a-stale-route.md)
- [A long read returned halves of two histories](a-long-read-mixed-two-histories.md)
- [The Python example returned another page after Ctrl-C](python-returned-another-page.md)
- [`tidewell append` confirmed entries that it had not written, and failed for some that it had](append-took-a-rivals-entry-for-its-own.md)
- [`tidewell append` failed although an equal entry was saved](equal-appends-failed.md)
- [`tidewell append` failed for durable entries if it could not print](append-failed-because-it-could-not-print.md)
- [`tidewell append` reported a conflict, and a delayed copy of its entry was then applied](append-failed-before-its-rival-was-durable.md)
- [An append that was garbled in transit was saved](a-garbled-append-was-saved.md)
- [An append that was garbled twice made the writer drop its log](garbled-appends-made-the-writer-drop-its-log.md)
- [An answer that was garbled in transit was believed](a-garbled-answer-was-believed.md)
- [The refusal of a read whose kind was garbled was believed](a-garbled-kind-was-believed.md)
- [Another tenant's answer to a garbled append or flush was believed](another-tenants-answer-was-believed.md)
- [Another tenant ingested an append whose name was garbled](another-tenant-ingested-a-garbled-append.md)
- [The Python example dropped an entry that the server had](python-dropped-an-entry-that-had-arrived.md)
- [The Python example never finished an append that took over 12 s to send](python-never-finished-a-slow-append.md)
- [A garbled request made a living tenant seem deleted](a-garbled-request-passed-for-a-deletion.md)
- [SQLite lost a confirmed commit if a refusal came while it closed](sqlite-close-gave-up-at-a-refusal.md)
- [A delayed deletion that named no incarnation deleted the next tenant](a-late-deletion-deleted-the-next-tenant.md)
- [A delayed forced deletion deleted a tenant that had been restored](a-late-forced-deletion-deleted-a-restored-tenant.md)
- [A delayed deletion deleted the same tenant again after it had been restored](a-late-deletion-deleted-a-restored-tenant.md)
- [A delayed request for a horizon erased the next tenant's history](a-late-horizon-erased-the-next-tenants-history.md)
- [A delayed request for settings undid a later retention](late-settings-undid-a-later-retention.md)
- [A request for settings without a body cut the retention](settings-without-a-body-cut-the-retention.md)
- [The library's writer dropped its unsaved log on a refusal that passed](the-writer-dropped-its-log-on-a-passing-refusal.md)
- [Clients read the certificate authority only once](the-authority-was-read-only-once.md)
- [A wrong certificate replaced a good one](a-wrong-certificate-replaced-a-good-one.md)
- [A client with one URL waited for its whole deadline at a frozen leader](a-call-waited-at-a-frozen-leader.md)
- [The writer never got its log through a slow path that buffers](log-never-passed-a-slow-proxy.md)
- [`tidewell append` could not drop pages on a full tenant](a-commands-drop-was-refused-as-full.md)
- [A list of changed pages omitted a page](a-list-of-changed-pages-omitted-a-page.md)
- [An append's flush was silently dropped](an-appends-flush-was-dropped.md)
- [A writer was told `conflict` for WAL that was saved](saved-wal-was-a-conflict.md)
- [The marks reported a horizon that reads had left](the-marks-were-behind-a-read.md)

### The controller

- [Repeated registrations never ended](repeated-registrations-never-ended.md) (partly open)
- [Probes kept a busy leader busy](probes-kept-a-busy-leader-busy.md) (partly open)
- [A server with stalled writes was cleared amid its failover](a-stalled-server-was-cleared-amid-its-failover.md)
- [A passing stall kept a server out for five minutes](a-passing-stall-kept-a-server-out.md)
- [Old records gave a confirmed route to a deleted incarnation](confirmed-route-to-a-deleted-incarnation.md)
- [A creation landed after its name had been denied](creation-landed-after-its-name-was-denied.md)
- [A creation that the records had forgotten landed after a lookup had denied its name](forgotten-creation-landed-after-a-lookup.md)
- [A drain was answered from records that nobody had checked](drain-answered-from-unchecked-records.md) (since fixed)
- [A drain attached a tenant again that had already arrived](a-drain-attached-a-tenant-that-had-arrived.md)
- [A move whose target failed got a final conflict](move-blamed-another-request.md)
- [Tenants were moved to a server that refused the controller](move-into-a-server-that-refused.md)
- [A detach that had to be repeated was never sent](repeated-detach-never-sent.md)
- [One damaged index made a server impossible to drain](damaged-index-blocked-a-drain.md)
- [A creation that named a dead server blocked its name](creation-on-a-dead-server-blocked-its-name.md)
- [A tenant on a server that old records called removed was never failed over](tenant-on-a-removed-server.md)
- [A server that crashed at every start kept its tenants](crash-loop-kept-its-tenants.md)
- [A removal that was refused for taking long did not go on](refused-removal-did-not-go-on.md)
- [A damaged index was `unavailable` through a controller without records](damaged-index-was-unavailable.md)
- [A failed attach confirmed a route from old records](failed-attach-confirmed-an-old-route.md)
- [One lost heartbeat had a healthy server failed over](one-lost-heartbeat-caused-a-failover.md)
- [A name's generation fell after a forced deletion](generation-fell-after-a-forced-deletion.md)
- [A removed server joined again without being restarted](removed-server-joined-again.md)
- [Any process at a server's URL was taken for that server](another-process-answered-for-a-server.md)
- [A server stayed well although its address for clients led to another](an-address-for-clients-led-to-another-server.md)
- [A slash at the end of a server's URL made it useless](a-slash-made-a-server-useless.md)
- [A server with a wrong address kept a frozen one from being failed over](a-wrong-address-blocked-a-failover.md)
- [A busy server is failed over when the store throttles all servers alike](a-throttled-server-is-failed-over.md) (partly open)
- [Servers with wrong addresses did not count as in sight, and frozen ones kept their tenants](misaddressed-servers-were-no-witnesses.md)
- [A server whose path to the store carried only small messages stayed well](a-narrow-path-to-the-store-passed-its-trial.md)
- [A sound server on a busy link was failed over](a-busy-link-failed-its-trial.md)
- [A nearly full bucket stopped all failovers](a-full-bucket-failed-every-trial.md)
- [A store that limits the writes to a key kept every server `storeless`](trials-shared-one-key.md)
- [Two controllers ran on one directory after both had found its database damaged](two-controllers-set-a-database-aside.md)
- [A lone controller believed a damaged database, or would not start on it](damaged-records-were-believed.md) (partly open)
- [A fill just after a restart moved tenants to the run that had ended](fill-moved-tenants-to-an-ended-run.md)
- [A forced deletion put an index that had gone back into service](forced-deletion-accepted-a-rollback.md)
- [A stray key let a creation past its fence](stray-key-let-a-creation-past-its-fence.md)
- [One frozen member of etcd stopped the controller for 10 s](frozen-etcd-member-stopped-the-controller.md)
- No bug: a removal that had never been answered ended 24 s after its server had registered again, and the server could then not be filled. An unanswered removal goes on, through a restart too, until a fill
  calls it off, and a removed server must be started again. The fill came only after the removal had ended. A removal that nobody waits for is ended between two rounds of moves, and a round for
  another server's fill was under way. `a_removal_that_is_under_way_outlasts…` in `placement::tests::balance` has the rules.
- [A lost server could not be removed while it was handing a tenant over](a-hand-over-blocked-a-removal.md)
- [A branch with 1,000 kept states never expired](a-much-restored-branch-never-expired.md)
- [A reset gave the branch its parent's retention](a-reset-took-the-parents-retention.md)
- [A branch that was restored from a backup could not be prolonged](a-restored-branch-was-no-branch.md)
- [A second reset reported the first one's success](a-second-reset-joined-the-first.md)
- [Two resets that named each other's branch stopped both](crossed-resets-stopped-both-branches.md)
- [Servers and controllers of two versions formed a cluster](programs-of-two-versions-formed-a-cluster.md)
- [Resets used up the parent's 1,000 branches](resets-used-up-the-parents-branches.md)
- [`tenant branch` failed on a parent whose horizon moved](the-branch-command-lost-to-the-horizon.md)

### PostgreSQL

- [An archive recovery kept copies from starting](an-archive-recovery-kept-copies-from-starting.md)
- [Logical replication skipped commits after a restore](logical-replication-skipped-commits-after-a-restore.md)
- [A blocked write could outlive its mount](a-blocked-write-outlived-its-mount.md)
- [A branch after a rollback never started](a-branch-after-a-rollback-never-started.md)
- [A copy used its original's slot](a-copy-used-its-originals-slot.md)
- [A crash in a checkpoint lost a prepared transaction](a-crash-in-a-checkpoint-lost-a-prepared-transaction.md)
- [Freeing a dropped table stopped all commits](a-drop-stopped-postgres-commits.md)
- [A failing start fenced the primary](a-failing-start-fenced-the-primary.md)
- [A full tenant takes no PostgreSQL](a-full-tenant-takes-no-postgres.md)
- [A hangup killed PostgreSQL](a-hangup-killed-postgres.md)
- [A kill after dropping a BRIN index ended the database](a-kill-after-dropping-a-brin-index-ended-the-database.md)
- [A rate limit stopped PostgreSQL](a-rate-limit-stopped-postgres.md)
- [A replaced PostgreSQL went on answering](a-replaced-postgres-went-on-answering.md)
- [A standby restarted for ever](a-standby-restarted-for-ever.md)
- [A standby was torn by a power cut](a-standby-was-torn-by-a-power-cut.md)
- [A standby's copy lacked commits](a-standbys-copy-lacked-commits.md)
- [A takeover never won against a busy primary](a-takeover-never-won-against-a-busy-primary.md)
- [An import dropped the settings](an-import-dropped-the-settings.md)
- [An import was served in the wrong order](an-import-was-served-in-the-wrong-order.md)
- [An interrupted export left a hidden copy](an-interrupted-export-left-a-hidden-copy.md)
- [Cleaning `TMPDIR` deleted the database](cleaning-tmpdir-deleted-the-database.md)
- [Copies of PostgreSQL shared a timeline](copies-of-postgres-shared-a-timeline.md)
- [One damaged byte ended PostgreSQL's recovery early](damaged-wal-ended-postgres-recovery.md)
- [The parts of a direct write to PostgreSQL's mount came out of order](direct-writes-came-out-of-order.md)
- [Flags overrode a copy's preparation](flags-overrode-a-copys-preparation.md)
- [PostgreSQL could read the admin token](postgres-could-read-the-admin-token.md)
- [PostgreSQL's command did not name an outage of the bucket](postgres-did-not-name-an-outage.md)
- [PostgreSQL inherited the bucket's keys](postgres-inherited-the-buckets-keys.md)
- [PostgreSQL kept its timeline in a new cluster](postgres-kept-its-timeline-in-a-new-cluster.md)
- [PostgreSQL lost its user's groups](postgres-lost-its-users-groups.md)
- [`syncfs` on PostgreSQL's mount did not wait for the bucket](syncfs-did-not-wait-for-the-bucket.md)
- [PostgreSQL's temporary files used up the command's descriptors](temporary-files-used-up-descriptors.md)
- [The past confirmed writes](the-past-confirmed-writes.md)
- [PostgreSQL's undurable pages took twice their memory](undurable-pages-took-twice-their-memory.md)
- [`DROP SUBSCRIPTION` in a copy took the original's slot](a-drop-in-a-copy-took-the-originals-slot.md)
- [A copy does not start if a prepared transaction has locked a catalog](a-copy-fails-on-a-locked-catalog.md) (open)
- [A mistaken start fences a busy primary that keeps no history](a-mistaken-start-fences-a-primary-without-history.md) (open)

### SQLite

- [A failed COMMIT over two databases corrupted the first](failed-commit-over-two-databases-corrupted-the-first.md)
- [A COMMIT that said "database is locked" had happened in another database](busy-commit-had-happened-in-another-database.md)
- [A tenant was not rolled back under a super-journal](tenant-was-not-rolled-back-under-a-super-journal.md)
- [The SQLite extension panicked in exit handlers, and closing saved nothing](sqlite-panicked-at-exit.md)
- [A SQLite connection did not take up a token that was renewed in time](sqlite-ignored-a-renewed-token.md)
- [A SQLite connection whose token ran out during a save read an old snapshot](sqlite-expired-token-gave-an-old-snapshot.md)
- [A denied read left half a statement, which COMMIT saved](denied-read-left-half-a-statement.md)
- [One ATTACH sent the process's token to any host](attach-sent-the-token-to-any-host.md)
- [An attached tenant's journal could be turned off](attached-tenant-lost-its-journal.md)
- [Two commits under FULL left their result undurable](full-commit-was-not-durable.md)
- [A commit that took over 5 s to send lost its lock, every time](large-commit-lost-its-lock.md)
- [One failed commit ended a connection in exclusive mode](failed-commit-ended-an-exclusive-connection.md)
- [A SQLite writer that slept past the horizon failed every read of the present](sqlite-writer-stuck-below-the-horizon.md)
- [`tidewell_lsn` just after BEGIN was not the position that the transaction read](position-after-begin-was-not-the-one-read.md)
- [A program that went on after a busy COMMIT corrupted another of its databases](going-on-after-a-busy-commit-corrupted-another-database.md)
- [A busy SQLite commit that was repeated succeeded with nothing](repeated-busy-commit-succeeded-with-nothing.md)
- [SQLite 3.37 and 3.38 could save what was rolled back, and misreport a commit](old-sqlite-gave-wrong-outcomes.md)
- [An exclusive SQLite connection keeps the write lock after a ROLLBACK](exclusive-rollback-keeps-the-lock.md)
- [A SQLite connection that was overtaken waited past its `busy_timeout`, or for ever](busy-timeout-never-ended.md)
- [A SQLite connection that outlived an accepted rollback corrupted the database](sqlite-built-on-a-commit-that-was-given-up.md)
- [Such a connection kept the schema that was given up, and erased another table](sqlite-kept-a-schema-that-was-given-up.md)
- [A SQLite connection that outlived its cluster corrupted the next tenant of the name](sqlite-mixed-two-tenants-of-a-name.md)
- [A hundred SQLite locks pass for a commit, and readers then wait for the store](sqlite-locks-pass-for-a-commit.md)
- [The check of a SQLite connection's history failed sound statements, and missed one rollback](sqlite-witness-failed-sound-statements.md)
- [An exclusive SQLite connection confirmed commits that had no effect](exclusive-commit-had-no-effect.md)
- [An exclusive SQLite connection failed every read once the horizon had passed its snapshot](sqlite-snapshot-expired-for-good.md)
- [SQLite refuses two things in a tenant that it allows in a file](sqlite-refuses-two-things-that-a-file-allows.md) (given up)
- [SQLite 3.55 failed twice after a restore](sqlite-3-55-failed-twice-after-a-restore.md)
- [A backup succeeded with a decoy, or never followed a restore](sqlite-backup-copied-the-decoy.md)
- [A commit in doubt landed after the program had looked for it](sqlite-commit-landed-after-the-look.md)
- [A deleted tenant kept the other databases of a connection unreadable](sqlite-deleted-neighbour-stopped-a-connection.md)
- [Under an authorizer that denies pragmas, a committed table was "no such table"](sqlite-denied-a-table-under-an-authorizer.md)
- [A commit in doubt kept its connection from reading a full tenant](sqlite-doubt-made-a-full-tenant-unreadable.md)
- [An attached past stopped the other databases after a restore](sqlite-ended-past-stopped-its-neighbours.md)
- [SQLite said "no such table" when only its header could not be fetched](sqlite-ignored-a-failed-read-of-the-header.md)
- [`PRAGMA table_list` counted no columns in an outage](sqlite-listed-a-view-without-columns.md)
- [A connection to the past outlived its token and its tenant](sqlite-past-outlived-its-tenant.md)
- [A program that replaced both hooks read an old snapshot](sqlite-replaced-hooks-kept-a-snapshot.md)
- [`sqlite3_serialize` succeeded with pages of zeros](sqlite-serialized-zeros.md)
- [One customer's SQL could use another's token file](sqlite-statement-chose-a-token-file.md)
- [SQLite took an unreachable page for a damaged one](sqlite-took-an-outage-for-damage.md)
- [The extension could undo `sqlite3_interrupt`](sqlite-undid-an-interrupt.md)
- [Two kinds of writer waited out an outage of the store](sqlite-writers-waited-out-an-outage.md)
- [An attached tenant keeps failing `pragma_table_info()` after a restore](an-attached-tenant-fails-table-info-after-a-restore.md) (open)

### The store's answers

- [`demo` and `up` never started on a machine with a proxy](demo-hung-behind-a-proxy.md)
- [Any 404 was taken for a missing object](foreign-404-taken-for-missing.md)
- [A garbled upload was reported durable](garbled-upload-reported-durable.md)
- [A store passed the probe and could take no large layer](multipart-never-probed.md)
- [A write that never reached the store counted as stored](redirected-write-counted-as-stored.md)
- [An empty page ended a listing, or stopped it for good](empty-page-ended-a-listing.md)
- [A page that was not a listing was taken for an empty one](foreign-page-taken-for-empty-listing.md)
- [A stray key made `scrub` report loss, or stopped every creation](stray-keys.md)
- [A large tenant with a damaged index could never be deleted](large-tenant-never-deleted.md)
- [One key that could not be deleted stopped all deletions](one-locked-key-stopped-deletions.md)
- [One unanswered index stopped a server's deletions for every tenant](one-index-stopped-all-deletions.md)
- [On a very slow link, uploads timed out for ever](uploads-timed-out-on-a-slow-link.md)
- [Behind a slow proxy, an upload was cut off after 30 s and never ended](a-slow-proxy-cut-uploads-off.md)
- [Two tenants with stuck uploads stopped every tenant's durability](stuck-uploads-stopped-other-tenants.md)
- [A modest tenant's upload waited behind all bulk writers'](modest-uploads-waited-behind-bulk.md)
- [Uploads that the store refused held back every other tenant's](refused-uploads-held-back-the-others.md)

### Which bucket, and which index

- [A server with the wrong bucket was admitted](wrong-bucket-admitted.md)
- [A replica passes for the bucket](a-replica-passes-for-the-bucket.md)
- [A sound server was failed over while it waited for its challenge](a-challenged-server-was-failed-over.md) (in code that has since been replaced)
- [Two clusters on one prefix adopted each other's tenants](two-clusters-on-one-prefix.md)
- [An index that had been rolled back was adopted](rolled-back-index-adopted.md)
- [A deletion that had waited removed layers that a restore had put back](a-queued-deletion-removed-restored-layers.md)
- [A running owner's sweep deleted layers that a restore had put back](a-sweep-deleted-restored-layers.md)
- [A rollback went unnoticed when no floor had survived](rollback-unnoticed-without-floors.md)
- [A seal that was garbled in transit was believed](garbled-seal-believed.md)
- [A note that came back late refused a new tenant](late-note-refused-a-new-tenant.md)
- [A late note hid a second restore](late-note-hid-a-second-restore.md)
- [Creations that raced left a note without an origin](raced-creations-left-a-note-without-origin.md)
- [A second restore brought back an earlier tenant](second-restore-brought-back-an-earlier-tenant.md)
- [An earlier tenant was copied over a new one](an-earlier-tenant-was-copied-over-a-new-one.md)
- [A late note was void after another server's attach](a-late-note-was-void-after-another-attach.md)
- [An `accept-rollback` that was refused stayed in force](a-refused-acceptance-stayed-in-force.md)
- [A late note was dropped before the leader had compared it](a-late-note-was-dropped-before-the-census.md)
- [An acknowledged note was saved nowhere](an-acknowledged-note-was-saved-nowhere.md)
- [A late note without an origin was not judged](a-note-without-an-origin-was-not-judged.md)
- [An `accept-rollback` that had failed was carried out later](a-failed-acceptance-was-carried-out-later.md)
- [An `accept-rollback` that failed for a missing chunk had taken effect](an-acceptance-that-lacked-a-chunk-took-effect.md)
- [Two accepted rollbacks began the same era](two-rollbacks-began-the-same-era.md)
- [A delayed `accept-rollback` accepted a later rollback](a-late-acceptance-accepted-a-later-rollback.md)
- [Markers from a backup made the newest index `corrupt`](purged-markers-refused-the-newest-index.md)
- [Accepting a rollback to a tombstone was reported as a failure](an-accepted-tombstone-is-reported-as-a-failure.md)
- [A later origin that came after the attach was not judged](a-late-origin-was-not-judged.md)
- [A third restore went unnoticed, and an acceptance had to be repeated](a-third-restore-went-unnoticed.md)
- [`scrub` called a bucket sound whose index had gone back](scrub-missed-a-rollback.md)
- [`scrub` missed the lost index of a tenant without layers](scrub-missed-an-empty-tenants-lost-index.md)
- [A tombstone that a restore had put back had a living tenant purged](old-tombstone-purged-a-living-tenant.md)
- [A purge on a slow store deleted nothing](a-slow-purge-deleted-nothing.md)
- [A tombstone that a restore had put back was believed if the records agreed](old-tombstone-denied-a-living-tenant.md)
- [A tenant was created over the layers of one whose index was lost](created-over-a-lost-index.md)
- [A tenant whose index and records were lost was said not to exist](lost-index-denied-its-tenant.md)
- [Four small bugs around restores: a refused creation, a name that comes back late, a slow acceptance and an earlier label](four-small-ones-around-restores.md) (in code that has since been replaced)
- [A later format was called corrupt](later-format-called-corrupt.md)
- [A new cause of throttling broke earlier clients](a-new-cause-broke-earlier-clients.md)
- [A backup copied a shared layer once for each branch](a-backup-copied-a-layer-for-each-branch.md)
- [Another cluster's backup overwrote an upgraded cluster](a-backup-overwrote-an-upgraded-cluster.md)
- [A forced restore gave a tenant another cluster's id](a-forced-restore-took-the-sources-id.md)
- [A lost record of eras set every tenant back](a-lost-era-set-tenants-back.md)
- [A move of a name's next tenant cut a purge short](a-move-cut-a-purge-short.md)
- [A paused backup spoiled a later run](a-paused-backup-spoiled-a-later-run.md)
- [A purge left the states that resets had replaced](a-purge-left-what-a-reset-replaced.md)
- [A receipt died with its owner while the leader was down](a-receipt-died-while-the-leader-was-down.md)
- [A scrub missed a damaged record of eras](a-scrub-missed-a-damaged-record-of-eras.md)
- [A restore from a backup that did not answer stopped the live tenant](a-silent-backup-stopped-the-live-tenant.md)
- [An adoption hid a lost commit](an-adoption-hid-a-lost-commit.md)
- [An adoption succeeded, and the cluster was empty](an-adoption-made-an-empty-cluster.md)
- [A restored cluster deleted a branch by a lifted expiry](an-adoption-revived-a-lifted-expiry.md)
- [An adoption served a purged tenant in place of an imported one](an-adoption-served-a-purged-tenant.md)
- [A backup whose layers were archived kept the live tenant down](an-archived-backup-kept-the-live-tenant-down.md)
- [A purged parent's later WAL stayed in a branch of 0.2.0](purged-wal-stayed-in-an-old-branch.md)
- [The upgrade believed another cluster's oldest records](the-upgrade-believed-the-first-versions-records.md)
- [A doubled slash let an adoption take a running cluster's bucket](a-doubled-slash-adopted-a-running-cluster.md)
- [A forced restore took a tenant's settings back to the backup's](a-forced-restore-took-settings-back.md)
- [A wrong directory let an adoption take a running cluster's bucket](a-wrong-directory-adopted-a-running-cluster.md)

### Clocks and power cuts

- [A new owner whose clocks were behind dated earlier commits anew](new-owner-dated-earlier-commits-anew.md)
- [The entry at the horizon lost its time](the-entry-at-the-horizon-lost-its-time.md)
- [A power cut under `tidewell up` lost durable commits](power-cut-under-up.md)
- [`tidewell up` took its cluster down once nobody read its reports](up-died-with-its-reader.md)
- [Unfinished keys stopped every later `tidewell up --secure`](unfinished-keys-stopped-up.md)
- [One wrong clock erased history for good](wrong-clock-erased-history.md)
- [A wrong `Date` spoiled `lsn-at` for all earlier history](wrong-date-spoiled-lsn-at.md)
- [`lsn-at` gave a position that was not durable by then](lsn-at-too-new.md)
- [A new owner dates nothing after a clock was briefly ahead](new-owner-dates-nothing.md)
- [Clocks that were ahead from a start erased history](clocks-ahead-from-a-start-erased-history.md)
- [A store's lag was forgotten with the owner that had seen it](store-lag-was-forgotten.md)
- [`lsn-at` gave positions that were too old, and did not say so](lsn-at-hid-its-doubts.md)
- [`lsn-at` dropped small doubts, and stayed too old after a clock was right again](small-doubts-were-dropped.md)
- [A wrong clock at a start thinned out the record of earlier times](wrong-clock-thinned-the-timeline.md)
- [A late reply set the store's clock back](late-reply-set-the-clock-back.md)
- [A slow reply hid that the store's clock had stepped back](slow-reply-hid-a-step-back.md)
- [An idle tenant whose attachments were all short expired nothing](short-attachments-expired-nothing.md)
- [`lsn-at` cannot know a time that every clock gets wrong](lsn-at-cannot-know-the-time.md) (closed by [exact times](../exact-times.md))
- [A time's offset from UTC was dropped](utc-offset-dropped.md)
- [Log that was sent again waited a whole new period to be saved](resent-log-was-saved-late.md)

### Hostile clients

- [Packed answers that were not taken kept their whole buffers](packed-answers-kept-their-buffers.md)
- [The refusal of a JSON body quoted the body](refusals-quoted-their-bodies.md)
- [Each byte of a slow body kept a buffer](slow-bodies-kept-a-buffer-for-each-byte.md)
- [Refusals that were not taken spent everybody's budget for reads](untaken-refusals-spent-the-read-budget.md)
- [Strangers stopped the controller by asking for its OpenAPI document](strangers-starved-the-controller.md)
- [The connections of dead machines kept their places](dead-peers-kept-their-places.md)
- [One tenant's held append got other tenants' appends and watches refused](held-appends-shut-out-other-tenants.md)
- [Frames that trickled kept the budget for ever](trickled-frames-kept-the-budget.md) (partly given up)
- [Idle connections and tiny held appends kept whole buffers](connections-kept-their-buffers.md)
- [Strangers at the HTTP port got a healthy server failed over](strangers-caused-a-failover.md)
- [A JSON body of tiny entries took seven times its size](tiny-json-entries-passed-the-budget.md)
- [A request spent its `wait_ms` twice](wait-was-spent-twice.md)
- [OpenSSL could not read the key that signs tokens](openssl-could-not-read-the-token-key.md)
- [Any user of a server's machine could read every tenant's pages](other-users-could-read-the-cache.md)
- [Any local user could read or delete the objects of `up --secure`](other-users-could-reach-the-emulator.md)
- [A dozen tokens could fill a port](a-dozen-tokens-filled-a-port.md)
- [Busy HTTP connections took the controller and a small server past their memory](busy-http-connections-passed-the-budget.md)
- [The bounds on what clients can keep added up to more than the budget](client-bounds-added-up-to-more-than-the-budget.md)
- [A flood of strangers filled the kernel's queue, and kept a new connection of the controller out](a-flood-filled-the-accept-queue.md) (partly given up)
- [One tenant's unfinished appends kept out every other's large frames](one-unfinished-append-kept-out-large-ones.md)
- [Large appends had no order, so one could be refused for ever](large-appends-had-no-order.md)
- [Slow senders kept another tenant's large append waiting for hours](slow-senders-kept-a-large-append-waiting.md) (partly given up)
- [A cut of the budgets let one flood shut out every waiting request](a-cut-let-one-flood-shut-others-out.md)
- [In an outage of the store, reads that waited for log got reads of local pages refused](reads-that-waited-for-log-shut-out-local-reads.md) (partly open)
- [The spare room of that fix let floods fill the whole budget for reads](spare-room-for-reads-let-floods-fill-the-budget.md)
- [Many floods leave a modest caller room for only one waiting read](many-floods-leave-room-for-one-read.md)
- [A loan that had no room held up all others](a-loan-without-room-held-up-all-others.md)
- [A writer that was slow to send again never got its loan](a-slow-writer-never-got-its-loan.md)
- [An independent attack on the memory budget and the shares](../attack-on-memory-and-shares.md) found those three, and says what else was tried.
- Bodies that the controller discards for tenants could keep a server from registering. [The fix for trickled frames](trickled-frames-kept-the-budget.md) charges nothing for them, as `bodies_that_the_controller_discards…` shows.
- One token could keep all of a controller's connections, idle. [The fix for idle connections](connections-kept-their-buffers.md) bounds those, and they make way for newcomers, as `a_tenant_cannot_keep_a_large_port_full…` shows.
- A connection ran all the small appends in its inbox at once, whatever was left of its turn. [The fix for untaken refusals](untaken-refusals-spent-the-read-budget.md) ends such a turn too, as `a_connection_yields_its_thread_in_the_midst_of_many_small_appends` in `fuzz/src/served.rs` shows.
- [A forged token used an expired token's rights](a-forged-token-used-an-expired-ones-rights.md)
- [`token issue` quietly made tokens without an id](a-token-quietly-named-no-id.md)
- [Controllers could not authenticate to etcd](etcd-took-anybody.md)
- [Tenants with unfinished appends shut out another's append](unfinished-appends-shut-out-another.md)

### Memory

- [Log still counted as undurable after it had been reported durable](durable-log-counted-as-undurable.md)
- [One valid append took a server past its memory](one-append-passed-the-memory-budget.md)
- [Large appends took undurable log past its limit](large-appends-passed-the-undurable-limit.md)
- [One tenant's stuck upload kept the overdraft from all others](a-stuck-upload-kept-the-overdraft.md)
- [A lent memtable whose upload was stuck kept the overdraft from all others](a-stuck-memtable-kept-the-overdraft.md)
- [A second loan in an outage of the store got modest tenants refused](a-second-loan-held-modest-tenants.md)
- [A tenant with small layers is held for a whole compaction](a-tenant-is-held-for-a-whole-compaction.md)
- [A sweep spared the upload of a refused append](a-sweep-spared-a-refused-appends-upload.md)
- [An append without room was never taken, or passed the limit on undurable log](an-append-without-room-was-never-taken.md) (partly open)
- [The cuts of many tenants took a server past its memory](cuts-passed-the-memory-budget.md)
- [Small commits that outran the disk took a server past its memory](small-commits-outran-the-disk.md)
- [Memory grew without bound in an outage of the store](memory-grew-in-an-outage.md)
- [Idle tenants kept up to 9 MB each for ever](idle-tenants-kept-memory.md)
- [A wrong page in the cache became a durable image](a-wrong-cached-page-became-durable.md)
- [A packed page showed a state from the middle of an entry](packed-page-showed-the-middle-of-an-entry.md)
- [Cold reads of long chains took a server past its memory budget](cold-reads-passed-the-memory-budget.md)
- [Flushes took a server past its memory budget](flushes-passed-the-memory-budget.md)
- [A read that computed for long was refused because "storage did not answer"](computing-was-blamed-on-storage.md)
- [After a burst of log, a small server stayed collapsed](a-small-server-stayed-collapsed.md) (partly open)
- [The indexes of attached tenants were in no budget](indexes-were-in-no-budget.md)
- [A failover to a nearly full server held every append there](a-failover-held-every-append.md)
- [A restarted server took in the tenants that were waiting for room, and held every append](a-restart-took-in-waiting-tenants.md) (partly open)
- [Tenants that waited for room on a restarted server ignored an empty one](waiting-tenants-ignored-an-empty-server.md)
- [After a failover had been undone, a nearly full server outgrew a server as large](appends-stopped-too-late-after-a-failover.md)
- No bug: a full server does take all of its tenants back after a restart, also with a real controller (`promises/room.rs`).
- [A tenant that fitted on no server could not be deleted](a-tenant-without-room-could-not-be-deleted.md)
- [A list of layers, a sweep and tiny files each took memory for every layer](work-on-many-layers-passed-the-budget.md)
- [The log was admitted to memory that indexes had taken](log-and-indexes-shared-no-budget.md)
- [The index of an ended attachment stayed in memory, uncounted](ended-indexes-stayed-in-memory.md)
- [Pages under many layers kept more than their reads had reserved](deep-pages-kept-more-than-they-reserved.md)
- [A compaction held the table of each input, beside the memory that it counted for](a-compaction-held-every-table.md)
- [One tenant's slow reads kept flushed memtables, and held every other tenant's appends](slow-reads-kept-memtables.md)
- [A cut that waited for the store kept the overdraft from other tenants](a-waiting-cut-kept-the-overdraft.md)
- [A flush met a directory that was growing, and left two meters wrong](a-flush-met-a-growing-directory.md)
- [A freed buffer's call could outlive its arena](a-buffer-outlived-its-arena.md)
- [An administrator's large answers passed the memory budget](an-administrators-answers-passed-the-memory-budget.md)
- [The open spill segment was read without its checksum](the-open-spill-segment-had-no-check.md)
- [A page's spilled tails had no bound](spilled-tails-had-no-bound.md)
- [An empty arena kept a slab](an-empty-arena-kept-a-slab.md)

### The local disk

- [Tiny layers that were read whole lost their blocks, so a restart read each again](../loading-tails.md#wrong-guesses)
- [A move to a server whose disk had stalled was undone at once](move-to-a-stalled-disk-was-undone.md)
- [While the disk refused writes, every crowd downloaded its layer again](full-disk-repeated-downloads.md)
- [A stampede on a part of a layer was not merged](partial-stampede-was-not-merged.md)
- [A tenant that left during a flush or a compaction left files behind](files-left-after-a-detach.md)
- [A disk that hung made its durable pages unreadable, and nobody noticed](hung-disk-stopped-reads.md) (partly given up)
- [Read threads slept in the kernel while the disk hung](read-threads-slept-in-the-kernel.md)
- [A compaction waited for a disk that hung, which stopped its tenant's log](compaction-waited-for-a-hung-disk.md)
- [A disk that finished no writes stopped reads that needed only the bucket](hung-disk-stopped-downloads.md)
- [Calls to a hung disk took every blocking thread](hung-disk-took-every-blocking-thread.md)
- [While a disk hung, queued reads were refused late](queued-reads-were-refused-late.md)
- [A server did not start on a disk that was full or read-only](no-start-on-a-bad-disk.md)
- [A server that had started without its disk never used it](a-mended-disk-stayed-unused.md)
- [The cache went on beneath a disk that had been unmounted](cache-went-beneath-an-unmounted-disk.md)
- [A disk that was unmounted and mounted again held twice its budget](a-remounted-disk-held-twice-its-budget.md)
- [A spare file outlasted an unmount of its disk](a-spare-outlasted-an-unmount.md)
- No bug in the server: the local files that were dropped for bad checksums while devices hung had been garbled by the store's faults, on their way from the store. A download is written to the disk as it came, and each
  block is checked when it is read. With one seed and 16 hangs, the servers dropped 9 files when 0.2% of the store's replies were garbled, and none when none was. Runs with no fault of a disk had dropped some too. By reading, an
  abandoned write keeps its name, its slot and a buffer of its own until it ends, and a file gets its name only after its sync. `a_download_that_was_garbled…` (`cache`) shows the way.
  The alert `TidewellDiskFails` advised to replace the disk for this, and now names both causes.
- [A read-only disk lost the use of one good file for each write](read-only-disk-lost-its-files.md)
- [A deleted tenant's files stayed on the disk](deleted-tenants-files-stayed.md)
- [Old records left a deleted tenant's layers in the bucket](old-records-forgot-a-purge.md)
- [A forced deletion ignored a deleted tenant that a restore had brought back](force-ignored-a-restored-tenant.md) (since fixed)
- [A log that hung stopped a server's heartbeats](a-hung-log-stopped-heartbeats.md)
- [Cuts that were begun again and again kept a disk busy](repeated-cuts-kept-the-disk-busy.md)
- [A chain that grew long during a burst of reads was never cut](a-burst-left-chains-uncut.md) (partly open)
- [A cut raced the copy of a memtable's directory](a-cut-raced-the-directorys-copy.md)
- [The chains of very hot pages went uncut, and their readers passed the memory budget](hot-pages-went-uncut.md)
- A drain took 31 s while a detach waited for a hung disk's unlinks. The server already answers before them, and now no eviction waits for a disk that has stalled
  (`an_eviction_does_not_wait_for_a_disk_that_hangs_and_is_carried_out_later`).
- [Uploads were read back from the local disk, so a bad disk stopped durability](uploads-were-read-from-the-disk.md)
- [Writes that waited for a slow or hung disk held every tenant's appends](writes-to-the-disk-held-appends.md)
- [Read threads stayed on cores that others had taken](read-threads-stayed-on-busy-cores.md)
- [Read threads slept on a bucket's lock](read-threads-slept-on-a-buckets-lock.md)
- [Cold reads that were refused counted as usage](refused-cold-reads-were-counted.md)
- [Two responses to an overload hurt bystanders](two-responses-to-overload-hurt-bystanders.md)

### Compaction

- [One failed read threw a whole compaction away](one-failed-read-discarded-a-compaction.md)
- [Two long compactions stopped every other tenant's](long-compactions-stopped-all-others.md)
- [Two jobs on one page's long history kept all others waiting](long-pages-kept-their-turns.md)
- [A large tenant took no log for the length of one compaction](a-long-compaction-held-its-own-tenant.md)
- [Merges kept a busy tenant from its images](merges-kept-a-tenant-from-its-images.md)
- [Small deltas and a busy disk let depth grow without bound](depth-grew-without-bound.md)
- [One page's history could outgrow a multipart upload](one-page-outgrew-an-upload.md)
- [Compactions took more memory than they counted for](compactions-took-more-than-they-counted-for.md)
- [Huge deltas above a damaged layer held the log](huge-deltas-above-damage-held-the-log.md)
- [While the store refused all layers, depth had no bound](a-refusal-of-all-layers-let-depth-grow.md)
- [A page was readable before its audit](a-page-was-read-before-its-audit.md)
- [The audit refused sound images](the-audit-refused-sound-images.md)
- [The simulation demanded images of an import](the-simulation-demanded-images-of-an-import.md)

### Planned changes, requests, leaders, tools and snapshots

- [A COMMIT that cannot succeed waits out its busy timeout](sqlite-hopeless-commit-waits.md)
- [A SQLite connection stored a negative schema version](sqlite-stored-a-negative-schema-version.md)
- [A SQLite rollback was stored as a commit](sqlite-rollback-was-stored.md)
- [A SQLite statement that wrote nothing took the write lock](sqlite-idle-ddl-took-the-write-lock.md)
- [A SQLite transaction read a lost commit, and its COMMIT succeeded](sqlite-idle-ddl-read-a-lost-commit.md)
- [A SQLite without tracing could not load the extension](sqlite-without-tracing-could-not-load.md)
- [A `.url` file with one controller on each line was misread](a-url-file-with-lines-was-misread.md)
- [A backup copied a head that had gone back](a-backup-copied-a-head-that-had-gone-back.md)
- [A backup forgot a purged tenant once its name was used again](a-backup-forgot-a-purged-tenant.md)
- [A backup silently omitted a tenant that had vanished from the bucket](a-backup-omitted-a-vanished-tenant.md)
- [A backup that was copied over the live bucket replaced its label](a-backup-replaced-the-live-label.md)
- [A backup to another bucket landed in the live bucket](a-backup-landed-in-the-live-bucket.md)
- [A backup waited for a dead server at each of its tenants](a-backup-waited-for-a-dead-server-at-each-tenant.md)
- [A backup was adopted without its manifest](a-backup-was-adopted-without-its-manifest.md)
- [A bad entry blocked the Python writer for good](a-bad-entry-blocked-the-python-writer.md)
- [A branch at the end of the log was refused as below the horizon](a-branch-at-the-end-is-below-the-horizon.md)
- [A branch behind a migration lacked acknowledged commits](a-branch-behind-a-migration-lacks-commits.md)
- [A branch from before the first commit could not be written](sqlite-branch-before-the-first-commit.md) (partly open)
- [A branch that is only read never frees dropped pages](an-unwritten-branch-keeps-dropped-pages.md) (open)
- [A branch was refused for good, and was made later](a-refused-branch-was-made-later.md)
- [A cancelled query left an attached tenant on its old snapshot](sqlite-cancelled-query-kept-a-snapshot.md)
- [A certificate that nobody trusted replaced a good one](a-renewal-lacked-its-intermediate.md)
- [A certificate without the advertised host replaced a good one](a-renewal-lacked-the-advertised-host.md)
- [A change was answered 401, and was saved](an-unauthorized-change-was-saved.md)
- [A child process kept a test's listener open](a-child-kept-a-tests-listener-open.md)
- [A client that polled for a name kept it from being created](pollers-voided-every-ticket.md)
- [A cluster that was repaired from its backup could not be moved](a-repaired-cluster-could-not-be-moved.md)
- [A commit was listed with a later append's time](a-commit-had-a-later-appends-time.md)
- [A committed table stayed "no such table"](sqlite-failed-prepare-kept-a-snapshot.md)
- [A connection showed a wrong schema version after an outage](sqlite-showed-a-shifted-schema-version.md)
- [SQLite said "no such table" of a table that existed](sqlite-denied-a-new-table.md)
- [A controller without records said that no tenant could be undeleted](a-controller-without-records-denied-deleted-tenants.md)
- [A converted tenant hid the loss of its indexes](a-converted-tenant-hid-its-lost-indexes.md)
- [A creation behind a deletion was a conflict](a-creation-behind-a-deletion-conflicted.md)
- [A creation that timed out landed after a denial](a-creation-lands-after-a-denial.md)
- [A cursor that was closed early kept a tenant's old snapshot](sqlite-closed-cursor-kept-a-snapshot.md)
- [A cut between two entries is listed as a commit](a-cut-is-listed-as-a-commit.md)
- [A damaged record in etcd stopped every controller, or made a sound tenant corrupt](a-damaged-record-stopped-every-controller.md)
- [A deleted tenant that is restored from a backup can refuse its own token](a-restored-tenant-refuses-its-own-token.md)
- [A deletion or restore behind a migration lost appends](a-deletion-behind-a-migration-loses-appends.md)
- [A deletion skipped the time to resend](a-deletion-skips-the-time-to-resend.md)
- [A deletion was made, and its refusal advised deleting the next tenant](a-deletion-was-made-and-refused.md)
- [A disk that was swapped out and back held twice its budget](a-swapped-disk-held-twice-its-budget.md)
- [A failover carried a deletion past its flush](a-failover-carries-a-deletion-past-its-flush.md)
- [A fast clock locked the next tenant of a name out](a-fast-clock-locked-the-next-tenant-out.md)
- [A fatal error was not logged as JSON](a-fatal-error-is-not-json.md)
- [A forced deletion destroyed an earlier tenant of the name](a-forced-deletion-destroyed-an-earlier-tenant.md)
- [A forced deletion kept or gave up the wrong states](force-keeps-the-wrong-states.md)
- [A forced purge of an incarnation destroyed another tenant](a-forced-purge-hit-another-incarnation.md)
- [A forced restore reused the lost history's numbers after two adoptions](a-forced-restore-reused-numbers-ahead-of-the-clock.md)
- [A forced restore without receipts reused the lost numbers](a-forced-restore-without-receipts-reused-numbers.md)
- [A full tenant grew without bound by drops](drops-grew-a-full-tenant.md)
- [A hung disk's tenant that fitted nowhere else was not served](a-hung-disks-tenant-that-fits-nowhere.md)
- [A hung disk's tenants were moved without a flush](a-hung-disks-tenants-move-without-a-flush.md)
- [A large DELETE kept its whole journal in memory](sqlite-delete-kept-its-journal-in-memory.md)
- [A late branch took a new tenant of its parent's name](a-late-branch-took-a-namesake.md)
- [A late creation or branch undid a purge](a-late-creation-undid-a-purge.md)
- [A late drain, fill or removal undid a later one](a-late-drain-undid-a-fill.md)
- [A late migration moved the next tenant of the name](a-late-migration-moved-the-next-tenant.md)
- [A late migration undid one that had left the tenant in place](a-late-move-undid-a-move-in-place.md)
- [A later backup brings its younger tenants into a restored cluster](a-later-backup-brings-tenants-into-a-restored-cluster.md)
- [A leader deleted the records of a cluster with a longer prefix](a-leader-deleted-a-nested-clusters-records.md)
- [A leader with a wrong clock denied an undelete](a-wrong-clock-denied-an-undelete.md)
- [A leader without records called off a move that was under way](lost-records-call-off-a-move-under-way.md)
- [A leftover note hid a leader of an earlier version](a-leftover-note-hid-an-earlier-versions-leader.md)
- [A list of changed pages held every table at once](a-list-of-changed-pages-held-every-table.md)
- [A list of threads skipped a test's own](a-list-of-threads-skipped-a-tests-own.md)
- [A lone controller that is replaced while it runs goes on leading](two-lone-controllers-both-lead.md)
- [A long lease prolonged an outage of etcd](a-long-lease-prolonged-an-etcd-outage.md)
- [A merge that had stopped early was committed](a-merge-that-stopped-early-was-committed.md)
- [A merge took a tenant to 22 times its limit](cuts-multiplied-a-limited-tenant.md)
- [A migration dropped acknowledged commits](a-migration-drops-acknowledged-commits.md)
- [A migration or drain without force skipped the flush](an-unforced-move-skips-the-flush.md)
- [A move in an outage of the store stopped appends](a-move-in-an-outage-stops-appends.md)
- [A new tenant inherited its predecessor's count of branches](a-new-tenant-inherited-the-limit-on-branches.md)
- [A pause took the server past its memory](a-pause-took-the-server-past-its-memory.md)
- [A paused adoption set the running cluster back](a-paused-adoption-set-a-cluster-back.md)
- [A paused adoption took another label for its claim](an-adoption-took-another-label-for-its-claim.md)
- [A paused backup overwrote a later run's object](a-paused-backup-overwrote-a-later-runs-object.md)
- [A paused backup set a renewed destination back](a-paused-backup-set-a-renewed-destination-back.md)
- [A plain main database with a shared cache crashed the program](sqlite-shared-main-file-crashed-the-program.md)
- [A pragma that is prepared but never run keeps an old snapshot](sqlite-abandoned-pragma-keeps-a-snapshot.md)
- [A purge was confirmed, and had removed nothing](a-purge-was-confirmed-and-not-made.md)
- [A purged tenant's token reached the next tenant of its name](a-token-reached-the-next-tenant.md)
- [A query failed because the controller was down](sqlite-query-needed-the-controller.md)
- [A random test expected every drop to succeed](a-random-test-expected-every-drop-to-succeed.md)
- [A receipt died with its owner, and a lost head went unnoticed](a-receipt-died-with-its-owner.md) (the rest is assumption A)
- [A redirected change conflicted with itself](a-redirected-change-conflicted-with-itself.md)
- [A refusal for a garbled `Host` or `Authorization` was believed](a-garbled-host-or-token-was-believed.md)
- [A refused drop kept the time of its first attempt](a-refused-drop-kept-its-first-time.md)
- [A relative token file was lost after chdir](sqlite-lost-its-token-file-after-chdir.md)
- [A repaired cluster without name keys could not be moved](a-cluster-without-name-keys-could-not-be-moved.md)
- [A repeated purge destroyed an earlier tenant of the name](a-repeated-purge-destroyed-an-earlier-tenant.md)
- [A repeated request for a branch conflicted with its own branch](a-repeated-branch-conflicted-with-itself.md)
- [A repeated request for a branch stopped the branch's writer](a-repeated-branch-stopped-its-writer.md)
- [A replaced owner's `lsn-at` left out its own last commit](lsn-at-left-out-an-unconfirmed-commit.md)
- [A resent commit undid a later DELETE](sqlite-resent-commit-undid-a-later-one.md)
- [A restarted leader doubled the takeover](a-restarted-leader-doubled-the-takeover.md)
- [A restore was made, and was refused for good](a-restore-was-made-and-refused.md)
- [A restore was refused for good, and was made later](a-refused-restore-was-made-later.md)
- [A restored branch passed for the original one](a-restored-branch-passed-for-the-original.md)
- [A restored cluster used incarnations again](a-restored-cluster-used-incarnations-again.md)
- [A retried change reached another cluster](a-retried-change-reached-another-cluster.md)
- [A running backup overwrote the cluster that had adopted it](a-running-backup-overwrote-its-adopter.md)
- [A second SQLite library could not attach a tenant](sqlite-second-library-could-not-attach.md)
- [A second SQLite library took a tenant's name for a local file](sqlite-second-library-opened-a-local-file.md)
- [A second conversion dropped newer commits](a-second-conversion-dropped-newer-commits.md)
- [A server of another cluster answered for a tenant](another-cluster-answered-for-a-tenant.md)
- [A server or a leader whose certificate has expired is not replaced](an-expired-certificate-goes-unnoticed.md)
- [A server that had been suspended answered beside its successor](a-sleeping-server-answered.md)
- [A server whose clocks all stopped answers beside its successor](a-machine-whose-clocks-all-stop-answers.md) (assumption G)
- [A slow disk under etcd left no leader](a-slow-etcd-disk-left-no-leader.md)
- [A slow leader missed a receipt](a-slow-leader-missed-a-receipt.md)
- [A slow store prevented moves and deletions](a-slow-store-prevents-moves-and-deletions.md)
- [A soundly signed token was called forged](a-signed-token-was-called-forged.md)
- [A stale copy brought a purged tenant's pages back for good](a-stale-copy-brought-purged-pages-back.md)
- [A stalled member of etcd made two leaders](a-stalled-etcd-member-made-two-leaders.md)
- [A stop did not count the reads during its last commit](a-stop-loses-its-last-reads.md)
- [A stop gave up on a flush that was progressing](a-stop-gives-up-on-a-slow-link.md)
- [A stopping server acknowledged appends and dropped them](a-stopping-server-acknowledges-appends.md)
- [A sweep succeeded although it could delete nothing](a-sweep-succeeded-without-deleting.md)
- [A tenant that has moved takes new appends beyond its limit](a-moved-tenant-is-not-full-at-its-limit.md)
- [A time without a zone was silently taken for UTC](time-without-a-zone-was-utc.md)
- [A token from before an upgrade reached the next tenant](a-token-from-before-an-upgrade-reached-the-next-tenant.md)
- [A transaction that began with idle DDL was busy despite its busy_timeout](sqlite-idle-ddl-defeated-the-busy-timeout.md)
- [A transaction that changed nothing got an I/O error, and not "busy"](sqlite-idle-commit-gave-an-io-error.md) (partly open)
- [A writer that died while it waited for the rate held the log](a-dead-writer-held-the-log.md)
- [A wrong clock gave a token to the wrong tenant of a name](a-wrong-clock-misplaces-a-token.md)
- [Abandoned parts outlasted an outage or a move](abandoned-parts-outlasted-a-fault.md)
- [Adoptions misjudged four more kinds of bucket](adoptions-misjudged-mixed-buckets.md)
- [After a busy write, a query waited for another writer's PUT](sqlite-query-waited-for-a-writers-put.md)
- [After a crash, a query misses a NORMAL commit that is then resent](sqlite-query-misses-a-commit-that-is-resent.md)
- [After a fast clock, an adoption used incarnations again](a-fast-clock-left-no-room-below-a-floor.md)
- [After sqlite3_deserialize, exclusive mode kept a tenant's old snapshot](sqlite-replaced-main-kept-a-snapshot.md)
- [An adoption deleted the copy of a tenant that was restored twice](an-adoption-deleted-the-copy-of-a-tenant-restored-twice.md)
- [An adoption deleted the earlier copy of an undeleted tenant](an-adoption-deleted-an-undeleted-tenants-copy.md)
- [An adoption deletes a tenant that came from another backup](an-adoption-deletes-a-tenant-from-another-backup.md)
- [An adoption forgets when a name was vacated](an-adoption-forgets-when-a-name-was-vacated.md)
- [An adoption overlooked a damaged chunk of an index](an-adoption-overlooked-a-damaged-chunk.md)
- [An adoption purged the layers of a branch whose index was damaged](an-adoption-purged-a-damaged-branch.md)
- [An adoption set back a cluster that had lost its name keys](an-adoption-set-back-a-cluster-without-name-keys.md)
- [An adoption set back a restored cluster that had lost its labels and name keys](an-adoption-set-back-a-cluster-without-labels.md)
- [An adoption stored a garbled upload](an-adoption-stored-a-garbled-upload.md)
- [An adoption through another address took a running cluster's bucket](an-adoption-by-another-address-took-a-running-cluster.md)
- [An append slipped past the last flush of a deletion](an-append-slips-past-the-last-flush.md)
- [An append that was refused as `overloaded` was applied](an-overloaded-append-was-applied.md)
- [An appended public key was silently skipped](an-appended-key-was-skipped.md)
- [An earlier version's interrupted adoption could not be repeated](an-earlier-versions-adoption-could-not-be-repeated.md)
- [An empty name confirmed commits to no tenant](sqlite-empty-name-had-no-tenant.md) (partly open)
- [An entry in parts escaped the bound on tiny layers](parts-escaped-the-bound-on-layers.md)
- [An entry in parts ignored the rate limit](parts-ignored-the-rate-limit.md)
- [An entry in parts was dated before it had arrived](an-entry-in-parts-was-dated-too-early.md)
- [An interrupted backup could not be adopted in a labelled prefix](an-interrupted-backup-was-refused-in-a-labelled-prefix.md)
- [An old backup revived a purged tenant in a restored cluster](an-old-backup-revived-a-purged-tenant.md)
- [An old branch passed for a new one](an-old-branch-passed-for-a-new-one.md)
- [An operator's request showed a replaced owner's WAL](an-operators-request-showed-a-replaced-owners-wal.md)
- [An orderly stop lost usage](an-orderly-stop-loses-usage.md)
- [An outage of the store refused lists that needed no store](an-outage-refused-a-list-from-memory.md)
- [An undo was made, and the command said `unauthorized`](an-undo-was-made-and-called-unauthorized.md)
- [Attaching a tenant expired the connection's statements](sqlite-attach-expired-statements.md)
- [Challenges swamped a slow etcd](challenges-swamped-a-slow-etcd.md)
- [Changed pages needed a controller](changed-pages-needed-a-controller.md)
- [Commits of no change race on a full tenant](sqlite-idle-commits-race-on-a-full-tenant.md)
- [Cuts passed the limit after a restart](cuts-passed-the-limit-after-a-restart.md)
- [Deleting the leader's key made two leaders](deleting-the-leaders-key-made-two-leaders.md)
- [Dropped pages stay in the bucket after the horizon has passed the drop](dropped-space-outlasts-the-horizon.md) (open)
- [Exclusive mode kept an attached tenant's old snapshot](sqlite-exclusive-mode-amid-a-transaction.md)
- [Expired tokens kept their caller's share of memory](expired-tokens-kept-their-share.md)
- [Force let a purged tenant be undeleted](force-revived-a-purged-tenant.md)
- [Garbled copies condemned a sound backup](garbled-copies-condemned-a-sound-backup.md)
- [Garbled replies condemned a sound object that had no checksum](chance-condemned-an-object-without-a-checksum.md)
- [In a daemon, the extension opened nothing or read the program's socket](sqlite-read-from-a-daemons-socket.md)
- [Lists of changed pages took a server past its memory](lists-of-changed-pages-passed-the-memory-budget.md)
- [Memory that was in use counted as room for the cache](memory-in-use-counted-as-room.md)
- [Merges of small deltas passed the memory budget](small-merges-passed-the-memory-budget.md)
- [Old records made the lists wrong for a day](old-records-made-the-lists-wrong-for-a-day.md)
- [Old records vouched for a name whose head was unreadable](old-records-vouched-for-an-unreadable-name.md)
- [One change of settings was made twice](one-change-of-settings-was-made-twice.md)
- [One purge destroyed the next tenant of the name](one-purge-destroyed-the-next-tenant.md)
- [One repaired tenant stops the move of a restored cluster](one-repaired-tenant-stops-a-move.md)
- [One tenant spent another's share on a shared connection](a-shared-connection-spent-anothers-share.md)
- [PRAGMA temp_store_directory refused every directory](sqlite-refused-every-temporary-directory.md)
- [Presented tokens took a server past its memory](presented-tokens-passed-the-memory-budget.md)
- [Purged pages stayed on the target of a move that was called off](purged-pages-stayed-on-a-moves-target.md)
- [Readers shut out a writer that had shown a token to read first](readers-shut-out-a-writer-that-read-first.md)
- [Refused writers that had gone stopped other tenants' drops](refused-parts-stopped-other-drops.md)
- [Renewed tokens piled up sockets](renewed-tokens-piled-up-sockets.md)
- [Repeating a creation needed the store](a-repeated-creation-needed-the-store.md)
- [Replacing a deleted label set a restored cluster back](replacing-a-label-set-a-restored-cluster-back.md)
- [Restored records took tenants from their living owners](old-records-take-a-tenant-from-its-owner.md)
- [Rotten bytes under their old checksum stay `unavailable`](rot-under-an-old-checksum-stays-unavailable.md) (open)
- [SQLite refused an insert as a duplicate of a row that was then lost](sqlite-duplicate-of-a-lost-row.md)
- [SQLite's shared cache showed a tenant's present as its past](sqlite-shared-cache-mixed-past-and-present.md)
- [Saved usage fell at an undelete](saved-usage-fell-at-an-undelete.md)
- [Saving usage stopped at the first tenant that failed](saving-usage-stopped-at-the-first-failure.md)
- [Store requests were saved only along with reads](store-requests-alone-are-never-saved.md)
- [The Python client died at a tenant's limit](the-python-client-died-at-a-limit.md)
- [The Python client failed behind a proxy that rewrites `Host`](the-python-client-failed-behind-a-proxy.md)
- [The Python client printed a token that ended in a newline](the-python-client-printed-its-token.md)
- [The Python client sent its token in the clear](the-python-client-sent-its-token-in-the-clear.md)
- [The backup of a branch overwrote its parent's copy](a-branch-overwrote-its-parents-backup.md)
- [The controller ignored the cluster that a deletion named](the-controller-ignored-the-named-cluster.md)
- [The extension logged through a SQLite that had been unloaded](sqlite-logged-through-an-unloaded-library.md)
- [The extension overwrites an authorizer's context](sqlite-overwrites-an-authorizers-context.md)
- [The first version purged a converted tenant](the-first-version-purged-a-converted-tenant.md) (the rest needs an old program)
- [The library showed a replica the WAL that a replaced owner took](the-library-showed-a-replaced-owners-wal.md)
- [The list of branches omitted those of a silent server](the-list-of-branches-omitted-a-silent-server.md)
- [The lists omitted a tenant that was being restored](the-lists-omitted-a-tenant-under-restore.md)
- [The logical size counted pages above a cut](logical-size-counted-pages-above-a-cut.md)
- [The manual's export succeeded with an empty copy](sqlite-export-made-an-empty-copy.md)
- [The pins of backups counted as earlier states](pins-counted-as-earlier-states.md)
- [The pragma answered "normal", and made the main database exclusive](sqlite-exclusive-main-was-reported-as-normal.md)
- [The table of one page's versions had no bound](one-pages-table-had-no-bound.md)
- [The upgrade forgot a rollback that the cluster knew of](the-upgrade-forgot-a-rollback.md)
- [The upgrade replaced a sound root with a garbled copy](the-upgrade-stored-a-garbled-root.md)
- [Two commands for settings undid each other](commands-for-settings-undid-each-other.md)
- [Unequal leases made two leaders after etcd was wiped](unequal-leases-made-two-leaders.md)
- [Unfinished entries filled the bucket past both limits](abandoned-parts-filled-the-bucket.md)
- [Usage that could not be saved prevented a removal](unsaved-usage-prevents-a-removal.md)
- [Valid tokens left no room for a list of changed pages](tokens-left-no-room-for-a-list.md)
- [Waiting for the rate used up a part's deadline](the-rate-used-up-a-parts-deadline.md)
- [With APSW, an attached tenant kept an old header](sqlite-old-header-without-a-profile-hook.md)
- [With URIs off, ATTACH wrote to a local file in place of the tenant](sqlite-attached-a-local-file.md)
- [With URIs off, a relative path in a tenant's name led to a local file](sqlite-relative-path-opened-a-local-file.md)
- [With the extension as the default VFS, `:memory:` did not open](sqlite-default-vfs-refused-memory.md)
- [`TIDEWELL_TOKEN` beat `--token-file`](a-variable-beat-the-token-file-flag.md)
- [`commits` listed one millisecond twice](commits-listed-a-millisecond-twice.md)
- [`curl` and Python refused a certificate that was named `tidewell`](a-certificate-named-tidewell-was-refused.md)
- [`endpoint add` permitted a distant replica](a-distant-replica-was-permitted.md)
- [`init --adopt` took a running cluster's bucket](a-running-clusters-bucket-was-adopted.md)
- [`init` took a backup without its label for an empty bucket](init-took-a-backup-for-empty.md)
- [`lsn-at` and `commits` kept memtables while they waited for the store](requests-for-times-kept-memtables.md)
- [`scrub` called a backup with a lost label sound](scrub-ignored-the-label.md)
- [`scrub` skipped the root behind an inline layer](scrub-skipped-the-root-behind-an-inline-layer.md)
- [`tenant create` made a tenant, and denied it](a-creation-was-made-and-denied.md)
- [`tidewell append` denied an entry that a deletion had saved](append-denied-an-entry-that-a-deletion-had-saved.md)
- [`up --store` took a running cluster's id](up-took-a-running-clusters-id.md)
- [A backlog on a slow link was never saved](a-backlog-on-a-slow-link-was-never-saved.md)
- [A backup on a slow link gave up at every run](a-slow-backup-never-ended.md)
- [A backup on a slow uplink never ends](a-backup-on-a-slow-uplink-never-ends.md)
- [A backup that cannot pin is outrun by compaction](a-backup-that-cannot-pin-is-outrun.md) (open)
- [A change of limits forgave a rate's debt](a-change-of-limits-forgave-the-debt.md) (partly open)
- [A damaged attach index passed for a rollback](a-damaged-attach-index-passed-for-a-rollback.md)
- [A deletion denied a tenant that a late creation had just made](a-deletion-denied-a-new-tenant.md)
- [A failed file system could not be repaired under its server](a-failed-disk-could-not-be-unmounted.md)
- [A failed sweep delayed the next expiry](a-failed-sweep-delayed-the-next-expiry.md)
- [A full tenant refused a drop, because a later entry had joined it](a-drop-was-refused-with-a-later-entry.md)
- [A leader that could not do its job kept its office](a-useless-leader-kept-its-office.md)
- [A leader that kept lagging never failed a frozen server over](a-lagging-leader-failed-nobody-over.md)
- [A link that was slow for all servers had the busy one failed over](a-slow-link-for-all-failed-the-busy-server.md)
- [A lock's waiter did not hear of a move](a-locks-waiter-outlasted-a-move.md)
- [A lost answer to the last part of an entry was not settled](a-lost-answer-to-the-last-part.md)
- [A mended server stayed `clientless`, so a later crash was not failed over](a-mended-server-stayed-clientless.md)
- [A migration whose sender had given up undid a later one](an-abandoned-migration-undid-a-later-one.md)
- [A move back to a former owner passed an owner that the records did not know](a-move-back-passed-an-unknown-owner.md)
- [A move that a new leader had called off still fenced the owner](a-forgotten-move-fenced-the-owner.md)
- [A new disk with larger sectors was never read](a-disk-with-larger-sectors-was-never-read.md)
- [A newline in a pod's token file hung a server's start](a-newline-in-a-token-file-hung-the-start.md)
- [A purged tenant's token reached another cluster's tenant](a-token-reached-another-clusters-tenant.md)
- [A read at a parent's position stopped the client's use of the branch](a-parents-position-stopped-its-branch.md)
- [A reader waited for the PUT of a NORMAL commit](sqlite-reader-waited-for-a-normal-commit.md)
- [A refused `acquire` took the lock later, and kept it](a-refused-acquire-kept-the-lock.md)
- [A refused forced restore ended the repair by the lost index](a-refused-forced-restore-ended-the-repair.md) (partly open)
- [A requested compaction ignored a shortened retention](compact-ignored-a-shortened-retention.md)
- [A scrub called collected layers lost](a-scrub-called-collected-layers-lost.md)
- [A scrub missed a lost name key](a-scrub-missed-a-lost-name-key.md)
- [A second brief stall kept a sound server out for five minutes](a-second-stall-kept-a-server-out.md)
- [A server that keeps nothing was chosen as a standby](a-standby-kept-nothing.md)
- [A server that started on a hung disk kept its directory after it stopped](a-start-on-a-hung-disk-kept-the-lock.md)
- [A server that started on a hung disk looked sound](a-start-on-a-hung-disk-showed-no-stall.md)
- [A server that was stopping took tenants, and never opened them](a-stopping-server-took-tenants.md)
- [A server whose indexes filled its memory held appends until an operator acted](full-indexes-moved-no-tenant.md)
- [A server with a slow clock kept expired keys](a-slow-clock-kept-expired-keys.md)
- [A server's removal during an outage stopped its tenants' appends](a-removal-in-an-outage-stopped-appends.md)
- [A slow disk has reads and appends refused](a-slow-disk-has-requests-refused.md)
- [A smaller successor refused acknowledged log](a-smaller-successor-refused-acknowledged-log.md)
- [A stall that all servers shared hid a server's own, and prolonged its verdict](a-shared-stall-hid-a-servers-own.md)
- [A standby passed its share of the link](a-standby-passed-its-share-of-the-link.md)
- [A stopping server's refusal outlasted its restart](a-stopping-servers-refusal-outlasted-it.md)
- [A tenant stopped if its move lost the last controller](a-move-without-its-leader-stopped-the-tenant.md)
- [A tenant with a busy writer could never be moved](a-busy-writer-could-never-be-moved.md)
- [After a failover, the flush of an acknowledged append was a `conflict`](a-resent-mark-was-a-conflict.md)
- [After a move, a full tenant's WAL could not be withdrawn](withdraw-failed-after-a-move.md)
- [After an adoption, a lost tenant's token reached the next tenant](a-lost-tenants-token-reached-the-next.md)
- [All versions called themselves 0.1.0](all-versions-had-one-number.md)
- [An `append` that returned `full` had not kept its entry](a-refused-append-was-not-kept.md)
- [An earlier version's backup replaced the live label](an-earlier-versions-backup-replaced-the-label.md)
- [An earlier version's leader took stalled deletions for writes](an-earlier-leader-took-deletions-for-writes.md)
- [An entry in parts stayed with a frozen server](a-part-stayed-with-a-frozen-server.md)
- [An entry that fitted was refused as full](an-entry-that-fitted-was-refused-as-full.md)
- [An erased cache left a standby cold](an-erased-cache-left-a-standby-cold.md)
- [An expired token hid a failover](an-expired-token-hid-a-failover.md)
- [An odd key in the reply to a deletion ended the server](an-odd-key-ended-the-server.md)
- [An undo set a tenant's settings back](an-undo-set-the-settings-back.md)
- [An upload that the store cut off got a sound server failed over](a-cut-off-upload-failed-a-sound-server.md)
- [Another cluster's controller made a writer discard its WAL](another-clusters-controller-stopped-a-writer.md)
- [Attaches that waited for the store filled a server's HTTP port](waiting-attaches-filled-the-http-port.md)
- [Cached reads stay down once the controllers and the store were away together](cached-reads-stay-down-after-two-outages.md) (open)
- [Cuts kept a small server behind after a burst of log](cuts-kept-a-small-server-behind.md)
- [Hanging deletions and failing downloads caused no failover](hanging-deletions-caused-no-failover.md)
- [MinIO kept the unfinished uploads of a purged tenant](minio-kept-a-purged-tenants-parts.md)
- [Old records let a planned move skip the owner's flush](old-records-let-a-move-skip-its-flush.md)
- [One session's bad token shut the other sessions out](one-sessions-token-shut-others-out.md)
- [Purged pages stay in a branch's layers](purged-pages-stay-in-a-branch.md)
- [Restored records brought old drains back, and lost ones ended drains](old-records-changed-the-drains.md)
- [SQLite gave an I/O error for a commit that had not happened](sqlite-gave-io-errors-for-busy-and-full.md) (partly open)
- [Small commits on a slow link are not saved](small-commits-on-a-slow-link-are-not-saved.md)
- [A confirmed route names a former owner](a-confirmed-route-names-a-former-owner.md)
- [An unforced move dropped WAL that was sent early](an-unforced-move-dropped-early-wal.md)
- [A move delays reads of the newest WAL](a-move-delays-reads-of-the-newest-wal.md)
- [A repeated forced restore hides why it failed](a-repeated-forced-restore-hides-its-failure.md)
- [Each attempt at a pin made another pin](a-repeated-pin-made-another.md) (partly open)
- [A token opened an imported tenant after an adoption](a-token-opens-an-import-after-an-adoption.md)
- [An append overtook an entry in parts that had failed](an-append-overtook-a-failed-entry-in-parts.md)
- [An unwritten branch kept the whole server's compaction late](an-unwritten-branch-kept-compaction-late.md)
- [A forced deletion is slow if many indexes are damaged](force-reads-every-damaged-index.md)
- [The lists failed while a controller of an earlier version led](lists-failed-under-an-earlier-leader.md) (it needs an old program)
- [The Python client broke four rules of the protocol](python-broke-four-rules.md)
- [The Python client returned another caller's page](python-returned-another-callers-page.md)
- [The Python client's creation undid a later deletion](pythons-creation-undid-a-deletion.md)
- [The drain of a dead server never ended](the-drain-of-a-dead-server-never-ended.md)
- [The first of two writers that shared a flush got `conflict`](a-shared-flush-was-a-conflict.md) (partly open)
- [The removal of lost servers never ended if a deletion waited on each](removal-of-lost-servers-never-ended.md)
- [The upgrade believed another cluster's records](the-upgrade-believed-another-clusters-records.md)
- [The upgrade missed a rollback that only a server knew of](the-upgrade-missed-a-rollback-in-a-servers-note.md)
- [Two commands believed a garbled download](two-commands-believed-a-garbled-download.md)
- [Usage omitted deletions](usage-omitted-deletions.md) (partly open)
- [`init` as root locked the controller out](init-as-root-locked-the-controller-out.md)
- [`trouble` was silent while an outage held a flush up](trouble-was-silent-in-an-outage.md)
- [A Python reader shut out its writer](a-python-reader-shut-out-its-writer.md)
- [A lost name key could not be repaired](a-lost-name-key-could-not-be-repaired.md)
- [A running program does not find a replaced cluster while half of its URLs are down](a-replaced-cluster-is-not-found.md)
- [A stop gave up while WAL was being saved](a-stop-gave-up-while-wal-was-being-saved.md)
- [An earlier extension's resent commit undid a later `DELETE`](an-earlier-extensions-commit-undid-a-delete.md)
- [The Python client applied a thread's repeat twice](python-applied-a-threads-repeat-twice.md)
- [The Python client hung after a fork](python-hung-after-a-fork.md)
- [The Python client never heard a slow controller](python-never-heard-a-slow-controller.md)
- [The upgrade reported a former cluster's name as lost](the-upgrade-reported-a-former-clusters-name.md)

## Wrong bytes or lost data

| Fixed in | Bug |
|---|---|
| 91a7d56 | A server's redirect dropped the incarnation and generation, so a request for a deleted tenant reached the next one of that name. |
| 333290b | A client with a stale route read a replaced owner's lost log, at a position that the new owner had made durable. |
| 0b87b12 | A controller restored from a backup that was taken during a deletion deleted the next tenant of that name. |
| 0b87b12 | A controller restored from a backup answered `no_such_tenant` for a later tenant of a name that it knew. |
| 0c55947 | Only the controller kept an old deletion off a later tenant, and not if its second read of the index failed. A deletion that spared one reported success. |
| ec85964 | A controller restored from a backup vouched for a replaced owner that was cut off from the store, and a read at a bare durable position got its lost log. |
| a0e5f7c | A sweep could delete layers that readers of an earlier attachment still held. |
| 5f3dd02 | After a forced move, a SQLite connection that only read stayed at the old server, and never saw a later commit. |

## Rights that reached too far, and failures that were hidden

| Bug | Regression test |
|---|---|
| Under retention by positions, a token to write erased all history by appending far ahead. | `a_writer_that_appends_far_ahead_erases_no_history` |
| A token to write ended a tenant's log for good with an entry at the last position. | `a_writer_cannot_use_up_the_positions_of_a_log` |
| A server ran on after a panic. The records of an append that had panicked became durable, and a tenant whose flush had panicked took log for ever and saved none. | `a_panic_in_a_task_aborts_every_role` |
| A log line that could not be written, as on a full disk, made the task that logged it panic. | `a_role_whose_log_cannot_be_written_serves_on` |
| Connections whose token had expired kept their places, and so locked out the tenant's other clients. | `connections_whose_token_has_expired_give_up_their_places` |
| A valid token to read could take all of its tenant's connections, and lock out the writer. | `a_tenants_readers_cannot_take_the_places_of_its_writer` |
| A token to read could spend its tenant's memory for waiting appends with watches, and have the writer's appends refused. | `a_tenants_readers_cannot_spend_its_writers_share_of_memory_by_watching` |
| A token to read had a quiet, healthy server failed over, by reporting that it could not reach it. | `a_false_report_moves_its_own_tenant_and_leaves_the_server_and_the_others_alone` |
| Such reports about the survivors kept a frozen server from being failed over. | `false_reports_about_every_survivor_do_not_hold_up_a_failover` |
| A controller, a server or an emulator without keys obeyed cross-site requests and rebound host names, so a web page could raise a horizon or delete a tenant. | `no_role_obeys_a_page_of_another_site_or_a_rebound_name` |
| A process that was restarted at once after `kill -9` could exit, because its predecessor still held the port or the directory. | `a_role_waits_for_the_directory_and_the_port_of_a_process_that_is_ending` |
| `docs/operations.md` did not say how to set up, back up or restore etcd, nor that a server's clock must be near the store's. | None, since only the document changed: see [etcd](../../docs/operating/etcd.md) and [Clocks](../../docs/operating/deployment.md#clocks). |

## Requests that outlived their leader

[The design](../exact-deletion.md) has its own page.

| Bug | Regression test |
|---|---|
| **Lost data.** The controller saved a request to delete. Restored from a backup, the request deleted a later tenant of the name, and its objects were purged. | `a_backup_from_the_middle_of_a_deletion_deletes_no_tenant_that_was_made_afterwards` |
| **Lost data.** A former leader's order to delete could still land after the next leader had confirmed the tenant's route. | `a_tombstone_from_a_forgotten_term_that_is_on_its_way_cannot_land_after_a_confirmed_route` |
| **Lost history.** The controller saved a request to create. Restored from a backup, the request brought a deleted name back with its old retention, and a creation that asked for a longer one succeeded without changing it. | `a_backup_from_the_middle_of_a_creation_does_not_bring_the_deleted_tenant_back` |
| A former leader's order to create could replace the tombstone of a later deletion. | `a_creation_does_not_replace_a_tombstone_that_its_sender_never_saw` |
| Just after a restore, a redirect named the incarnation of an old record, and the owner answered `no_such_tenant` for a living tenant. A deletion of the living tenant got `conflict`, and a move to a server that had yet to register got `invalid`. | `an_unconfirmed_record_leads_to_no_final_refusal`, `a_restored_controller_deletes_the_tenant_that_has_the_name_now` |
| The Rust client took `no_such_tenant` after any retry for a deletion that had succeeded. If a restart had dropped a creation, no tombstone was written, and the creation could land afterwards. The client now does so only if it has seen the tenant. | `a_delete_that_never_saw_the_tenant_does_not_succeed_on_a_retry` |
| The Rust client stored a route and whether it was confirmed in two steps. Between them, another thread could take an unconfirmed route for a confirmed one, and bind a handle to a deleted tenant. One lock now covers both. | `an_unconfirmed_route_is_never_seen_with_the_confirmation…` (`client`), whose waker runs between the two steps |

## Work that stopped for good

| Fixed in | Bug |
|---|---|
| d64e04e | A tenant with two stuck uploads held all the memory for uploads, and no other tenant's log became durable. |
| d9b04d6 | With deltas of sizes that were never similar, the planner had nothing to do while ingest waited for it. |
| 330e550 | A layer that was damaged in the store failed every compaction above it, until the tenant took no more log. |
| 7d65ea0 | A connection's own waiting reads could get the append that they waited for refused. |
| 231c287 | A thread's `io_uring` outlived the task that served it, and reads then waited for ever. |
| d0171f2 | Once the cache's directories were erased, every write to the disk failed until a restart. |
| 2203063 | Reads that waited for log filled the memory for waiting requests, and so shut out the appends that they waited for. |
| af35ccf | After an outage, a steady stream of readers each gave up just before its turn, so no read was ever sent again. |
| ea320ce | Refused reads started disk reads and dropped them, and the disk's turns passed through threads that were busy refusing. |
| 09574de | A controller restored from a backup that was taken during a creation answered `no_such_tenant` for that tenant, which stopped its writer. |
| 09574de | A restored controller refused for good to create a name again that its records took for living. |
| 09574de | A client took an old route, to an earlier tenant of the name, for proof that its own was gone, and never looked again. |
| 7a76a52 | A controller that had lost its records called a server `invalid` until that had registered again. |

## Cached pages that nothing checked

No wrong answer was seen. [Its own page](../checking-the-page-cache.md) has the design.

| Bug | Regression test |
|---|---|
| A cached page or block had no checksum, so a flipped bit was served, and could become a durable image. | `an_item_with_any_flipped_bit_is_dropped_and_counted_even_after_an_append` |
| Snapshots and cuts made durable images from cached pages that were never compared with the layers. | `a_snapshot_of_wrong_pages_is_dropped…`, `a_sampled_cut_of_a_wrong_page…` |
| Four races that were planted in the page cache passed every test. | `interleavings::page_cache`, as `scripts/plant-races` shows |

## From the stampede test on busy cores

[Its own page](../stampede-test.md) has the traces. Neither bug changes an answer.

| Bug | Regression test |
|---|---|
| An eviction dropped a layer between the moment when a read got its table and the moment when it asked for its block, so a layer that had been downloaded for a stampede was fetched again. | `a_read_that_resumes_after_its_stampede_and_an_eviction_fetches_nothing_again` |
| A thread that had to share its core refused part of a short burst of reads with `overloaded`. | `a_thread_that_gets_a_tenth_of_its_core_queues_a_burst_and_still_refuses_a_flood` |

## Limits that did not hold

| Fixed in | Bug |
|---|---|
| b15d8fc | Only a commit woke the sweeper, so the uploads of a compaction that kept failing piled up. |
| 482555f | A merge across intervals counted intervals and not strata, and so passed the limit on a job's inputs. |
| 81c5ece | A file that could not be unlinked gave its space back, and was never tried again. |
| 04772f3 | After a restart, the files of tenants that had gone elsewhere were kept as eagerly as any other. |
| 6774a44 | Two flooding connections took the whole budget for requests, and every read that had to wait was refused. |
| f2f8a51 | Answers that a client did not take were not charged to the budget. |
| fdcc3d7 | The requests of a client that had gone kept their memory for as long as they had asked to wait. |
| 67309dc | Idle connections could take every descriptor, leaving none for the disk or the store. |
| 8fa9b9e | On a busy machine the job that cut chains fell behind, and reads applied thousands of records. |
| 81aaa7d | A tenant that memory pressure had just flushed was flushed again by its timer, which took the bill over its budget. |
| 3c53d55 | A stampede that arrived in page order passed for a scan: 15 requests for a layer of three extents. |
| 319f89b | In an outage, each read that was served ended the pause of the refused ones, which then retried without rest. |
| 3561161 | Time spent on a silent connection counted towards a read's pause, so a lost tenant's reads retried with no gap. |
| 2306892 | The connections that a power loss left open each failed a probe, so a server that was back at once was failed over. |
| 9a5333a | An index with a good checksum could give a layer any size, which overflowed a sum and hung the listing of layers. |
| c323ba2 | On a fresh machine, whose logins may open 1,024 files, the tests that run clusters side by side ran out. |
| ff77c5c | A server that had come back empty was given every tenant of the next one to fail. |
| 045336a | Under overload, a calm tenant whose name had the same counter as a noisy one's was refused as often. |
| ede3184 | A server that took no log gave memory back at 4 MB a second, however far it was over its budget. |
| 3a2782c | To see whether its pages were kept, compaction listed all of a tenant's, outside every budget. Small records can name millions in a delta. |
| 3c0c272 | Linux maps the holes in a huge page again: in a small trial, all of 6 MB within 11 s. Chunks that had been given back would then pass for another part's memory, and the cache would keep shrinking for them. We have not seen that in a server. |

## Bytes that nothing checked, and indexes that nothing could read

[The store verifies every upload](../upload-checksums.md) has the design.

| Bug | Regression test |
|---|---|
| An upload with one flipped bit was reported durable. That lost a layer, or with the index the whole tenant. | `a_garbled_put_or_part_is_refused_by_the_store_and_sent_again` |
| A layer whose bytes changed in memory between its writer and its upload was stored as it was. | `bytes_that_changed_after_the_layer_was_written_are_not_uploaded` |
| An append that was garbled between client and server was ingested and served until its writer saw the marks. An append can now carry the digest that it must reach, in a new kind of frame, so that earlier clients keep working. | `an_append_that_was_garbled_in_transit_is_refused_and_can_be_sent_again` |
| A sound layer was called `corrupt` when two replies in a row were garbled in the same way. | `a_sound_layer_is_not_corrupt_even_if_every_reply_is_garbled_in_the_same_way` |
| The same could happen to an index after three replies, and three garbled replies made a good heat map read as an empty one. | `a_sound_index_or_heat_map_is_unavailable_and_not_corrupt_however_it_is_garbled` |
| A completion that the store refused with `InvalidPart` was sent again for ever. | `the_store_holds_each_part_and_the_completion_to_their_checksums` |
| A commit could write a chunk above the 64 MiB that an attach would read. | `a_stratum_whose_chunk_is_larger_than_any_root_can_be_attached` |
| A commit did not check the decoder's other limits either. | `an_edit_that_the_decoder_would_refuse_is_not_committed` |
| A tiny `layer_bytes` gave one stratum a layer, and so a PUT, for every page or two. | `a_tenant_that_asks_for_tiny_layers_gets_a_bounded_number_of_them_in_a_stratum` |

## Found by the 30-minute history check, or by reading after it

Two of its three events had been mended meanwhile, by f84dc48 and cd1e5eb below.

| Fixed in | Bug | Its test begins |
|---|---|---|
| c7a73ce | A deleted tenant's former owner that registered *while* a creation waited was still taken for the new tenant. | `a_create_is_not_answered_from`, `a_create_goes_on` |
| c7a73ce | A move to such an owner was confirmed on its word. | `a_move_to_the_claimant` |
| c7a73ce | An unchecked record of an earlier tenant got an HTTP request for a later one refused as `no_such_tenant`. | `a_claim_denies_no_later` |
| c7a73ce | An old record of a creation made a deletion take its own tenant for a later one, and refuse. | `an_old_record_of_a_create` |
| a4ad1f2 | When no other server was well, a drained one was given new tenants and those of failed servers. | `a_drained_server_` |
| a4ad1f2 | A move that was being prepared while its target was drained still ended there. | `a_move_that_was_being_prepared` |
| a4ad1f2 | A controller that had lost its records refused a drain for good, before the other servers had registered. | `nor_that_a_server_is_the_last` |

## Found by the simulation

| Fixed in | Bug | Its test begins |
|---|---|---|
| 9493fb1, 5ef586a | **Lost data.** A deletion named no incarnation. One that its client had given up and repeated could arrive late, and delete the next tenant of that name. | `a_delete_that_comes_late`, `every_attempt_at_a_delete` |
| 63ac5ae | A heartbeat that was sent before a change of leader and came late confirmed the routes of a replaced owner. | `a_heartbeat_from_before` |
| 6dbb27d | A former leader's attach arrived after the server had registered with the next, whose route then kept naming the replaced owner. | `an_attach_from_a_forgotten` |
| 0d8c1fb | A server left attaches that were under way out of its registration. A controller on old records never heard of them, and went on vouching for the replaced owner. | [Replaced](#an-attach-that-outlived-its-leader) |
| f84dc48 | A controller on old records confirmed a creation with the state of the deleted tenant, which a former owner still held. | `a_restored_controller_takes_no` |
| cd1e5eb | Tenants' records are saved before servers'. After a term that ended between the two, a living tenant was `no_such_tenant`. | `a_tenant_whose_servers_record` |
| da7e4b1 | A local copy was lost before its upload. A reader who came after the commit joined a fetch from before it, and was told `corrupt`. | `a_fetch_from_before` |
| e1fe7ff | The server that was listing the bucket lost power and was back at once. No name could be created or denied until the call failed: ten minutes in the simulation, which has no TCP keepalive. | `a_listing_of_the_bucket` |

## A writer that never recovered

At `7e17198` the recorded-history test failed on two cores: one writer had not saved its log two minutes
after the faults ended. Of 30 copies run at once, two stuck likewise, with every tenant served and durable
and one client still calling one server. No byte was wrong.

The client kept for ever the highest generation that it had seen in a route. A route can name one that is
about to attach. If the controller is then restored from a backup, that generation never comes, and the
true owner refuses the client for good. Now only a server's answer is remembered for good. We found this by
reading, and did not see the stuck clients' state. Our first guess, a loss that a restored controller
ignored, was a real bug too (`fa0ec8d`), but not this one.

## A move that was answered too early

`an_owner_that_handed_a_tenant_over_sends_its_clients_on` failed once under load. A move was answered as soon as
the new owner served, and the former one could be asked before its detach had arrived. Its bytes were right.
A move now waits up to 2 s for that detach. We found the cause by reading. `a_move_is_not_answered_while_its_detach…` fails without the wait.

## An attach from a forgotten term

Seed 298729390001975 of the simulation failed at 7b8b6c5. A leader gave a tenant to a server that was cut off, and then
the records were lost. The server registered with the next leader, holding nothing, and attached the tenant 170 ms later,
when the old leader's call arrived. Nobody told the new leader, so its route still named the replaced owner, which was
idle and never looked at the index again. No byte was wrong.

An attach now names the registration that it follows, as a heartbeat does, and the server refuses one that names another.
The server could have obeyed and registered again, but that would replace an owner whose route had been confirmed. The
price of refusing is that a new leader's attaches wait until the server has registered with it, about one heartbeat.
`an_attach_from_a_forgotten_term` keeps the call back in a relay, and delivers it after the controller has been wiped.
It has since moved to a relay that other tests share, and a review found every assertion kept.
Without the refusal it fails. The seed passes too, but that proves little, since a change of code changes what a seed does.

## A detach or a deletion from a forgotten term

We then kept those two calls back in the same way, in `promises/forgotten.rs`. All five new tests failed. The simulation had
met none of these in 100,000 seeds.

| Bug | Now | Its test has |
|---|---|---|
| **Lost data.** A deletion meant every incarnation up to the record's generation, which may never have reached the index. After the records were lost that number was given out again, and the late call deleted the next tenant of the name. | It names an incarnation that the index has had. | `spares_the_next_tenant` |
| **Lost data.** The same, for the deletion of a tenant that was still being created. | It names 0 first, and then the incarnation that the server finds. | `what_was_never_created` |
| A deletion that was never confirmed took effect after the next leader had vouched for the tenant, and more log had been saved. | It names a registration, as an attach does. | `is_refused_by_a_server` |
| A deletion that was under way ended the attachment and told nobody. The name was then neither served nor denied. | The server reports that generation as lost. | `that_was_under_way` |
| A late detach ended a later tenant's attachment, which stayed unserved. | The same. | `a_detach_from` |

Naming the registration would not have mended the first two: a server that is cut off has heard of no new leader.
A review of the fix by someone else found nothing to change.

That left two gaps, both known from reading. An unconfirmed deletion could still reach its own tenant through such a server,
and a saved record of a deletion could doom a later tenant. [Exact deletion](#requests-that-outlived-their-leader) has since closed both.

## From a review of the work on floods

All were found by reading, and none changes an answer.

| Bug | Now | Test |
|---|---|---|
| A connection that is seldom used looked like a queue, so a reader that never slept could refuse calm tenants. | Only a socket that was left with more in it counts. | `a_flooded_connection_brings_a_cap…` |
| A client did not report a lost server that it knew only through a flood's connections. | It does. A retry can still wait 2 s more on an idle connection. | `a_server_that_is_known_only_through_a_floods…` |
| Without root, the threads that write kept neither their priority nor their short turns. | They never ask to rise, with root or without. | None |
| A snapshot stayed in memory through an outage that began after its flush. | It has a minute. | None |

The same review found that the tests of snapshots no longer needed the hold, and tried no eviction. They now do, and one fails without the hold.

## An attach that outlived its leader

Two long runs of the history check failed with `a replaced owner was vouched for`, both just after a lone controller had lost its records. No page was
wrong and nothing durable was lost. But a client that reads at a bare position above the durable one trusts such a route.

- `scripts/check-promises 1800 2876846989`, at `27ac77b`, once.
- `scripts/check-promises 1200 4096939259`, at `a3e1fb2`, 36 times for 11 tenants within two seconds.

The logs of the first show the cause. A leader gave a tenant to a server that could not reach the store, and was wiped. The former owner found its own generation in the
index, so the next leader vouched for it. Then the store answered, the attach went through, and clients that had the old leader's route were served in the higher generation.
That server told the new leader 1.3 s later. `0d8c1fb` had made sure that it would, and we had taken "soon" for "first". We did not trace the second run as far.

| Mend | Why not |
|---|---|
| Report attaches that are under way when registering | A server that is cut off registers with nobody. |
| The new leader waits before it vouches | A commit can be late without bound. |
| The new leader writes its term into every index | Terms are lost with the records, and it costs a write for each tenant. |
| **An attach serves only if its leader outlasts the commit** | Chosen. |

After its commit an attach asks for a heartbeat at once, and waits until one is accepted. Any later leader then begins after the commit, and its look at the index sees it. A
server that finds a new leader calls off what is under way, and is ordered again if that leader wants it. The price is one round trip an attach, and that a tenant whose leader
dies in that moment waits for the next.

`a_restored_controller_learns…` demanded that the forgotten move take effect, which nothing promises. Two tests in `promises/backup.rs` replace it. They demand that
its generation never answers ahead of a confirmed route, and that the route follows the index. Both fail without the mend.

A review by someone else found one hole. An attach that had been called off, and got no turn until the next leader had accepted a heartbeat, took that for its leave. A request
that was waiting for it was then handed the ended attachment. It now looks again after its leave, and `an_attach_that_was_called_off…` fails without that.
The two new tests would also have passed if the late commit had never landed, and now demand that it did. They ask less than the old one in one way, since the system now does less:
the route follows the index when the fenced owner next commits, and not by itself. Until then no higher generation has answered, so that owner's answers are right.
[The simulation](../simulation.md#routes) now finds this bug too.

## From power cuts while files are reused

The simulation found both as soon as it [wrote over evicted files](../simulation.md#files-that-are-written-over). Neither changes an answer.

| Bug | Now | Seeds of 100,000 |
|---|---|--:|
| A spare grew, and a power cut gave it its old name back. A restart takes sizes from names, so the disk passed its budget. | The spare's directory is synced before it is written over. | 3 |
| A large read of a file that ended early went on from where it had ended, which direct I/O refuses. A shortened spare under its old name is such a file. | Each piece is read at its own offset. | 21 |

The first costs one more sync for each file that is reused. We could have reused only files that need not grow, but that would bring discards back.
We could have looked at every file's length, but that would slow a restart.

## From a review of sparing the disk

None changes an answer.

| Bug | Now | Test |
|---|---|---|
| If the sync of a spare's directory failed, the spare was created anew where it lay. That only empties a file, so it could still grow and get its old name back. The simulated disk makes a new file there, and so could not show it. | It is unlinked first. | `an_evicted_file_is_not_written_over_while…` |
| A sample of the reads of kept pages counts as use of their layers. It also used up the stray reads that a spared extent is allowed, so for a busy tenant the first real one downloaded the extent. | Reads that memory answers leave the allowance alone. | `a_spared_extent_is_downloaded_for_many_reads…` |
| Spared images also made the old layers that they share slow to return to the disk. | Only new layers are marked. | none |

## From a review of the clients

| Bug | Now | Test |
|---|---|---|
| **Wrong bytes.** The Rust client skipped the route check for a bare position at or below the end of its own last append. That number outlived its generation and its incarnation, so a replaced owner's log was returned at a position that the new owner had made durable. Keeping the generation with the number would not have been enough: the client's own log can be the one that was replaced. | The exception is gone. Every answer above durable at a bare position is checked with the controller. | `a_client_that_wrote_…` (three tests in `promises/fencing.rs`) |
| **Wrong bytes.** A new handle started from its client's cached route, and bound itself to a deleted tenant whose server had not heard of the deletion. | A handle has the controller confirm its incarnation before its first read at a bare position. | `a_new_handle_never_gets_a_deleted_tenants_pages…` |
| **A hang.** A read waited at a replaced owner that was cut off from the store. The server's fetch had four attempts of 2, 4, 8 and 16 s, after an unbounded wait for a connection, and the read did not notice the end of its attachment. The client looked the route up only after a refusal, and the server answered its pings. | The client checks the route every second while a read is unanswered. The server refuses a read after 10 s of waiting for storage (or `wait_ms`, if that is longer), and within a second of a detach. | `a_read_that_a_replaced_owner_never_answers…`, `a_read_that_waits_for_a_silent_store…` (two tests) |
| The Python client started from an unconfirmed route, which may be a deleted tenant's. It read an earlier incarnation's position in the present one, skipped the route check for generation 0, and took a route to an earlier incarnation for proof that its own tenant was gone. | It follows rules 2 and 3 of the protocol in all four cases. | `it_takes_no_route_or_position_of_an_earlier_incarnation…` |

## From requests that are valid and slow

None changes an answer, but each let one tenant stop the others. The tests are in `tenant` unless they name another
crate, and count work instead of timing it.

| Bug | Now | Test |
|---|---|---|
| One append of 63 MiB to one page stopped every tenant's reads for 18 to 30 s. It was parsed, inserted and cut in one step under the log's lock, which a flush request takes on a reader's thread. | An append works in batches and yields between them. The log's lock is held only to begin it and to publish it. | `a_huge_append_of_any_shape…`, `an_append_that_is_half_inserted…` |
| Each cut walked the page's versions from the newest, so the cuts of one append took quadratic time. | A page's versions form a skip list. | `finding_a_position_among_a_million_versions…` |
| A small append could complete hundreds of long chains, and cut them all on a reader's thread. | It cuts for one time slice, and leaves the rest to the background job. | `a_small_append_that_completes_many_long_chains…` |
| A read of 256 pages applied up to 28,000 records without yielding. | The pages of a read share one time slice. | `a_read_of_the_most_pages…` |
| A chain that had not been cut, because it lay in one entry or its base was in the store, was applied in one step, and all its blocks were held at once. | It is applied in time slices, with about 128 blocks in memory. | `a_chain_that_was_saved_uncut…`, `a_page_that_is_kept_below_an_uncut_chain…` |
| A record of 13 bytes can cause a cut of 8 KB, and nothing bounded the memory that the cuts of one append took. | Cuts add at most a quarter of the memory for log to a layer. | `the_cuts_of_one_append_take_at_most…` |
| One cold read decoded 40 tables of 131,072 runs in a row on a reader's thread. They compress so well that their stored size had passed for small. | A table is judged by its size before compression, and a tenant decodes a few at a time. | `a_burst_of_one_tenants_tables…` (`cache`) |
| A JSON append of 96 MiB was decoded on a thread that also serves every tenant's HTTP requests, flushes and downloads. A listing of layers was encoded there too. | Above 256 KiB, that work runs on a thread for blocking calls. | `only_work_on_much_json_leaves_the_thread` (`server`) |
| The allocator cleared a slab of 32 MiB under the chunk pool's lock, and every tenant's append waited up to 140 ms. | The pool maps its slabs directly. | `growing_the_pool_touches_none…` (`memory`) |
| A flush of tiny layers never yielded, because each layer ended before it had the bytes of a turn. An eviction started a task for each of the tenant's layers at once. | A flush yields after each layer, and an eviction takes 64 layers at a time. | `a_thousand_tiny_layers_are_flushed_and_evicted…` |
| One cold read started fetches of thousands of layers at once. | A read loads from at most 256 layers at once. | `a_cold_read_that_needs_a_thousand_layers…` |
| A read that wanted the tables of 256 small layers downloaded those whole, up to 125 MB at once. | A tenant has 8 MiB of such downloads in flight. Its other reads ask for their ranges. | `a_tenant_that_needs_the_tables_of_many…` (`cache`) |
| A tenant's turn at the store allowed eight requests of any size, whose connections then received megabytes. | A request counts with its reply. | `a_tenant_sends_fewer_requests_in_a_turn…` (`remote`) |
| On two cores, 16 threads that created tiny files took the cores from the two background threads. | There are two such threads for each background thread, from 4 to 16. | None |
| Retiring a memtable copied chains of megabytes for the record cache, which then dropped them. | The copy stops at the size that no item would keep. | `only_the_start_of_a_chain…` |
| One commit could collect 512 strata of 4,096 layers. The deleter released all of a commit's layers in one step, and a sweep judged all of a tenant's objects in one. | A collection ends at the first image after 4,096 layers. The deleter and the sweep yield. | `one_collection_of_wide_strata…`, `a_thousand_dropped_layers…` (`remote`). None for the sweep. |
| A flush of tiny layers checked, signed and sent many of them in one turn of a background thread. | A tenant's uploads take turns, as its reads of the store do. | `a_burst_of_one_tenants_uploads…` (`remote`) |
| While readers filled a core, each yield of a background thread kept it and its queue of tasks waiting for 14 ms or more. | After a yield of over 5 ms, the thread does not yield its core for 100 ms. | `only_a_long_yield_pauses_yielding`, for the rule alone |

## From the simulation's overload runs

| Bug | Now | Test |
|---|---|---|
| After a pause of over 2 s, the retry budget released the backlog newest first. The read watermark followed the newer reads, the page cache moved on, and the older reads of hot pages needed about five disk reads each. | Retries get their tokens oldest first. | `a_backlog_of_retries_serves_its_oldest_read…` (`client`) |
| A flush waited up to 1 s for cuts of long chains, whose disk reads were queued behind those of readers. | A flush does not wait for cuts while the disk is busy. | The rule *Isolation* of the simulation, first at seed 80,399, and `a_flush_does_not_wait_for_cuts…` |

## From the history check after the serving path was redesigned

| Bug | Now | Test |
|---|---|---|
| The controller's records were wiped while a server was cut off for 8 s. A request to fill that server was refused for good as `invalid`, 50 ms before it registered, because the controller took 6 s of silence to mean that there was no such server. | A fill of a server that has not registered is always refused as `unavailable`, which is retried. | `a_fill_waits_for_a_server_however_late_it_registers` (`controller`) |
| The same happened to a drain, a removal, a move or a creation that named such a server. A drain whose only possible successor was cut off got a final `conflict`. | All are `unavailable`, with a message that says why. The 6 s and their flag `--registration-ms` are gone, since no length of silence proves that a server does not exist. The command line gives up on a mistyped number after 5 s. | `a_server_that_has_not_registered_causes_no_final_refusal…` (`controller`) |
| The Rust client's calls to a server were `invalid` at once if the controller did not list that server. | They are retried until their deadline. | `a_call_to_a_server_waits_until_the_controller_lists…` (`client`) |

## From a review of the queue for the disk

Both were found by reading, before the queue was merged. Neither changes an answer.

| Bug | Now | Test |
|---|---|---|
| **A hang.** A read in a tenant's queue for the disk expired only in that queue's turn, and a disk that had stopped answering gave no turns. | The wait for a turn ends after 1 s, and [now after 250 ms](queued-reads-were-refused-late.md). | `all_the_reads_that_have_expired_in_the_queue…` and `reads_that_are_queued_for_a_disk_that_hangs_are_refused…` (`server`), on a ring whose files are pipes. By hand, the `blkio` controller stopped a server's disk under 200 reads of 15 pages. Before the fix 173 had no answer for 30 s, until the disk came back. With the fix all 200 were refused within 15 s. |
| Refusing an expired read used up a turn, and expired reads go first. A tenant with two connections on one read thread could then get only refusals, for as long as other tenants kept the disk busy. | A refusal keeps the turn. | `all_the_reads_that_have_expired_in_the_queue…` (`server`), for the rule. The starvation itself was not reproduced. |

## In the benchmark tool

| Bug | Now | Test |
|---|---|---|
| Setup took a failed scrape of a server's metrics to mean that the server had written all its layers to its disk, so the phases could start beside those writes. | Setup scrapes again, and fails after five minutes. | `a_failed_scrape_does_not_end_the_wait_for_disk_writes` (`bench`) |

## In a test

- [The replica's test raced with a heartbeat](the-replicas-test-raced-with-a-heartbeat.md)
- [The simulation's last reads can ask too much](the-simulations-last-reads-can-ask-too-much.md) (open)
- [Three tests left an order open](three-tests-left-an-order-open.md)

`a_large_answer_over_http_is_charged_until_it_is_taken` failed now and then. It left pipelined answers untaken, and waited for the server
to hold one. But at 9 of 96 points where the socket was seen to fill, the server held no answer, and so rightly charged none. The
test now takes a little whenever it sees no charge, which moves that point. Its demands and its time limit are the same.

| Bug | Now | Test |
|---|---|---|
| The test of retention by position allowed 120 pages in the bucket, and reached that in 1 of 4,000 runs on a busy machine. Its writer raced with the disk's real threads. When a compaction was late, one image covered 26 deltas, and expired deltas wait for the horizon to reach the next image unless they are more than twice what is retained. The server was right. | The test's disk runs on the test's own thread. The same bound is checked at 13 lengths of log, which leave 60 to 80 pages. A second test makes compaction late on purpose, which leaves up to 161, and checks the planner's own bound. | `retention_by_position_trails…`, `a_late_compaction_leaves…` (`tenant`) |

`a_client_that_wrote_in_an_earlier_generation…` kills a server and demands that its unsaved log is
gone. That log is larger than a layer, so the server set out to save it unasked, and the kill raced
with the commit. A model's review of the tests found this by delaying their steps at random. The
server is now cut off from the store until it has been killed. The workload and the demands are the
same.

`every_read_is_exact_with_a_cache_far_smaller_than_the_pages` once had 494 hits, where it demands over 500. Every answer was exact. Its
disk ran on real threads, whose order decided what was cached, so one seed gave anything from 666 to 1,330 hits. The disk now
runs on the test's own thread. With the same seeds, workload and bound, every run has the same 1,799, 1,814 and 1,338 hits.
