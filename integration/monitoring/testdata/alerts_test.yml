# Cluster a has each fault. Cluster b is healthy and busier, and must not hide them.
rule_files: [../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'vireo_raft_term{job="vireo", cluster="a", cell="0"}', values: 1+0x10}
      - {series: 'vireo_raft_term{job="vireo", cluster="b", cell="0"}', values: 1+0x10}
      - {series: 'vireo_gateway_leader_live{job="vireo", cluster="b", cell="0"}', values: 1+0x10}
      - {series: 'vireo_stage_workers{job="vireo", cluster="a", stage="scan"}', values: 0+0x10}
      - {series: 'vireo_stage_workers{job="vireo", cluster="b", stage="scan"}', values: 4+0x10}
      - {series: 'vireo_stage_shards{job="vireo", cluster="a", stage="scan"}', values: 0+0x10}
      - {series: 'vireo_stage_shards{job="vireo", cluster="b", stage="scan"}', values: 2+0x10}
      # The leader changes, and one scrape has none.
      - {series: 'vireo_node_missing{job="vireo", cluster="a", instance="1", role="dispatcher", name="d"}', values: 1+0x5 stale}
      - {series: 'vireo_node_missing{job="vireo", cluster="a", instance="2", role="dispatcher", name="d"}', values: _x7 1+0x3}
      - {series: 'vireo_node_missing{job="vireo", cluster="b", role="log", name="l"}', values: 1+0x10}
      - {series: 'vireo_outcomes_total{job="vireo", cluster="a", stream="s", outcome="late"}', values: 0+10x10}
      - {series: 'vireo_outcomes_total{job="vireo", cluster="b", stream="s", outcome="on_time"}', values: 0+100000x10}
      - {series: 'vireo_stage_reservation_shortfall_ratio{job="vireo", cluster="a", stage="scan"}', values: 0.5+0x10}
      - {series: 'vireo_spare_replacements_total{job="vireo", cluster="a", cell="0"}', values: 0+0x4 1+0x5}
      - {series: 'vireo_spare_replacements_total{job="vireo", cluster="b", cell="0"}', values: 1+0x10}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="VireoStreamLate", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoStageWithoutWorkers", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoStageWithoutDispatcher", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoNodeMissing", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoSpareUsed", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoNoGateway", cluster="a"}', value: 1}
          - {labels: '{alertname="VireoReservationsExceedCapacity", cluster="a"}', value: 1}
  # Cluster a has had a failover of its database. In b, two servers acknowledge in turn.
  - interval: 1m
    input_series:
      - {series: 'vireo_sink_instance_lag_effects{job="vireo", cluster="a", sink="postgres"}', values: 1+5x15}
      - {series: 'vireo_sink_instance_lag_effects{job="vireo", cluster="b", sink="postgres"}', values: 9 0 9 9 0 9 9 0 9 9 0 9 9 0 9 9}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing", sink="postgres"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="VireoSinkInstanceHoldsFeed", cluster="a"}', value: 1}
  # No time is promised to stream never, and overloaded is how a background stream paces its submitters.
  - interval: 1m
    input_series:
      - {series: 'vireo_backlog_best_effort{job="vireo", cell="0", stream="never"}', values: 1+0x10}
      - {series: 'vireo_backlog_best_effort{job="vireo", cell="0", stream="due"}', values: 0+0x10}
      - {series: 'vireo_outcomes_total{job="vireo", stream="never", outcome="late"}', values: 0+10x10}
      - {series: 'vireo_outcomes_total{job="vireo", stream="due", outcome="late"}', values: 0+10x10}
      - {series: 'vireo_gateway_answers_total{job="vireo", stream="due", answer="accepted"}', values: 0+10x10}
      - {series: 'vireo_gateway_answers_total{job="vireo", stream="interactive", answer="accepted"}', values: 0+10x10}
      - {series: 'vireo_gateway_refusals_total{job="vireo", stream="due", reason="overloaded"}', values: 0+10x10}
      - {series: 'vireo_gateway_refusals_total{job="vireo", stream="due", reason="storage_full"}', values: 0+10x10}
      - {series: 'vireo_gateway_refusals_total{job="vireo", stream="interactive", reason="overloaded"}', values: 0+10x10}
    promql_expr_test:
      - expr: count by (alertname, stream, reason) (ALERTS{alertstate="firing", stream!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="VireoStreamLate", stream="due"}', value: 1}
          - {labels: '{alertname="VireoStreamRefused", stream="due", reason="storage_full"}', value: 1}
          - {labels: '{alertname="VireoStreamRefused", stream="interactive", reason="overloaded"}', value: 1}
