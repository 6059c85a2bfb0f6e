# Prometheus alerts for servers and gateways that are scraped by jobs whose names begin with `oncue`.
# They keep clusters apart, however many one Prometheus scrapes.
# Each `see` is a section of docs/operating.md.

groups:
  - name: oncue
    rules:
      - alert: OncueServerDown
        expr: up{job=~"oncue.*"} == 0
        for: 2m
        annotations: { see: A server is down }

      - alert: OncueShardHasNoLeader
        expr: >
          max by (store, cache, shard) (
            oncue_replica_leads * ignoring (cache, shard, store) group_left (store) oncue_store_info
          ) == 0
        for: 30s
        annotations: { see: A shard has stopped }

      - alert: OncueReplicaHasProblem
        expr: oncue_replica_problem == 1
        for: 10m
        annotations: { see: When things go wrong }

      - alert: OncueMemoryIsNearItsLimit
        expr: >
          sum without (cache, shard) (oncue_replica_memory_bytes and oncue_replica_volatile == 0)
          > 0.8 * oncue_store_memory_limit_bytes
        for: 5m
        annotations: { see: Memory is at its limit }

      - alert: OncueCacheIsNearItsQuota
        expr: >
          oncue_replica_memory_bytes > 0.8 * oncue_replica_quota_bytes
          and oncue_replica_volatile == 0
        for: 5m
        annotations: { see: Memory is at its limit }

      - alert: OncueDiskIsNearlyFull
        expr: oncue_disk_free_bytes < 0.1 * oncue_disk_size_bytes
        for: 5m
        annotations: { see: A disk is slow or full }

      # A write needs two flushes within its 22 ms.
      - alert: OncueDiskIsSlow
        expr: histogram_quantile(0.99, rate(oncue_disk_flush_seconds_bucket[5m])) > 0.008
        for: 10m
        annotations: { see: A disk is slow or full }

      - alert: OncueMapSourceIsDown
        expr: oncue_map_source_up == 0
        for: 5m
        annotations: { see: etcd is down }

      - alert: OncueDiskRots
        expr: increase(oncue_scrub_damage_found_total[1d]) > 0
        annotations: { see: A disk is slow or full }

      # The SLO allows 0.1% of calls to fail, and a refused call is usually tried on another replica.
      - alert: OncueRefusing
        expr: >
          sum without (outcome) (rate(oncue_service_requests_total{outcome="refused"}[5m]))
          > 0.01 * sum without (outcome) (rate(oncue_service_requests_total[5m]))
        for: 5m
        annotations: { see: Calls are refused }

      - alert: OncueCoresStall
        expr: rate(oncue_stalled_seconds_total[5m]) > 0.01 * oncue_cores
        for: 10m
        annotations: { see: "Calls are slow, or time out" }

      - alert: OncueDropsDatagrams
        expr: >
          rate(oncue_socket_drops_total[5m]) + rate(oncue_unauthentic_total[5m])
          + rate(oncue_wrong_version_total[5m]) > 1
        for: 10m
        annotations: { see: "Calls are slow, or time out" }

      - alert: OncueGatewayCannotReachStore
        expr: oncue_gateway_reaches_store == 0
        for: 1m
        annotations: { see: A gateway fails requests }

      - alert: OncueGatewayFailsRequests
        expr: >
          rate(oncue_gateway_failed_busy_total[5m]) + rate(oncue_gateway_failed_timeout_total[5m])
          > 0.001 * sum without (kind) (rate(oncue_gateway_request_seconds_count[5m]))
        for: 5m
        annotations: { see: A gateway fails requests }

      # Their clients were not told, so one is too many.
      - alert: OncueGatewayLosesNoreplyWrites
        expr: increase(oncue_gateway_failed_noreply_total[10m]) > 0
        annotations: { see: A gateway fails requests }

      - alert: OncueGrpcGatewayFailsCalls
        expr: >
          sum without (code) (rate(oncue_gateway_calls_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED"}[5m]))
          > 0.001 * sum without (code) (rate(oncue_gateway_calls_total[5m]))
        for: 5m
        annotations: { see: A gateway fails requests }
