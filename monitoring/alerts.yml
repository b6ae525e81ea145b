# Alert rules for Prometheus. `page` cannot wait until the morning, and `ticket` can.
groups:
  - name: tidewell-cluster
    rules:
      - alert: TidewellHasNoLeader
        expr: (sum(tidewell_controller_leader) or vector(0)) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No controller leads"
          description: >-
            Reads and ingest go on, but nothing would be failed over. Check the controllers and
            etcd.

      - alert: TidewellServerIsNotWell
        expr: tidewell_controller_live_servers < tidewell_controller_servers
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A server is silent, unreachable or cut off from the store"
          description: "See `tidewell status`. Repair and `node fill` it, or `node remove` it."

      - alert: TidewellCouldNotAbsorbALoss
        expr: tidewell_controller_cannot_absorb_server_loss + tidewell_controller_cannot_absorb_zone_loss > 0 and tidewell_controller_servers > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The loss of a server or a zone would overload the others"
          description: "`tidewell status` says which. Add servers, in another zone."

      - alert: TidewellFailedOver
        expr: increase(tidewell_controller_failed_over_tenants_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Tenants were taken from a failed server"
          description: "Find out from its log why it failed."

      - alert: TidewellTenantsAreStuck
        expr: >-
          tidewell_controller_unfinished_tenants > 0
          or tidewell_controller_unconfirmed_tenants > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Some tenants have not been as wanted for half an hour"
          description: >-
            Calls keep failing, a server cannot reach the bucket, or a failed one has been neither
            started nor removed.

      - alert: TidewellRenewalsAreLate
        expr: rate(tidewell_lease_extensions_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The leader often answers the heartbeats of {{ $labels.instance }} late"
          description: >-
            The server keeps its leases by reading the revocations. Check its link to the
            controllers, and the leader's load.

      - alert: TidewellIsNotScraped
        expr: up{job=~"tidewell-.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics"
          description: "The process is down, or the token for scraping has expired."

      - alert: TidewellTokenExpires
        expr: >-
          tidewell_token_seconds_left < 7 * 86400
          or tidewell_controller_token_seconds_left < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The token of {{ $labels.instance }} expires within a week"
          description: "Replace its token file. It needs no restart."

  - name: tidewell-data
    rules:
      - alert: TidewellMetDamage
        expr: increase(tidewell_corrupt_reads_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} met a damaged or missing object"
          description: "`tidewell scrub --deep` names it."

      - alert: TidewellLogIsNotSaved
        expr: tidewell_durable_lag_seconds > 2 * tidewell_durable_lag_limit_seconds
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds log that should long have been durable"
          description: >-
            Uploads or commits fail. Check the bucket. Do not restart the server, which cannot
            attach without it.

      - alert: TidewellLogPilesUp
        expr: >-
          tidewell_undurable_bytes > 0.95 * tidewell_undurable_limit_bytes
          or rate(tidewell_held_appends_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is holding ingest back"
          description: "Flushes, uploads or compaction are not keeping up. Add a server."

      - alert: TidewellStoreFails
        expr: >-
          sum by (instance) (rate(
          tidewell_store_requests_total{outcome=~"failed|timed_out|checksum_mismatch"}[5m]))
          / sum by (instance) (rate(tidewell_store_requests_total[5m])) > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A tenth of the requests of {{ $labels.instance }} to the store fail"
          description: "Check its credentials, its route and the bucket."

      - alert: TidewellStoreIgnoresChecksums
        expr: tidewell_store_ignores_checksums > 0
        labels: {severity: ticket}
        annotations:
          summary: "The store accepted a write from {{ $labels.instance }} with a wrong checksum"
          description: "Uploads are hashed instead, and unless the store verifies that, it would keep a garbled one. See Checksums in docs/operating/object-store.md."

      - alert: TidewellClocksDisagree
        expr: tidewell_store_clock_skew_seconds > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 10 s from the store's"
          description: "History is kept longer, and entries that the server dates may get wrong times. See Clocks in docs/operating/deployment.md."

  - name: tidewell-caches
    rules:
      - alert: TidewellColdReadsAreSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(tidewell_read_wait_seconds_bucket{source="store"}[10m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Reads that need the store take over a second on {{ $labels.instance }}"
          description: "The store is slow, or the link to it is full."

      - alert: TidewellDiskThrashes
        expr: >-
          rate(tidewell_refetches_total[15m]) > 0.5 * rate(tidewell_evictions_total[15m])
          and rate(tidewell_refetches_total[15m]) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is asked again for half of what it evicts"
          description: "Its tenants read more than its disk holds. Add disk or servers."

      - alert: TidewellDiskFails
        expr: >-
          increase(tidewell_damaged_files_total[1h]) + increase(tidewell_failed_disk_writes_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} loses or refuses data"
          description: >-
            No answer is affected. If writes fail or the kernel reports errors, drain the server and replace the disk.
            Damaged files alone may also have been garbled on their way from the store.

      - alert: TidewellDiskStalled
        expr: tidewell_disk_stalled > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped answering"
          description: "The server does without it, and loses its tenants if others are sound. Mend or replace the disk."

      - alert: TidewellCacheIsWrong
        expr: >-
          increase(tidewell_damaged_cache_items_total[1h]) + increase(tidewell_wrong_cached_pages_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found wrong pages in its memory"
          description: "Its hardware is faulty, or this is a bug. Others may have gone unnoticed. Drain the server, and keep its log."

      - alert: TidewellOutputWasRefused
        expr: increase(tidewell_refused_outputs_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A flush or a compaction on {{ $labels.instance }} did not account for its input"
          description: "It was not committed. This is a bug, or the hardware is faulty. Drain the server, and keep its log."

      - alert: TidewellIndexesFillItsMemory
        expr: tidewell_index_memory_bytes > 0.75 * tidewell_index_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little memory left for layers"
          description: "It will soon refuse tenants and hold appends. Move a large tenant, shorten its history, or raise --memory-mb."

      - alert: TidewellPassesItsMemory
        expr: tidewell_resident_bytes > tidewell_memory_budget_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes more memory than its budget"
          description: "It has more load than it can hold. Add a server, or raise --memory-mb."
