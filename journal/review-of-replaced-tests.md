# A review of the tests that the redesign replaced

Numbered indexes, short leases, entry times and the second wire version replaced many fault tests,
and each author judged their own replacements. A model that had written none of them compared the
tests before and after the redesign. Of 1,903 tests, 1,235 were unchanged, 288 had another body, and
380 names were gone. It compared changed tests line by line. It matched the missing names with the
new ones, and read a missing test only if it had no evident successor. It also ported the scripts
that had shown earlier losses from outside, and ran them against a release build.

## Coverage that had been lost

The first guess was that the losses would be among the deleted tests. But several tests were intact
and had stopped testing anything: they hold or count requests under `objects/`, and their layers
are now inline, under `index/`. A test that holds a request should wait until one has been held.

| Test | What was wrong | Now |
|---|---|---|
| `an_empty_disk_is_warmed_unasked…` | It ignored reads of `index/`, so no restart could fail it. | It counts reads of inline layers. |
| `a_tenants_waiting_reads…`, and two in `scale/clients.rs` | Their holds caught nothing. | They hold the layer, and wait for that. |
| `no_room` | The tenant had become empty, and its purge was not checked. | It has layers, and they must go. |
| The fuzz target `index` | A sweep could fail in any way. | It may fail only as `corrupt`, since the layers are not stored. |
| `deltas_under_a_damaged_one…` | It ran only with inline layers off. | It runs both ways. |
| Two expected failures, in which deletions waited for another tenant's index | They were deleted without a successor. The bug is gone, since the deleter reads no index. | `no_deletion_waits_for_an_index…` |

One test failed by a fault of the client library: `a_replica_that_lacks_a_reported_commit…`. An HTTP
call to a dead owner was `unavailable` until its deadline, although the controller called the tenant
`corrupt`. The client asked the controller only after `moved`, or a failure of the binary protocol.
It now does so after any retryable failure.

## A loss that had come back

A small tenant has only inline layers. If somebody removed all of `index/TENANT/` and no receipt was
left, the name counted as free, and a new tenant reused its keys. `scrub` called such a bucket sound,
and its test of that had been dropped. The name key remained, but an interrupted creation leaves one
too. The first port of the two scripts that show this compacted the tenant, which hid the fault.

It could have been left to assumption A below, but the former design noticed it. So the name key is
now rewritten once the first index exists. That comes before the first tenant's commit, and costs a
new name one more PUT and round trip. Sent beside the commit it would cost no time, but a crash could
leave a tenant without it. A reader that finds the new kind lists the indexes again, since a creation
may have overtaken its first listing. No model covers this; three tests do
(`rule_10_a_name_that_has_lost…`, `rule_10_a_creation_between…`, `it_finds_the_lost_indexes…`).

## Two faults of the new controller

