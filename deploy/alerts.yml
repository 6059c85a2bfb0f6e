# Prometheus alerts for servers that are scraped as the job `oncue`.
# Each `see` is a section of docs/operating.md.

groups:
  - name: oncue
    rules:
      - alert: OncueServerDown
        expr: up{job="oncue"} == 0
        for: 2m
        annotations: { see: A server is down }

      - alert: OncueShardHasNoLeader
        expr: max by (cache, shard) (oncue_replica_leads) == 0
        for: 30s
        annotations: { see: A shard has stopped }

      - alert: OncueReplicaHasProblem
        expr: oncue_replica_problem == 1
        for: 10m
        annotations: { see: When things go wrong }

      - alert: OncueMemoryIsNearItsLimit
        expr: >
          sum by (instance) (oncue_replica_memory_bytes and oncue_replica_volatile == 0)
          > 0.8 * sum by (instance) (oncue_store_memory_limit_bytes)
        for: 5m
        annotations: { see: Memory is at its limit }

      - alert: OncueCacheIsNearItsQuota
        expr: >
          oncue_replica_memory_bytes > 0.8 * oncue_replica_quota_bytes
          and oncue_replica_volatile == 0
        for: 5m
        annotations: { see: Memory is at its limit }

      - alert: OncueDiskRots
        expr: increase(oncue_scrub_damage_found_total[1d]) > 0
        annotations: { see: A disk is slow or full }

      # The SLO allows 0.1% of calls to fail, and a refused call is usually tried on another replica.
      - alert: OncueRefusing
        expr: >
          sum by (instance, service) (rate(oncue_service_requests_total{outcome="refused"}[5m]))
          > 0.01 * sum by (instance, service) (rate(oncue_service_requests_total[5m]))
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
