# Prometheus alerting rules for a scrape job named "pelham-observer". docs/operations/observer.md has the metrics.
groups:
  - name: pelham-observer
    rules:
      - alert: PelhamObserverNotReady
        expr: pelham_observer_ready == 0 or up{job="pelham-observer"} == 0
        for: 1m
        annotations:
          summary: The observer is down, stale or incomplete. /readyz or its log gives the reason.
