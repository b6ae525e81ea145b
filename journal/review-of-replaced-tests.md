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

## What is weaker than before

- **A tenant whose layers are all inline can vanish unnoticed,** if somebody removes all of
  `index/TENANT/` and no receipt is left. The name is then free. `scrub` has no receipts, so it calls
  such a bucket sound. Both used to report the loss. The name key remains, but an interrupted
  creation leaves one too.
- **An owner goes on reporting commits after its last indexes were removed.** An inline layer that
  was in one of them is `corrupt` at its next cold read.
- **[A removed server can join again](bug-removed-server-joined-again.md)** without a restart, if it
  was frozen and the records had been restored from before its run. A removal now names one run, and
  both tests of that bug were dropped. Nothing is lost.
- After the records were lost, 200 heads that the store did not answer for kept 20 sound tenants
  from all being listed for over 120 s, against 53 s before. One that was asked for came in 10 s.
- A tenant that commits every second may have 64 layers, where the test allowed 32. At this review
  the test of a trickling page allowed 256 records with default settings, although 128 are promised.
- The simulation excuses stale routes and answers, and makes listings atomic, once a monotonic clock
  has stood still. The protocol now assumes that none does.

## What is as strict

- **[The independent check](independent-check.md)** keeps its faults, workloads and limits, apart
  from the promises that changed. It adds faults and planted lies. Its split into modules changed no
  comparison and no limit, by a comparison of syntax trees.
- **The judges** of the simulation and the history check changed only with the promises on times,
  on old indexes, and on routes during a deletion's last flush. The history check's late deletions
  do not include those of indexes, but the independent check's do.
- **Eleven other engine tests run without inline layers.** With them on, eight fail as they set up
  their situation, and three assume that the planner sees each flush. `inline_layers.rs` and
  `crash.rs` cover inline commits.
- The tests of floors, origins, seals, tickets and the dating of commits went with those mechanisms.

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

Of 32 bugs with a script, 28 stayed fixed with only their setup ported. Two asked that `lsn-at` go
by when an entry became durable. Their replacements keep the held commit, and demand the exact entry
for each time. The other two remove a tenant's indexes. They hold once the tenant has been compacted,
and otherwise show the first weakness above.
