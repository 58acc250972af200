# Prometheus alerting rules for a scrape job named "pelham". docs/operations.md has the procedures.
groups:
  - name: pelham
    rules:
      - alert: PelhamValidatorDown
        expr: up{job="pelham"} == 0
        for: 30s
        annotations:
          summary: The validator does not answer. The last line of its log names the cause.
      - alert: PelhamValidatorNotReady
        expr: pelham_ready == 0
        for: 1m
        annotations:
          summary: The validator serves no current data. /readyz gives the reason.
      - alert: PelhamQuorumUnreachable
        expr: pelham_connected_peers + 1 < pelham_quorum
        for: 10s
        annotations:
          summary: The validator reaches fewer validators than the quorum.
      - alert: PelhamSlowReceipts
        expr: histogram_quantile(0.99, rate(pelham_receipt_latency_seconds_bucket[5m])) > 2
        for: 1m
        annotations:
          summary: More than 1% of this validator's receipts take over 2 s.
      - alert: PelhamChunksUnrepaired
        expr: min_over_time(pelham_unrepaired_batches[1h]) > 0
        annotations:
          summary: The validator has lacked some of its payload chunks for an hour.
      - alert: PelhamConflictingVotes
        expr: pelham_peer_evidence == 1
        annotations:
          summary: "Validator {{ $labels.peer }} signed conflicting votes."
