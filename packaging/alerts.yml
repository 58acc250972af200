# Prometheus alerting rules for a scrape job named "pelham". docs/operations/ has the procedures.
# Each range holds at least four samples at the default scrape interval of one minute.
groups:
  - name: pelham
    rules:
      - alert: PelhamValidatorDown
        expr: up{job="pelham"} == 0
        for: 30s
        annotations:
          summary: The validator does not answer. The last line of its log names the cause.
      # A validator that keeps restarting alternates between both conditions.
      - alert: PelhamValidatorNotReady
        expr: pelham_ready == 0 or up{job="pelham"} == 0
        for: 1m
        annotations:
          summary: The validator serves no current data. /readyz gives the reason.
      - alert: PelhamQuorumUnreachable
        expr: pelham_connected_peers + 1 < pelham_quorum
        for: 10s
        annotations:
          summary: The validator reaches fewer validators than the quorum.
      - alert: PelhamSettlementStopped
        expr: pelham_settlement_stopped == 1
        for: 10s
        annotations:
          summary: Payments are not settling. The status page lists the validators that do not vote.
      - alert: PelhamNoSpareValidator
        expr: pelham_voting_validators == pelham_quorum
        for: 1m
        annotations:
          summary: Payments stop if one more validator fails.
      - alert: PelhamPeerNotVoting
        expr: (pelham_peer_voting == 0) * on (job, instance, peer) group_left (name) pelham_peer_info
        for: 10m
        annotations:
          summary: "Validator {{ $labels.peer }} ({{ $labels.name }}) does not vote."
      - alert: PelhamSlowReceipts
        expr: histogram_quantile(0.99, rate(pelham_receipt_latency_seconds_bucket[5m])) > 2
        for: 1m
        annotations:
          summary: More than 1% of this validator's receipts take over 2 s.
      - alert: PelhamSlowFsync
        expr: histogram_quantile(0.99, rate(pelham_fsync_latency_seconds_bucket[5m])) > 0.1
        for: 5m
        annotations:
          summary: More than 1% of the log's fsyncs take over 100 ms. Check the disk.
      - alert: PelhamChunksUnrepaired
        expr: pelham_lost_batches > 0
        for: 1h
        annotations:
          summary: The chunks of a lost disk are not repaired after an hour.
      - alert: PelhamPayloadsLost
        expr: pelham_lost_payload_heights > 0
        annotations:
          summary: Too few validators hold the chunks of some payloads. The log names the heights. Look for a backup.
      - alert: PelhamNoSpareDisk
        expr: pelham_disk_loss_margin == 0
        for: 2m
        annotations:
          summary: One more lost disk can lose payloads. Replace no disk now.
      - alert: PelhamDiskFilling
        expr: >-
          pelham_disk_free_bytes < 0.15 * pelham_disk_size_bytes
          or predict_linear(pelham_disk_free_bytes[1h], 2 * 86400) < 0
        for: 15m
        annotations:
          summary: The disk is 85% full, or will be full within two days. Set or repair the archive, or enlarge the disk.
      - alert: PelhamArchiveFailing
        expr: pelham_archive_failing == 1
        for: 5m
        annotations:
          summary: The archive fails, so the data directory grows. /status has the cause.
      - alert: PelhamArchiveLostObjects
        expr: increase(pelham_lost_segments_total[1h]) > 0 or pelham_lost_segments > 0
        annotations:
          summary: The archive has lost objects, whose data the peers restore. Remove any expiry rule. The log names them.
      - alert: PelhamDirectoryTooLarge
        expr: pelham_hot_bytes > (pelham_max_hot_bytes > 0)
        for: 15m
        annotations:
          summary: The data directory exceeds max_hot_bytes. The archive is absent, failing or too slow.
      - alert: PelhamConflictingVotes
        expr: pelham_peer_evidence == 1
        annotations:
          summary: "Validator {{ $labels.peer }} signed conflicting votes."
      - alert: PelhamUnauthorizedBundles
        expr: increase(pelham_unauthorized_bundles_total[5m]) > 0
        for: 6m
        annotations:
          summary: A validator keeps sealing bundles whose key or approvals have no authority.
      # The baseline is the value of 10 minutes ago, also across an outage, or else the first one.
      - alert: PelhamConfigurationChanged
        expr: >-
          pelham_configuration_height > (max_over_time(pelham_configuration_height[7d] offset 10m)
          or min_over_time(pelham_configuration_height[10m]))
        annotations:
          summary: Members, keys or currencies have changed. Compare `pelham configuration` with the announced changes.
      - alert: PelhamClockStepped
        expr: pelham_held_clock_step_seconds != 0
        annotations:
          summary: The wall clock has stepped. Correct it within 15 minutes, or the validator follows it.
      - alert: PelhamClockWrong
        expr: abs(pelham_clock_offset_seconds) > 10 and pelham_ready == 1
        for: 1m
        annotations:
          summary: The wall clock and ledger time differ by over 10 s.
      - alert: PelhamLedgerTimeWrong
        expr: abs(pelham_ledger_time_seconds - timestamp(pelham_ledger_time_seconds)) > 10 and pelham_ready == 1
        for: 1m
        annotations:
          summary: Ledger time and the clock of Prometheus differ by over 10 s.
