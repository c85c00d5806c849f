# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]
tests:
  - name: one cut-off node that also cries wolf raises only its own alert
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1+0x10 }
      - { series: 'stillframe_ready{instance="b"}', values: 1+0x10 }
      - { series: 'stillframe_ready{instance="c"}', values: 0+0x10 }
      - { series: 'stillframe_members_equivocating{instance="a"}', values: 0+0x10 }
      - { series: 'stillframe_members_equivocating{instance="b"}', values: 0+0x10 }
      - { series: 'stillframe_members_equivocating{instance="c"}', values: 9+0x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StillframeNoQuorum }
      - { eval_time: 5m, alertname: StillframeEquivocation }
      - eval_time: 5m
        alertname: StillframeNodeNotReady
        exp_alerts:
          - exp_labels: { severity: warning, instance: c }
            exp_annotations:
              summary: c is cut off, still catching up, or waiting for its disk
              runbook: A node is down or not ready

  - name: a lost quorum is one alert, not one a node
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 0+0x10 }
      - { series: 'stillframe_ready{instance="b"}', values: 0+0x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StillframeNodeNotReady }
      - eval_time: 5m
        alertname: StillframeNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Most of the nodes are down or not ready, so updates and scans fail
              runbook: No quorum

  - name: the margin is low once half of it is gone
    interval: 1m
    input_series:
      - { series: 'stillframe_members{instance="a"}', values: 600+0x20 }
      - { series: 'stillframe_quorum{instance="a"}', values: 400+0x20 }
      - { series: 'stillframe_margin{instance="a"}', values: 150+0x10 50+0x10 }
    alert_rule_test:
      - { eval_time: 10m, alertname: StillframeMarginLow }
      - eval_time: 20m
        alertname: StillframeMarginLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Only 50 more members can fail before the fleet stalls
              runbook: A node is down or not ready

  - name: a member is slow only if most nodes say so, and updates only if they are at most sites
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1+0x20 }
      - { series: 'stillframe_ready{instance="b"}', values: 1+0x20 }
      - { series: 'stillframe_ready{instance="c"}', values: 1+0x20 }
      - { series: 'stillframe_member_slow{instance="a",slot="2"}', values: 1+0x20 }
      - { series: 'stillframe_member_slow{instance="b",slot="2"}', values: 1+0x20 }
      - { series: 'stillframe_member_slow{instance="c",slot="0"}', values: 1+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="4"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="4"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="+Inf"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="idle",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="idle",le="+Inf"}', values: 0+0x20 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StillframeMemberSlow
        exp_alerts:
          - exp_labels: { severity: warning, slot: "2" }
            exp_annotations: { summary: Most nodes find member 2 slow, runbook: Slow updates }
      - eval_time: 15m
        alertname: StillframeUpdatesSlow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: At most sites, the slowest 1% of updates take over 2 s
              runbook: Slow updates

  - name: a follower is unheard only if most voters say so
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1+0x5 }
      - { series: 'stillframe_ready{instance="b"}', values: 1+0x5 }
      - { series: 'stillframe_ready{instance="c"}', values: 1+0x5 }
      - { series: 'stillframe_follower_unheard{instance="a",slot="7"}', values: 1+0x5 }
      - { series: 'stillframe_follower_unheard{instance="b",slot="7"}', values: 1+0x5 }
      - { series: 'stillframe_follower_unheard{instance="c",slot="8"}', values: 1+0x5 }
    alert_rule_test:
      - eval_time: 4m
        alertname: StillframeFollowerUnheard
        exp_alerts:
          - exp_labels: { severity: warning, slot: "7" }
            exp_annotations: { summary: No voter hears follower 7, runbook: A node is down or not ready }

  - name: a blackout is critical, also while the last site says that all is well
    interval: 1m
    input_series:
      - { series: 'up{job="stillframe",instance="a"}', values: 0x20 }
      - { series: 'up{job="stillframe",instance="b"}', values: 0x20 }
      - { series: 'up{job="stillframe",instance="c"}', values: 1x9 0x10 }
      - { series: 'stillframe_ready{instance="c"}', values: 1x9 stale }
    alert_rule_test:
      - eval_time: 5m
        alertname: StillframeNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Most of the nodes are down or not ready, so updates and scans fail
              runbook: No quorum
      - eval_time: 20m
        alertname: StillframeNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Most of the nodes are down or not ready, so updates and scans fail
              runbook: No quorum

  - name: a fleet whose targets have all been dropped has no quorum
    interval: 1m
    input_series:
      - { series: 'up{job="stillframe",instance="a"}', values: 1x9 stale }
      - { series: 'stillframe_ready{instance="a"}', values: 1x9 stale }
    alert_rule_test:
      - { eval_time: 5m, alertname: StillframeNoQuorum }
      - eval_time: 20m
        alertname: StillframeNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Most of the nodes are down or not ready, so updates and scans fail
              runbook: No quorum

  - name: one site raises no alert, by wild values, many series, recorded names or idle peers
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1x20 }
      - { series: 'stillframe_ready{instance="b"}', values: 1x20 }
      - { series: 'stillframe_members{instance="a"}', values: 7x20 }
      - { series: 'stillframe_members{instance="b"}', values: 7x20 }
      - { series: 'stillframe_members{instance="c"}', values: 7x20 }
      - { series: 'stillframe_quorum{instance="a"}', values: 5x20 }
      - { series: 'stillframe_quorum{instance="b"}', values: 5x20 }
      - { series: 'stillframe_quorum{instance="c"}', values: 5x20 }
      - { series: 'stillframe_margin{instance="a"}', values: 2x20 }
      - { series: 'stillframe_margin{instance="b"}', values: 2x20 }
      - { series: 'stillframe_members_equivocating{instance="a"}', values: 0x20 }
      - { series: 'stillframe_members_equivocating{instance="b"}', values: 0x20 }
      - { series: 'stillframe_ready{instance="c",copy="0"}', values: 0x20 }
      - { series: 'stillframe_ready{instance="c",copy="1"}', values: 0x20 }
      - { series: 'stillframe_ready{instance="c",copy="2"}', values: 0x20 }
      - { series: 'stillframe_margin{instance="c",copy="0"}', values: 0x20 }
      - { series: 'stillframe_margin{instance="c",copy="1"}', values: 0x20 }
      - { series: 'stillframe_margin{instance="c",copy="2"}', values: 0x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="0"}', values: 1x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="1"}', values: 1x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="2"}', values: 1x20 }
      - { series: 'stillframe_member_slow{instance="c",slot="2"}', values: 1000x20 }
      - { series: 'stillframe:ready{instance="c"}', values: 0x20 }
      - { series: 'stillframe:half{instance="c"}', values: 9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="c",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="c",le="4"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="c",le="+Inf"}', values: 0+9x20 }
    promql_expr_test:
      - { expr: 'ALERTS{instance=""}', eval_time: 20m, exp_samples: [] }
      - { expr: 'ALERTS{severity="critical"}', eval_time: 20m, exp_samples: [] }

  - name: one site silences no alert
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 0x20 }
      - { series: 'stillframe_ready{instance="b"}', values: 0x20 }
      - { series: 'stillframe_members{instance="a"}', values: 7x20 }
      - { series: 'stillframe_members{instance="b"}', values: 7x20 }
      - { series: 'stillframe_members{instance="c"}', values: 7x20 }
      - { series: 'stillframe_quorum{instance="a"}', values: 5x20 }
      - { series: 'stillframe_quorum{instance="b"}', values: 5x20 }
      - { series: 'stillframe_quorum{instance="c"}', values: 5x20 }
      - { series: 'stillframe_margin{instance="a"}', values: 0x20 }
      - { series: 'stillframe_margin{instance="b"}', values: 0x20 }
      - { series: 'stillframe_members_equivocating{instance="a"}', values: 1x20 }
      - { series: 'stillframe_members_equivocating{instance="b"}', values: 1x20 }
      - { series: 'stillframe_member_slow{instance="a",slot="2"}', values: 1x20 }
      - { series: 'stillframe_member_slow{instance="b",slot="2"}', values: 1x20 }
      - { series: 'stillframe_ready{instance="c",copy="0"}', values: 1x20 }
      - { series: 'stillframe_ready{instance="c",copy="1"}', values: 1x20 }
      - { series: 'stillframe_ready{instance="c",copy="2"}', values: 1x20 }
      - { series: 'stillframe_margin{instance="c",copy="0"}', values: 2x20 }
      - { series: 'stillframe_margin{instance="c",copy="1"}', values: 2x20 }
      - { series: 'stillframe_margin{instance="c",copy="2"}', values: 2x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="0"}', values: 0x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="1"}', values: 0x20 }
      - { series: 'stillframe_members_equivocating{instance="c",copy="2"}', values: 0x20 }
      - { series: 'stillframe_member_slow{instance="c",slot="2"}', values: -1000x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="4"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="1"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="4"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="b",le="+Inf"}', values: 0+9x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 5 }]

  - name: one node that served past a roster's end is enough
    interval: 1m
    input_series:
      - { series: 'stillframe_served_past_end{instance="a"}', values: 0+0x2 }
      - { series: 'stillframe_served_past_end{instance="b"}', values: 0 1 1 }
    alert_rule_test:
      - eval_time: 1m
        alertname: StillframeServedPastEnd
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations:
              summary: b served under a roster that had ended, so updates may be lost
              runbook: An ended roster has served

  - name: seqs are low from half way until the roster changes
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1+0x2 }
      - { series: 'stillframe_round{instance="a"}', values: 17179869184 17179869185 68719476737 }
    alert_rule_test:
      - { eval_time: 0m, alertname: StillframeSeqsLow }
      - eval_time: 1m
        alertname: StillframeSeqsLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The roster has used over half of its seqs
              runbook: Seqs run out
      - { eval_time: 2m, alertname: StillframeSeqsLow }

  - name: guests have no vote, whether they are not ready or have been switched off
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1x20 }
      - { series: 'stillframe_build_info{instance="a"}', values: 1x20 }
      - { series: 'stillframe_members{instance="a"}', values: 1x20 }
      - { series: 'stillframe_members_equivocating{instance="a"}', values: 1x20 }
      - { series: 'stillframe_ready{instance="unready"}', values: 0x20 }
      - { series: 'stillframe_build_info{instance="unready"}', values: 1x20 }
      - { series: 'up{job="stillframe",instance="off"}', values: 1x2 0x17 }
      - { series: 'stillframe_build_info{instance="off"}', values: 1x2 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="critical"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="StillframeEquivocation"}', value: 1 }]

  - name: a liar that passes for a guest gives up its vote
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1x9 }
      - { series: 'stillframe_ready{instance="b"}', values: 1x9 }
      - { series: 'stillframe_ready{instance="c"}', values: 1x9 }
      - { series: 'stillframe_build_info{instance="d"}', values: 1x9 }
      - { series: 'stillframe_members_equivocating{instance="d"}', values: 1x9 }
      - { series: 'stillframe_round{instance="d"}', values: 34359738368x9 }
      - { series: 'stillframe_member_slow{instance="d",slot="0"}', values: 1x9 }
      - { series: 'stillframe_build_info{instance="e"}', values: 1x9 }
      - { series: 'stillframe_members_equivocating{instance="e"}', values: 1x9 }
      - { series: 'stillframe_round{instance="e"}', values: 34359738368x9 }
      - { series: 'stillframe_member_slow{instance="e",slot="0"}', values: 1x9 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }

  - name: a few syncs just over the bound raise the alert
    interval: 1m
    input_series:
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="0.512"}', values: 0+6x20 }
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="1.024"}', values: 0+7x20 }
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="+Inf"}', values: 0+7x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="StillframeDiskSlow",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one site silences no alert, by infinite values or by series that a rule's labels make equal
    interval: 1m
    input_series:
      - { series: 'stillframe_members{instance="a"}', values: 4x10 }
      - { series: 'stillframe_quorum{instance="a"}', values: 3x10 }
      - { series: 'stillframe_margin{instance="a"}', values: 0x10 }
      - { series: 'stillframe_margin{instance="b"}', values: 0x10 }
      - { series: 'stillframe_margin{instance="c"}', values: Inf Inf Inf Inf Inf Inf Inf Inf }
      - { series: 'up{job="stillframe",instance="c",severity="x"}', values: 0x10 }
      - { series: 'up{job="stillframe",instance="c",severity="y"}', values: 0x10 }
      - { series: 'up{job="stillframe",instance="d"}', values: 0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="StillframeMarginLow",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="StillframeNodeDown",instance="d",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: waits in the bucket below a bound raise no alert
    interval: 1m
    input_series:
      - { series: 'stillframe_ready{instance="a"}', values: 1x20 }
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="0.256"}', values: 0+0x20 }
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="0.512"}', values: 0+9x20 }
      - { series: 'stillframe_disk_sync_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
      - { series: 'stillframe_scan_seconds_bucket{instance="a",le="0.256"}', values: 0+0x20 }
      - { series: 'stillframe_scan_seconds_bucket{instance="a",le="0.512"}', values: 0+9x20 }
      - { series: 'stillframe_scan_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="1.024"}', values: 0+0x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="2.048"}', values: 0+9x20 }
      - { series: 'stillframe_update_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: half of the scraped sites are down, which is critical only once the rest lose their quorum
    interval: 1m
    input_series:
      - { series: 'up{job="stillframe",instance="a"}', values: 0x20 }
      - { series: 'up{job="stillframe",instance="b"}', values: 0x20 }
      - { series: 'stillframe_ready{instance="c"}', values: 1x9 0x10 }
      - { series: 'stillframe_ready{instance="d"}', values: 1x9 0x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: StillframeNoQuorum }
      - eval_time: 15m
        alertname: StillframeNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Most of the nodes are down or not ready, so updates and scans fail
              runbook: No quorum

  - name: a pool raises one alert if most nodes agree, and none on one node's word
    interval: 1m
    input_series:
      - { series: 'stillframe_pool_blocked_periods{instance="a",pool="line"}', values: 35x20 }
      - { series: 'stillframe_pool_blocked_periods{instance="b",pool="line"}', values: 35x20 }
      - { series: 'stillframe_pool_blocked_periods{instance="c",pool="line"}', values: 0x20 }
      - { series: 'stillframe_pool_oversold_periods{instance="a",pool="line"}', values: 0x20 }
      - { series: 'stillframe_pool_oversold_periods{instance="b",pool="line"}', values: 0x20 }
      - { series: 'stillframe_pool_oversold_periods{instance="c",pool="line"}', values: 9x20 }
    alert_rule_test:
      - { eval_time: 15m, alertname: StillframePoolOversold }
      - eval_time: 15m
        alertname: StillframePoolBlocked
        exp_alerts:
          - exp_labels: { severity: warning, pool: line }
            exp_annotations:
              summary: Pool line keeps power unsold in open periods
              runbook: A pool is blocked or oversold

  - name: an archive is down, stuck, damaged or filling its disk, and a sound one raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="stillframe-archive",instance="down"}', values: 0x90 }
      - { series: 'stillframe_archive_recording{instance="stuck"}', values: 0x90 }
      - { series: 'stillframe_archive_damaged_segments{instance="stuck"}', values: 1x90 }
      - { series: 'stillframe_archive_free_bytes{instance="stuck"}', values: 40000000000-12000000x90 }
      - { series: 'up{job="stillframe-archive",instance="sound"}', values: 1x90 }
      - { series: 'stillframe_archive_recording{instance="sound"}', values: 1x88 0 1 }
      - { series: 'stillframe_archive_damaged_segments{instance="sound"}', values: 0x90 }
      - { series: 'stillframe_archive_free_bytes{instance="sound"}', values: 90000000000-12000000x90 }
    alert_rule_test:
      - eval_time: 89m
        alertname: StillframeArchiveNotRecording
        exp_alerts:
          - exp_labels: { severity: critical, instance: down }
            exp_annotations:
              summary: The archive down is not recording, and its gap can never be filled
              runbook: An archive has trouble
          - exp_labels: { severity: critical, instance: stuck }
            exp_annotations:
              summary: The archive stuck is not recording, and its gap can never be filled
              runbook: An archive has trouble
      - eval_time: 89m
        alertname: StillframeArchiveDamaged
        exp_alerts:
          - exp_labels: { severity: critical, instance: stuck }
            exp_annotations:
              summary: The archive stuck has a damaged segment
              runbook: An archive has trouble
      - eval_time: 89m
        alertname: StillframeArchiveDiskFills
        exp_alerts:
          - exp_labels: { severity: warning, instance: stuck }
            exp_annotations:
              summary: The disk of the archive stuck will be full within three days
              runbook: An archive has trouble
