# Prometheus alert rules. They expect one cluster's nodes under job="stillframe".
# Each `runbook` names a heading of docs/runbook.md.
#
# Fleet-wide rules take the median of what nodes report, so a lying minority can neither raise
# nor silence them.
groups:
  - name: stillframe-fleet
    rules:
      - record: stillframe:margin
        expr: quantile(0.5, stillframe_margin)

      - alert: StillframeNoQuorum
        expr: quantile(0.5, stillframe_ready) < 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Half of the nodes or more are not ready, so updates and scans fail
          runbook: No quorum

      - alert: StillframeMarginLow
        expr: stillframe:margin < quantile(0.5, stillframe_members - stillframe_quorum) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} more members can fail before the fleet stalls"
          runbook: A node is down or not ready

      - alert: StillframeEquivocation
        expr: quantile(0.5, stillframe_members_equivocating) > 0
        labels: { severity: critical }
        annotations:
          summary: A member's key has signed two values for one seq
          runbook: A compromised site

      - alert: StillframeMemberSlow
        expr: sum by (slot) (stillframe_member_slow) > on () group_left () count(stillframe_ready) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most nodes find member {{ $labels.slot }} slow"
          runbook: Slow updates

      - alert: StillframeUpdatesSlow
        expr: quantile(0.5, histogram_quantile(0.99, rate(stillframe_update_seconds_bucket[5m])) >= 0) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: At most sites, the slowest 1% of updates take over 2 s
          runbook: Slow updates

  - name: stillframe-node
    rules:
      - alert: StillframeNodeDown
        expr: up{job="stillframe"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: A node is down or not ready

      - alert: StillframeNodeNotReady
        expr: stillframe_ready == 0 and on () quantile(0.5, stillframe_ready) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is cut off, still catching up, or waiting for its disk"
          runbook: A node is down or not ready

      - alert: StillframeScansSlow
        expr: histogram_quantile(0.99, rate(stillframe_scan_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of scans at {{ $labels.instance }} take over 0.5 s"
          runbook: Slow scans

      - alert: StillframeRequestsAbandoned
        expr: rate(stillframe_requests_abandoned_total[5m]) > 0.1 and stillframe_ready == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Requests at {{ $labels.instance }} run past their deadline"
          runbook: Slow scans

      - alert: StillframeDiskSlow
        expr: histogram_quantile(0.99, rate(stillframe_disk_sync_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of syncs at {{ $labels.instance }} take over 0.5 s"
          runbook: A full, failing or damaged disk

      - alert: StillframeDiskDamaged
        expr: stillframe_disk_damaged == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its data damaged when it started"
          runbook: A full, failing or damaged disk

      - alert: StillframePeersRefused
        expr: rate(stillframe_peer_connections_refused_total[10m]) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections"
          runbook: Refused connections