**A removed server could join again** without a restart, if it was frozen and the records had been
restored from before its run. [That is fixed](bugs/removed-server-joined-again.md#the-second-fix), and
its two tests are back.

**Unanswered heads held up the scan.** After the records were lost, 200 heads that the store did not
answer for kept 20 sound tenants from all being listed for over 120 s, and for 56 s in a second run.
The former controller took 53 s. The leader sent one server up to 256 reads of heads at once, and that
server had 132 connections for indexes. Each request of a sound tenant's read and attach then waited
for a round of timeouts, which double.

Now a server gets 64 such reads at once, apart from other calls. One that takes 2 s is dropped, and is
repeated in a queue of 16 with twice the time. A narrower queue alone would have been filled by the
hung heads. The price is that a large, sound bucket is read with a quarter of the concurrency, which
was not measured. With a scripted server, `sound_tenants_are_listed_beside_200_heads…` passes in
under 10 s, and without the fix it fails at its limit of 50 s.

## What is weaker than before

- **An owner goes on reporting commits after its last indexes were removed.** An inline layer that
  was in one of them is `corrupt` at its next cold read.
- A tenant that commits every second may have 64 layers, where the test allowed 32. At this review
  the test of a trickling page allowed 256 records with default settings, although 128 are promised.
- The simulation excuses stale routes and answers, and makes listings atomic, once a monotonic clock
  has stood still. The protocol now assumes that none does.

## What is as strict

- **[The independent check](independent-check.md)** keeps its faults, workloads and limits, apart
  from the promises that changed. It adds faults and planted lies. Its split into modules changed no
  comparison and no limit, by a comparison of syntax trees. The three corrections that its page
  lists follow from rule 9, from the cache of libfaketime, and from the changed promise on lost heads.
- **The judges** of the simulation and the history check changed only with the promises on times,
  on old indexes, and on routes during a deletion's last flush. The history check's late deletions
  do not include those of indexes, but the independent check's do.
- **Eleven other engine tests run without inline layers.** With them on, eight fail as they set up
  their situation, and three assume that the planner sees each flush. `inline_layers.rs` and
  `crash.rs` cover inline commits.
- **The corrected tests in `promises/garbled.rs`** had measured an answer whose length varies, and
  had left the space after `Host:` out of that header.
- The tests of floors, origins, seals, tickets and the dating of commits went with those mechanisms.

## Later changes to tests

Another model, which had written none of these changes, read them and did not run them. It found
none that loosens a limit or drops a check without a successor.

| Test | Change | Verdict |
|---|---|---|
| `rule_s4_a_head_check_fails…` | It removes the name key too before it creates the name again. | As strict. Its three assertions stand, and the last still meets another head of the same number. |
| The scrub's `it_checks_inline_layers…` | It no longer copies a name key to stand for an interrupted creation. | Stricter. That copy now means a loss, and `it_finds_the_lost_indexes…` scrubs a real interrupted creation. |
| `a_deleted_tenant_is_listed…` | It expects `incarnation`. | Stricter. It still compares the whole answer. |
| `a_forced_change_that_was_cut_short…` | It expects four indexes, not three. | As strict. Rule 15 attaches twice, and the nine later attaches may still add none. |
| `a_restart_among_many_files…` | The store's log replaces `waited_on_store`. | As strict on the bytes, and each layer must be fetched. It no longer checks that flag after the wipe. |
| `promises/forgotten.rs` | It waits for registrations, and keeps attaches back once it has the detach. | As strict. Only the setup changed. |
| `cli/append.rs` | It uses the new keys, and its mock controller passes on `corrupt`. | Its assertions stand. But a writer now needs the controller to hear `corrupt`, where the server's answer used to do. |
| `bench/catches.rs`, `cli/monitoring.rs` | The first spares a layer inside the head, and the second compacts before it deletes. | As strict. They expect the same failures, and cannot pass if nothing is deleted. |
| `warming.rs`, `replica.rs`, `floods.rs`, `clients.rs`, `cross_site.rs` | They count inline layers, wait for their holds, or pass the cluster's id. | As strict or stricter. |
| The emulator's holds | They let `PREFIX/.probe` pass. | Stricter, since a probe cannot stand for the request that a test waits for. |
| The simulation and the models | One fault and two models were added. | No judge or limit changed. A seed now draws other faults than it did. |
| The planted `expire-by-one-clock` | It now also starts the expiry by the server's clock. | It matches its description better, but is easier to catch. Nothing plants the loss of the index's own guard alone. |
| The simulation's demand that an evicted file is reused | It has moved to a test of its own, on 40 seeds that churn. | As strict. The ordinary seeds still run under the same judges. |
| Its demand that a compaction waited | Every wait counts, where a gauge was sampled. | It proves that the path ran, but is easier to meet, since a brief wait now counts. |
| `outrun_simulation.py`, `only_work_on_much_json…` | The first drops a seed whose fault is fixed, and the second uses a runtime with workers. | As strict. A seed that starts a thread still fails, but no test replays the dropped one. |

## The twenty known ways to lose data or get a wrong answer

These are the rows of the README's former table, in its order.

| Row | What went wrong | Passing test | What is left to an assumption |
|---|---|---|---|
| 1 | A restore deleted keys, and no floor survived. | `the_owners_directory_shows_a_rollback_of…` | A: **the row remains** if no receipt or later object survives. `a_whole_bucket_that_is_set_back…` is still expected to fail. |
| 2 | The only floor came late. | `a_late_receipt_shows_a_rollback_after…`, `a_note_that_comes_during_the_fortieth…` | A, until the receipt arrives |
| 3 | A second restore brought back an earlier tenant. | `an_earlier_tenant_that_is_brought_back_over…` | A, without a receipt |
| 4 | An earlier tenant was copied over a new one. | The same, and `a_stale_copy_over_the_bucket…` | A, without a receipt |
| 5 | A wrong, empty bucket was admitted. | `a_mistyped_server_is_refused_although…` | |
| 6 | A new cluster adopted another's tenants. | `a_new_cluster_is_refused_although…` | B |
| 7 | A deletion in flight removed restored layers. | `a_deletion_that_is_in_flight_cannot…` | A, for a restore by hand |
| 8 | Both clocks were behind. | `no_clock_of_a_server_or_the_store…` | C |
| 9 | Both clocks were ahead. | The same | C |
| 10 | A slow commit was misdated. | `no_time_is_wrong_or_refused_if…` | |
| 11 | The next owner's clocks were behind. | `no_clock_of_a_server_or_the_store…` | C |
| 12 | A clock was 4 s ahead, or an index was copied back. | The same, and `an_index_that_is_copied_back_makes…` | C |
| 13 | SQLite confirmed a commit on an old snapshot. | `nor_does_it_beside_two_plain_files`, `nor_does_it_with_a_persistent_journal` | D |
| 14 | A garbled append without a digest was saved. | `no_tenant_ingests_a_garbled_append_over_http…` | E: `a_plain_append_that_was_garbled…` is still expected to fail. |
| 15 | Late settings undid later ones. | `late_settings_that_went_straight…` | |
| 16 | A late deletion hit a restored tenant. | `a_late_deletion_spares_a_restored_tenant…` | F |
| 17 | A garbled HTTP answer was believed. | `no_garbled_byte_of_a_page…` | E |
| 18 | A garbled request switched checksums off. | `no_garbled_request_leaves…` | |
| 19 | Another tenant ingested a garbled append. | `no_tenant_ingests_an_append_whichever…` | E |
| 20 | A replica passed for the bucket. | `a_replica_is_refused_although…`, `the_endpoint_of_a_replica_cannot…` | G |

- **A.** Nobody else removes or changes keys in the live bucket.
- **B.** Two live clusters never have the same id, and a bucket is adopted only once its cluster has stopped.
- **C.** A time means the time on the clock that dated the entry. History from before the upgrade keeps its old stamps.
- **D.** No program sets SQLite's exclusive mode inside a write transaction.
- **E.** Plain HTTP without a CRC, as on loopback, is not garbled.
- **F.** A request that timed out may still be carried out, until the version that it names has changed.
- **G.** Each permitted endpoint leads to the one store, and monotonic clocks keep running.

## The scripts of earlier losses

Of 32 bugs with a script, 28 stayed fixed with only their setup ported. One of those now uses
`tidewell backup` in place of a copy by hand. Two asked that `lsn-at` go
by when an entry became durable. Their replacements keep the held commit, and demand the exact entry
for each time. The other two remove a tenant's indexes. They showed the loss above, and now hold.
If the name key is removed too, no key of such a tenant is left, and only a receipt shows the loss.

## The ported scripts

`git show 402a8d1c:journal/ported-bug-scripts.patch` prints the changes to the scripts and their
rigs.

The remaining scripts were ported later. Four needed more than new frames, keys and setup:

| Script | Change |
|---|---|
| `false_not_found.py` | A server now keeps valid credentials, so the role's credentials expire and the store refuses them. |
| `exclusive_stuck.py` | A commit of 70 MB now succeeds, so a limit on the tenant's size makes it fail. |
| `log_budget_shut_out.py` | One bulk append now waits for its upload, which is not counted as a hold. It also runs with two, and then demands a hold. |
| `deleted_tenant_stays…` | It compacts first, since a small layer is inline, and deletes without a grace period. |

A model that had written none of these four compared each with its original, and read what it printed
against `4f4b4526`. No verdict's rule has changed, and all four held.

| Change | Judgement |
|---|---|
| `false_not_found.py` | As strict about refusals. Its 25 s for the failover begin up to 4 s later after the loss of the bucket, which decided nothing, since the failover took 5 s of them. |
| `exclusive_stuck.py` | As strict. The commit must still fail, and it does so as `full`. |
| `log_budget_shut_out.py` | As strict in its verdict, but it no longer fills the limit on undurable WAL, because a server of 500 MB writes such appends straight to the store. It also held with 8,000 MB, where 328 MB were undurable. |
| `deleted_tenant_stays…` | Stricter, since the layer must first be seen in the bucket. That part does not run today: the server refuses to start and names the missing permission, which both versions accept. |
| `--second-purge-ms=1000` in the SQLite tests' rig | Stricter. It came with a new demand that no layer be left at the end of the lineage test, which is the only one there that purges. Purged parents are now also swept every second while their branches are read. |

## The tests that the bug fixes changed

A model that had written none of these changes read the edits to existing tests from `e71f5286` to
`7efb093f`, and the last four rows' edits from `152a20a0` to `e71f5286`. It ran no planted bug.

| Test | Verdict |
|---|---|
| The store's `a_write_is_stalled_until…` | **It had been deleted** with its file. It is back, in `stall_watch.rs`. |
| The planted `expire-by-one-clock` and `trust-own-appends` | **They no longer applied.** They now plant the same lines again. |
| [SQLite's tests of early commits](sqlite-confirms-only-durable-commits.md#the-tests-that-changed), and both banks | Stricter, since no confirmed commit may be lost. Those in `garbled.rs` and `tokens.rs` no longer resend a confirmed commit, as there is none to resend. |
| The controller's tests of rests after a stall | As strict about the new rule. `a_store_that_fails_one_tenants_requests…` succeeds the test of a stall that follows its tenant, and lets no server be blamed. |
| The simulation's operator and recovery | Stricter. Neither fills a server to help the cluster recover. |
| The settings after a restore, in the simulation and `bucket_watch.py`, and the test of wrong clocks | As strict. They demand exact values under new rules. |
| The writer's resends, and the cache's `an_attempt_that_hangs…` | As strict. The same log must arrive, and later writes must not wait. |
| Python's `an_entry_that_is_refused_as_full…` | It now drops the entry after `unavailable` and then `full`. That rests on a new rule of the server, which has its own test and which earlier servers lack. |
| `an_earlier_versions_backup…`, once an expected failure | **Narrower.** It passes only once an upgraded server has started, as its name says. |
| `wire.py`, `directed_load.py` | As strict. A buffer for each call replaces a shared one and its lock. |
| The planted `admit-any-bucket`, `trust-own-appends` and `saved-creation` | The first two plant the same bugs. The third also plants a way past the check of versions, which it had skipped before too. |
| The simulation's acceptance of `Unsaved` | Stricter. A failed last flush used to count as success, and now fails a run whose changes are all planned. |
| `bad_disk.rs`, once an expected failure | **Another demand.** Uncounted files must go before the disk is used again, which guards its budget. Nothing demands that `disk_bytes` counts them until then. |

Two new tests may fail by chance, and neither is repaired yet.

- `a_forced_restore_whose_layers_are_removed_while_it_runs…` failed in 1 of 54 runs, under load. It got
  "the change may have been made" in place of `corrupt`. So the client had repeated a request whose
  outcome was in doubt, and the index had changed meanwhile, probably through the restore's own attach.
  Why the first attempt ended in doubt is not known.
- `a_server_that_can_upload_only_a_little_more…` keeps the limit of 15 s that it had as an expected
  failure, where its neighbours have 120 s. It passed its three runs.

## The excuses in the checks

Several checks gained an excuse after a failure. A model that had written none of them read each
against [the guarantees](../docs/guarantees.md). It ran no planted bug, and took no excuse out.

| Excuse | Verdict |
|---|---|
| A read may be refused if a fault hindered its server for over half of its wait. | Never promised. An outage may delay or refuse a read. |
| A server's descriptors are taken only after `ready`. | Never promised. Nothing says that a process starts without descriptors, and every later exit still fails. |
| Superseded indexes get more time after a move, and newer ones are not awaited. | Never promised. Rule 9 forbids deleting them sooner. |
| A clock's offset counts for 2 s after its end. | Never promised. The clock is still wrong then, which is assumption C. |
| A branch may be refused a drained server. | Not among the guarantees. But the judge believes the message, and does not check that the server was drained. |
| `scrub` need not see a lost head. | Never promised, by assumption A. |
| The simulation waits for late writes before it audits the bucket. | Never promised. The simulated store fixes that time, and the sweeps keep their limit. |
| It makes listings atomic once a monotonic clock has stood still. | Never promised, by assumption G. |
| It excuses stale routes and answers from then on. | Assumption G covers the suspended server only. **The excuse is wider:** it covers all servers for the rest of the run. |
| SQLite's lineage test accepts "has probably been made". | Never promised, by assumption F. The comparison still demands the restore. |
| The independent check allows 30 s without a read, and 90 s for unnamed uploads. | The guarantees bound neither time. The first limit can miss a shut-out, and the second can fail a sound run. |

The simulation's first test demands that its 160 seeds reach 40 rare cases. Only two seeds began an
entry in parts again, and three set every clock back, so about one change of the code in six could be
expected to miss one. Drawing those cases more often would have changed what every seed does. The test
now runs further seeds, up to 800, for as long as a case is missing.

`testing/regressions/commits_lists_a_millisecond_twice.py` replaces a script that did not follow the
redirect of a creation. It has the same trigger and verdict, shows the bug at `152a20a0`, and holds at
`8d370087`.
