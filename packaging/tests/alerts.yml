# Run with `promtool test rules`. Each alert is silent at the first time and fires at the second.
rule_files: [../alerts.yml, ../observer-alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="pelham"}', values: 1 0x5}
    alert_rule_test:
      - {alertname: PelhamValidatorDown, eval_time: 1m}
      - alertname: PelhamValidatorDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: pelham}
            exp_annotations:
              summary: The validator does not answer. The last line of its log names the cause.
  - interval: 1m
    input_series:
      - {series: 'pelham_ready', values: 1 0x5}
    alert_rule_test:
      - {alertname: PelhamValidatorNotReady, eval_time: 1m}
      - alertname: PelhamValidatorNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The validator serves no current data. /readyz gives the reason.
  # A validator that stops during each start answers every other scrape.
  - interval: 10s
    input_series:
      - {series: 'up{job="pelham"}', values: 1 0 1 0 1 0 1 0 1}
      - {series: 'pelham_ready{job="pelham"}', values: 1 stale 0 stale 0 stale 0 stale 0}
    alert_rule_test:
      - {alertname: PelhamValidatorNotReady, eval_time: 1m}
      - alertname: PelhamValidatorNotReady
        eval_time: 1m20s
        exp_alerts:
          - exp_labels: {job: pelham}
            exp_annotations:
              summary: The validator serves no current data. /readyz gives the reason.
  # A change soon after the first scrape, and one during an outage of two hours.
  - interval: 1m
    input_series:
      - {series: 'pelham_configuration_height', values: 5 5 7x20 _x120 9x20}
    alert_rule_test:
      - {alertname: PelhamConfigurationChanged, eval_time: 1m}
      - alertname: PelhamConfigurationChanged
        eval_time: 2m
        exp_alerts: &configuration_changed
          - exp_annotations:
              summary: Members, keys or currencies have changed. Compare `pelham configuration` with the announced changes.
      - {alertname: PelhamConfigurationChanged, eval_time: 13m}
      - {alertname: PelhamConfigurationChanged, eval_time: 144m, exp_alerts: *configuration_changed}
      - {alertname: PelhamConfigurationChanged, eval_time: 154m}
  - interval: 1m
    input_series:
      - {series: 'pelham_connected_peers', values: 3 3 2x5}
      - {series: 'pelham_quorum', values: 4x7}
    alert_rule_test:
      - {alertname: PelhamQuorumUnreachable, eval_time: 1m}
      - alertname: PelhamQuorumUnreachable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The validator reaches fewer validators than the quorum.
  - interval: 1m
    input_series:
      - {series: 'pelham_settlement_stopped', values: 0 0 1x5}
    alert_rule_test:
      - {alertname: PelhamSettlementStopped, eval_time: 1m}
      - alertname: PelhamSettlementStopped
        eval_time: 3m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: Payments are not settling. The status page lists the validators that do not vote.
  - interval: 1m
    input_series:
      - {series: 'pelham_voting_validators', values: 5 5 5 4x5}
      - {series: 'pelham_quorum', values: 4x8}
    alert_rule_test:
      - {alertname: PelhamNoSpareValidator, eval_time: 2m}
      - alertname: PelhamNoSpareValidator
        eval_time: 5m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: Payments stop if one more validator fails.
  - interval: 1m
    input_series:
      - {series: 'pelham_peer_voting{peer="3"}', values: 1 0x15}
      - {series: 'pelham_peer_info{peer="3",name="Bank 3"}', values: 1x16}
    alert_rule_test:
      - {alertname: PelhamPeerNotVoting, eval_time: 9m}
      - alertname: PelhamPeerNotVoting
        eval_time: 12m
        exp_alerts:
          - exp_labels: {peer: "3", name: Bank 3}
            exp_annotations:
              summary: "Validator 3 (Bank 3) does not vote."
  - interval: 1m
    input_series:
      - {series: 'pelham_receipt_latency_seconds_bucket{le="2.0"}', values: 0+100x10 1000x10}
      - {series: 'pelham_receipt_latency_seconds_bucket{le="5.0"}', values: 0+100x21}
      - {series: 'pelham_receipt_latency_seconds_bucket{le="+Inf"}', values: 0+100x21}
    alert_rule_test:
      - {alertname: PelhamSlowReceipts, eval_time: 9m}
      - alertname: PelhamSlowReceipts
        eval_time: 18m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: More than 1% of this validator's receipts take over 2 s.
  - interval: 1m
    input_series:
      - {series: 'pelham_lost_batches', values: 9x70}
    alert_rule_test:
      - {alertname: PelhamChunksUnrepaired, eval_time: 59m}
      - alertname: PelhamChunksUnrepaired
        eval_time: 61m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The chunks of a lost disk are not repaired after an hour.
  - interval: 1m
    input_series:
      - {series: 'pelham_peer_evidence{peer="3"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: PelhamConflictingVotes, eval_time: 1m}
      - alertname: PelhamConflictingVotes
        eval_time: 2m
        exp_alerts:
          - exp_labels: {peer: "3"}
            exp_annotations:
              summary: "Validator 3 signed conflicting votes."
  - interval: 1m
    input_series:
      - {series: 'pelham_disk_loss_margin', values: 0 1 1 1 0x5}
    alert_rule_test:
      - {alertname: PelhamNoSpareDisk, eval_time: 3m}
      - alertname: PelhamNoSpareDisk
        eval_time: 7m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: One more lost disk can lose payloads. Replace no disk now.
  - interval: 1m
    input_series:
      - {series: 'pelham_disk_size_bytes', values: 1000000x200}
      - {series: 'pelham_disk_free_bytes', values: 900000x60 900000-500x140}
      - {series: 'pelham_archive_failing', values: 0x60 1x140}
      - {series: 'pelham_max_hot_bytes', values: 10000x200}
      - {series: 'pelham_hot_bytes', values: 7500x60 7500+500x140}
    alert_rule_test:
      - {alertname: PelhamDiskFilling, eval_time: 60m}
      - {alertname: PelhamArchiveFailing, eval_time: 60m}
      - {alertname: PelhamDirectoryTooLarge, eval_time: 60m}
      - alertname: PelhamDiskFilling
        eval_time: 130m
        exp_alerts:
          - exp_annotations:
              summary: The disk is 85% full, or will be full within two days. Set or repair the archive, or enlarge the disk.
      - alertname: PelhamArchiveFailing
        eval_time: 70m
        exp_alerts:
          - exp_annotations:
              summary: The archive fails, so the data directory grows. /status has the cause.
      - alertname: PelhamDirectoryTooLarge
        eval_time: 90m
        exp_alerts:
          - exp_annotations:
              summary: The data directory exceeds max_hot_bytes. The archive is absent, failing or too slow.
  - interval: 1m
    input_series:
      - {series: 'pelham_unauthorized_bundles_total', values: 0 3x9 4+1x15}
      - {series: 'pelham_configuration_height', values: 5x12 0 5x2 9x10}
      - {series: 'pelham_lost_segments', values: 0x20}
      - {series: 'pelham_lost_segments_total', values: 0x10 3x10}
    alert_rule_test:
      - {alertname: PelhamUnauthorizedBundles, eval_time: 4m}
      - {alertname: PelhamUnauthorizedBundles, eval_time: 9m}
      - {alertname: PelhamArchiveLostObjects, eval_time: 9m}
      - {alertname: PelhamConfigurationChanged, eval_time: 15m}
      - alertname: PelhamUnauthorizedBundles
        eval_time: 18m
        exp_alerts:
          - exp_annotations:
              summary: A validator keeps sealing bundles whose key or approvals have no authority.
      - alertname: PelhamConfigurationChanged
        eval_time: 18m
        exp_alerts:
          - exp_annotations:
              summary: Members, keys or currencies have changed. Compare `pelham configuration` with the announced changes.
      - alertname: PelhamArchiveLostObjects
        eval_time: 12m
        exp_alerts:
          - exp_annotations:
              summary: The archive has lost objects, whose data the peers restore. Remove any expiry rule. The log names them.
  - interval: 1m
    input_series:
      - {series: 'pelham_lost_payload_heights', values: 0 0 2}
    alert_rule_test:
      - {alertname: PelhamPayloadsLost, eval_time: 1m}
      - alertname: PelhamPayloadsLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: Too few validators hold the chunks of some payloads. The log names the heights. Look for a backup.
  - interval: 1m
    input_series:
      - {series: 'pelham_held_clock_step_seconds', values: 0 0 -60x5}
    alert_rule_test:
      - {alertname: PelhamClockStepped, eval_time: 1m}
      - alertname: PelhamClockStepped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The wall clock has stepped. Correct it within 15 minutes, or the validator follows it.
  - interval: 1m
    input_series:
      - {series: 'pelham_clock_offset_seconds', values: 3 3 3 -11x5}
      - {series: 'pelham_ready', values: 1x8}
    alert_rule_test:
      - {alertname: PelhamClockWrong, eval_time: 2m}
      - alertname: PelhamClockWrong
        eval_time: 5m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The wall clock and ledger time differ by over 10 s.
  - interval: 1m
    input_series:
      - {series: 'pelham_ledger_time_seconds', values: 0 58 118 3600+60x5}
      - {series: 'pelham_ready', values: 1x8}
    alert_rule_test:
      - {alertname: PelhamLedgerTimeWrong, eval_time: 2m}
      - alertname: PelhamLedgerTimeWrong
        eval_time: 5m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: Ledger time and the clock of Prometheus differ by over 10 s.
  - interval: 1m
    input_series:
      - {series: 'pelham_fsync_latency_seconds_bucket{le="0.1"}', values: 0+100x10 1090+90x10}
      - {series: 'pelham_fsync_latency_seconds_bucket{le="0.25"}', values: 0+100x21}
      - {series: 'pelham_fsync_latency_seconds_bucket{le="+Inf"}', values: 0+100x21}
    alert_rule_test:
      - {alertname: PelhamSlowFsync, eval_time: 10m}
      - alertname: PelhamSlowFsync
        eval_time: 18m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: More than 1% of the log's fsyncs take over 100 ms. Check the disk.
  - interval: 1m
    input_series:
      - {series: 'pelham_observer_ready', values: 1 0x5}
    alert_rule_test:
      - {alertname: PelhamObserverNotReady, eval_time: 1m}
      - alertname: PelhamObserverNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: The observer is down, stale or incomplete. /readyz or its log gives the reason.
