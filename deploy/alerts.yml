# Prometheus alert rules. They expect one cluster's nodes under job="stillframe", and its archives under
# job="stillframe-archive".
# Each `runbook` names a heading of docs/runbook.md.
#
# In a fleet-wide rule each scraped voter has one vote, whatever values and series it reports,
# so a lying minority can neither raise nor silence it. A site can also report a series with a
# recorded name, and instance="" leaves that out.
#
# A rule for single nodes keeps one series of each, since two that differ only in `severity` would
# make it fail for all. A bound on waits is the edge of a bucket, since Prometheus guesses within one.
groups:
  - name: stillframe-fleet
    rules:
      # A guest reports no members. One that is switched off stays a guest.
      - record: stillframe:guest
        expr: >
          group by (instance) (
            (stillframe_build_info unless on (instance) stillframe_members)
            or (stillframe:guest and on (instance) up == 0))

      - record: stillframe:half
        expr: >
          count(group by (instance) (up{job="stillframe"} or stillframe_ready) unless stillframe:guest) / 2
          or vector(0)

      - record: stillframe:ready
        expr: count(group by (instance) (stillframe_ready == 1) unless stillframe:guest) or vector(0)

      - record: stillframe:margin
        expr: quantile(0.5, min by (instance) (stillframe_margin > -Inf < Inf))

      - alert: StillframeNoQuorum
        expr: stillframe:ready{instance=""} < stillframe:half{instance=""} or stillframe:ready{instance=""} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Most of the nodes are down or not ready, so updates and scans fail
          runbook: No quorum

      - alert: StillframeMarginLow
        expr: >
          stillframe:margin{instance=""}
          < quantile(0.5, min by (instance) (stillframe_members - stillframe_quorum > -Inf < Inf)) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} more members can fail before the fleet stalls"
          runbook: A node is down or not ready

      - alert: StillframeEquivocation
        expr: count(group by (instance) (stillframe_members_equivocating > 0) unless stillframe:guest) > stillframe:half{instance=""}
        labels: { severity: critical }
        annotations:
          summary: A member's key has signed two values for one seq
          runbook: A compromised site

      # Each roster has 2^36 rounds, and seqs for the first half of them.
      - alert: StillframeSeqsLow
        expr: count(group by (instance) (stillframe_round % 2^36 > 2^34) unless stillframe:guest) > stillframe:half{instance=""}
        labels: { severity: warning }
        annotations:
          summary: The roster has used over half of its seqs
          runbook: Seqs run out

      - alert: StillframeMemberSlow
        expr: >
          count by (slot) (group by (instance, slot) (stillframe_member_slow > 0) unless on (instance) stillframe:guest)
          > on () group_left () stillframe:half{instance=""}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most nodes find member {{ $labels.slot }} slow"
          runbook: Slow updates

      - alert: StillframeFollowerUnheard
        expr: >
          count by (slot) (group by (instance, slot) (stillframe_follower_unheard > 0) unless on (instance) stillframe:guest)
          > on () group_left () stillframe:half{instance=""}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No voter hears follower {{ $labels.slot }}"
          runbook: A node is down or not ready

      - alert: StillframeUpdatesSlow
        expr: >
          count(group by (instance) (histogram_quantile(0.99, rate(stillframe_update_seconds_bucket[5m])) > 2.048)
            unless stillframe:guest)
          > stillframe:half{instance=""}
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: At most sites, the slowest 1% of updates take over 2 s
          runbook: Slow updates

  - name: stillframe-node
    rules:
      - alert: StillframeNodeDown
        expr: topk by (instance) (1, up{job="stillframe"} == 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: A node is down or not ready

      - alert: StillframeNodeNotReady
        expr: topk by (instance) (1, stillframe_ready == 0 and on () stillframe:ready{instance=""} >= stillframe:half{instance=""})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is cut off, still catching up, or waiting for its disk"
          runbook: A node is down or not ready

      - alert: StillframeServedPastEnd
        expr: topk by (instance) (1, stillframe_served_past_end == 1)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} served under a roster that had ended, so updates may be lost"
          runbook: An ended roster has served

      - alert: StillframeScansSlow
        expr: topk by (instance) (1, histogram_quantile(0.99, rate(stillframe_scan_seconds_bucket[5m])) > 0.512)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of scans at {{ $labels.instance }} take over 0.5 s"
          runbook: Slow scans

      - alert: StillframeRequestsAbandoned
        expr: topk by (instance) (1, rate(stillframe_requests_abandoned_total[5m]) > 0.1 and stillframe_ready == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Requests at {{ $labels.instance }} run past their deadline"
          runbook: Slow scans

      - alert: StillframeDiskSlow
        expr: topk by (instance) (1, histogram_quantile(0.99, rate(stillframe_disk_sync_seconds_bucket[5m])) > 0.512)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of syncs at {{ $labels.instance }} take over 0.5 s"
          runbook: A full, failing or damaged disk

      - alert: StillframeDiskDamaged
        expr: topk by (instance) (1, stillframe_disk_damaged == 1)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its data damaged when it started"
          runbook: A full, failing or damaged disk

      - alert: StillframePeersRefused
        expr: topk by (instance) (1, rate(stillframe_peer_connections_refused_total[10m]) > 0.1)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections"
          runbook: Refused connections

      - alert: StillframePoolBlocked
        expr: quantile by (pool) (0.5, stillframe_pool_blocked_periods) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Pool {{ $labels.pool }} keeps power unsold in open periods"
          runbook: A pool is blocked or oversold

      - alert: StillframePoolInDoubt
        expr: quantile by (pool) (0.5, stillframe_pool_open_doubts) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Pool {{ $labels.pool }} has a doubt on every period"
          runbook: A pool is blocked or oversold

      - alert: StillframePoolOversold
        expr: quantile by (pool) (0.5, stillframe_pool_oversold_periods) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Sites hold more of pool {{ $labels.pool }} than its lowered limit"
          runbook: A pool is blocked or oversold

      - alert: StillframePoolHorizonNear
        expr: quantile by (pool) (0.5, stillframe_pool_horizon_seconds) < 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Pool {{ $labels.pool }} will refuse bids unless its --open-until is raised within a day"
          runbook: A pool is blocked or oversold

  - name: stillframe-archive
    rules:
      - alert: StillframeArchiveNotRecording
        expr: group by (instance) (stillframe_archive_recording == 0 or up{job="stillframe-archive"} == 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The archive {{ $labels.instance }} is not recording, and its gap can never be filled"
          runbook: An archive has trouble

      - alert: StillframeArchiveDamaged
        expr: group by (instance) (stillframe_archive_damaged_segments > 0)
        labels: { severity: critical }
        annotations:
          summary: "The archive {{ $labels.instance }} has a damaged segment"
          runbook: An archive has trouble

      - alert: StillframeArchiveDiskFills
        expr: group by (instance) (predict_linear(stillframe_archive_free_bytes[6h], 3 * 86400) < 64 * 2^20)
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of the archive {{ $labels.instance }} will be full within three days"
          runbook: An archive has trouble
