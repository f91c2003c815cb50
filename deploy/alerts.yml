# Example Prometheus alert rules. docs/monitoring.md has a runbook for each.
# Every aggregation keeps the target labels job, cluster, namespace and release, which identify a cluster.
groups:
  - name: vireo
    rules:
      - alert: VireoStreamLate
        # Only the leader sees the outcomes of clients that do not wait for them.
        expr: |
          (sum by (job, cluster, namespace, release, stream) (rate(vireo_gateway_answers_total{answer="late"}[2m]))
            / sum by (job, cluster, namespace, release, stream) (rate(vireo_gateway_answers_total{answer=~"on_time|late"}[2m])) > 0.01
          or sum by (job, cluster, namespace, release, stream) (rate(vireo_outcomes_total{outcome="late"}[2m]))
            / sum by (job, cluster, namespace, release, stream) (rate(vireo_outcomes_total{outcome=~"on_time|late"}[2m])) > 0.01)
          unless on (job, cluster, namespace, release, stream) vireo_backlog_best_effort == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the results of stream {{ $labels.stream }} are late"
          runbook: docs/monitoring.md#vireostreamlate

      - alert: VireoStreamRefused
        # A background stream paces its submitters with overloaded.
        expr: |
          sum by (job, cluster, namespace, release, stream, reason) (rate(vireo_gateway_refusals_total{reason!~"rate_limited|stream_paused"}[2m]))
            > on (job, cluster, namespace, release, stream) group_left
              0.01 * sum by (job, cluster, namespace, release, stream) (rate(vireo_gateway_answers_total[2m]))
          unless on (job, cluster, namespace, release, stream, reason) label_replace(vireo_backlog_best_effort, "reason", "overloaded", "", "")
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Stream {{ $labels.stream }} has {{ $value | humanize }} refusals a second, as {{ $labels.reason }}"
          runbook: docs/monitoring.md#vireostreamrefused

      - alert: VireoStreamFailing
        expr: |
          sum by (job, cluster, namespace, release, stream) (rate(vireo_outcomes_total{outcome="failed"}[5m]))
            / sum by (job, cluster, namespace, release, stream) (rate(vireo_outcomes_total[5m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests of stream {{ $labels.stream }} fail"
          runbook: docs/monitoring.md#vireostreamfailing

      # Only the coordinator reports the stages. Dropping its labels keeps an alert across a change of coordinator.
      - alert: VireoStageWithoutWorkers
        expr: max by (job, cluster, namespace, release, stage) (vireo_stage_workers) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Stage {{ $labels.stage }} has no worker"
          runbook: docs/monitoring.md#vireostagewithoutworkers

      - alert: VireoStageShortOfReplicas
        expr: |
          max by (job, cluster, namespace, release, stage) (vireo_stage_desired_replicas)
            > 1.1 * ceil(sum by (job, cluster, namespace, release, stage) (
              max by (job, cluster, namespace, release, stage, partition) (vireo_stage_worker_share)))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Stage {{ $labels.stage }} needs {{ $value }} replicas"
          runbook: docs/monitoring.md#vireostageshortofreplicas

      - alert: VireoReservationsExceedCapacity
        expr: max by (job, cluster, namespace, release, stage) (avg_over_time(vireo_stage_reservation_shortfall_ratio[2m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Reservations at stage {{ $labels.stage }} have shrunk by {{ $value | humanizePercentage }}"
          runbook: docs/monitoring.md#vireoreservationsexceedcapacity

      - alert: VireoPredictionErrorHigh
        expr: |
          histogram_quantile(0.5, sum by (job, cluster, namespace, release, stage, le) (rate(vireo_stage_prediction_error_ratio_bucket[10m]))) > 0.3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Half of the batches of stage {{ $labels.stage }} are mispredicted by {{ $value | humanizePercentage }} or more"
          runbook: docs/monitoring.md#vireopredictionerrorhigh

      - alert: VireoStageWithoutDispatcher
        expr: max by (job, cluster, namespace, release, partition, stage) (vireo_stage_shards) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No shard of stage {{ $labels.stage }} answers"
          runbook: docs/monitoring.md#vireostagewithoutdispatcher

      # The range bridges a change of leader. VireoMemberUnhealthy covers the log nodes.
      - alert: VireoNodeMissing
        expr: max by (job, cluster, namespace, release, role, name, stages) (max_over_time(vireo_node_missing{role!="log"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.name }} is missing or not ready{{ with $labels.stages }}; it dispatched {{ . }}{{ end }}"
          runbook: docs/monitoring.md#vireonodemissing

      - alert: VireoFrequentMoves
        expr: sum by (job, cluster, namespace, release) (increase(vireo_stage_moves_total[15m])) > 30
        labels: {severity: ticket}
        annotations:
          summary: "Shards were replaced {{ $value | humanize }} times in 15 minutes"
          runbook: docs/monitoring.md#vireofrequentmoves

      # One lost dispatcher causes a single burst, which ends before this fires.
      - alert: VireoRequestsLost
        expr: sum by (job, cluster, namespace, release, cell) (rate(vireo_lost_requests_total[2m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps sending requests again that its dispatchers lost"
          runbook: docs/monitoring.md#vireorequestslost

      - alert: VireoNoLeader
        expr: max by (job, cluster, namespace, release, cell) (vireo_gateway_leader_live) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No gateway reaches a leader of cell {{ $labels.cell }}"
          runbook: docs/monitoring.md#vireonoleader

      # Without a gateway's metrics, VireoNoLeader and VireoStreamRefused cannot fire.
      - alert: VireoNoGateway
        expr: |
          count by (job, cluster, namespace, release) (vireo_raft_term)
            unless count by (job, cluster, namespace, release) (vireo_gateway_leader_live)
          or absent(vireo_gateway_leader_live) unless on () vireo_raft_term
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No gateway reports metrics"
          runbook: docs/monitoring.md#vireonogateway

      - alert: VireoNodeDown
        expr: up{job=~".*vireo.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} cannot be scraped"
          runbook: docs/monitoring.md#vireonodedown

      - alert: VireoGatewayIsolated
        expr: |
          vireo_gateway_leader_live == 0 and on (job, cluster, namespace, release, cell)
            max by (job, cluster, namespace, release, cell) (vireo_gateway_leader_live) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot reach the leader of cell {{ $labels.cell }}"
          runbook: docs/monitoring.md#vireogatewayisolated

      - alert: VireoFrequentElections
        expr: changes(max by (job, cluster, namespace, release, cell) (vireo_raft_term)[15m:15s]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} changed its term {{ $value }} times in 15 minutes"
          runbook: docs/monitoring.md#vireofrequentelections

      - alert: VireoMemberUnhealthy
        expr: max by (job, cluster, namespace, release, cell, member) (vireo_raft_member_healthy) == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Log node {{ $labels.member }} is unreachable or still catching up"
          runbook: docs/monitoring.md#vireomemberunhealthy

      - alert: VireoSpareUsed
        expr: sum by (job, cluster, namespace, release, cell) (increase(vireo_spare_replacements_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} has lost a member, and has taken a spare"
          runbook: docs/monitoring.md#vireospareused

      - alert: VireoCommitsSlow
        expr: quantile_over_time(0.5, vireo_raft_commit_delay_seconds[3m]) > 0.03
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Commits of cell {{ $labels.cell }} take {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#vireocommitsslow

      - alert: VireoStorageFull
        expr: vireo_storage_full == 1
        labels: {severity: page}
        annotations:
          summary: "The disk or memory of log node {{ $labels.instance }} is nearly full"
          runbook: docs/monitoring.md#vireostoragefull

      - alert: VireoMemoryFilling
        expr: vireo_index_memory_ratio > 0.8
        labels: {severity: ticket}
        annotations:
          summary: "Retained outcomes take {{ $value | humanizePercentage }} of their memory on log node {{ $labels.instance }}"
          runbook: docs/monitoring.md#vireomemoryfilling

      - alert: VireoCertificateExpiring
        expr: vireo_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#vireocertificateexpiring

      - alert: VireoSinkFallingBehind
        expr: max by (job, cluster, namespace, release, cell, stream, sink) (min_over_time(vireo_sink_lag_effects[5m])) > 1e6
        labels: {severity: ticket}
        annotations:
          summary: "Sink {{ $labels.sink }} is {{ $value | humanize }} effects behind in cell {{ $labels.cell }}"
          runbook: docs/monitoring.md#vireosinkfallingbehind

      - alert: VireoSinkInstanceHoldsFeed
        expr: max by (job, cluster, namespace, release, cell, stream, sink) (min_over_time(vireo_sink_instance_lag_effects[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps {{ $value | humanize }} effects for an earlier database server of sink {{ $labels.sink }}"
          runbook: docs/monitoring.md#vireosinkinstanceholdsfeed

      - alert: VireoWebhooksParked
        expr: max by (job, cluster, namespace, release, cell, stream, sink) (vireo_sink_parked_outcomes) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Sink {{ $labels.sink }} has parked {{ $value }} outcomes of stream {{ $labels.stream }} in cell {{ $labels.cell }}"
          runbook: docs/monitoring.md#vireowebhooksparked
