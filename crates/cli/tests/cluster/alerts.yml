# Cases for deploy/alerts.yml, for `promtool test rules`.
rule_files: [../../../../deploy/alerts.yml]

tests:
  - name: a sound cluster does not hide another's shard that has no leader
    interval: 1m
    input_series:
      - { series: 'oncue_store_info{job="oncue", instance="a", store="sound"}', values: 1x10 }
      - { series: 'oncue_store_info{job="oncue", instance="b", store="stopped"}', values: 1x10 }
      - { series: 'oncue_replica_leads{job="oncue", instance="a", cache="c", shard="0"}', values: 1x10 }
      - { series: 'oncue_replica_leads{job="oncue", instance="b", cache="c", shard="0"}', values: 0x10 }
    alert_rule_test:
      - eval_time: 5m
        alertname: OncueShardHasNoLeader
        exp_alerts:
          - exp_labels: { store: stopped, cache: c, shard: "0" }
            exp_annotations: { see: A shard has stopped }

  - name: an empty server does not hide a full one of the same name in another cluster
    interval: 1m
    input_series:
      - { series: 'oncue_store_memory_limit_bytes{job="oncue-a", instance="s"}', values: 100x10 }
      - { series: 'oncue_store_memory_limit_bytes{job="oncue-b", instance="s"}', values: 100x10 }
      - { series: 'oncue_replica_memory_bytes{job="oncue-a", instance="s", cache="c", shard="0"}', values: 90x10 }
      - { series: 'oncue_replica_volatile{job="oncue-a", instance="s", cache="c", shard="0"}', values: 0x10 }
    alert_rule_test:
      - eval_time: 8m
        alertname: OncueMemoryIsNearItsLimit
        exp_alerts:
          - exp_labels: { job: oncue-a, instance: s }
            exp_annotations: { see: Memory is at its limit }

  - name: gateways that fail requests are named, and those within the SLO are not
    interval: 1m
    input_series:
      - { series: 'oncue_gateway_request_seconds_count{instance="bad", kind="read"}', values: 0+10000x20 }
      - { series: 'oncue_gateway_failed_busy_total{instance="bad"}', values: 0+8x20 }
      - { series: 'oncue_gateway_failed_timeout_total{instance="bad"}', values: 0+8x20 }
      - { series: 'oncue_gateway_failed_noreply_total{instance="bad"}', values: 0x10 1x10 }
      - { series: 'oncue_gateway_request_seconds_count{instance="good", kind="read"}', values: 0+10000x20 }
      - { series: 'oncue_gateway_failed_busy_total{instance="good"}', values: 0+8x20 }
      - { series: 'oncue_gateway_failed_timeout_total{instance="good"}', values: 0x20 }
      - { series: 'oncue_gateway_failed_noreply_total{instance="good"}', values: 1x20 }
      - { series: 'oncue_gateway_calls_total{instance="bad", code="OK"}', values: 0+100x20 }
      - { series: 'oncue_gateway_calls_total{instance="bad", code="UNAVAILABLE"}', values: 0+1x20 }
      - { series: 'oncue_gateway_calls_total{instance="good", code="NOT_FOUND"}', values: 0+100x20 }
    alert_rule_test:
      - { eval_time: 15m, alertname: OncueGatewayFailsRequests, exp_alerts: &bad [{ exp_labels: { instance: bad }, exp_annotations: { see: A gateway fails requests } }] }
      - { eval_time: 15m, alertname: OncueGatewayLosesNoreplyWrites, exp_alerts: *bad }
      - { eval_time: 15m, alertname: OncueGrpcGatewayFailsCalls, exp_alerts: *bad }
