# Example alerts. Each names its section of docs/runbook.md.
groups:
  - name: throng
    # Shorter than every range below, so that no refusal falls between two evaluations.
    interval: 10s
    rules:
      - alert: ThrongNodeDown
        expr: up{job="throng"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is down or stalled"
          runbook: A lost node
      - alert: ThrongWorldNotReady
        # Without a running server there is no series.
        expr: (max(throng_serving) or vector(0)) == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No node reaches a shard that can commit"
          runbook: More than two lost nodes
      - alert: ThrongShardUnavailable
        # A partitioned node takes every shard for unavailable, and is not serving.
        expr: max(throng_unavailable_shards and throng_serving == 1) > 0
        for: 10s
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} shards cannot commit, so their players are frozen"
          runbook: More than two lost nodes
      - alert: ThrongNodePartitioned
        expr: throng_serving == 0 and on() max(throng_serving) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} runs but reaches no shard"
          runbook: A lost node
      - alert: ThrongDecommissionStalled
        expr: throng_decommissioning == 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is not removable yet"
          runbook: A decommission does not finish
      - alert: ThrongUnderReplicated
        expr: sum(throng_under_replicated_shards) > 0
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} shards have fewer than five healthy replicas"
          runbook: A lost node
      - alert: ThrongCannotLoseTwoNodes
        # A partitioned node sees no redundancy, so the best view counts.
        expr: max(throng_survives_two_nodes) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The loss of two servers would stop a shard or exceed the capacity"
          runbook: Too little redundancy
      - alert: ThrongCannotLoseZone
        expr: max(throng_survives_zone) == 0 and max(throng_zones) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The loss of a zone would stop a shard or exceed the capacity"
          runbook: Too little redundancy
      - alert: ThrongTickOverruns
        expr: rate(throng_world_tick_overruns_total[2m]) > 0.2
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} overruns its ticks"
          runbook: Slow ticks
      - alert: ThrongNearCapacity
        expr: sum(throng_load_avatars) / sum(throng_capacity_avatars unless throng_draining == 1) > 0.7
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The cluster is over 70% full"
          runbook: A full hotspot
      - alert: ThrongGatewaysNearCapacity
        # The limit is the capacity without the two largest gateways, but at least that of the smallest.
        expr: >-
          sum(throng_sessions) > 0.7 * (sum(throng_capacity_sessions > 0 and throng_draining == 0)
          - sum(topk(2, throng_capacity_sessions > 0 and throng_draining == 0)))
          and sum(throng_sessions) > 0.7 * min(throng_capacity_sessions > 0 and throng_draining == 0)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The gateways are over 70% full"
          runbook: Full or lost gateways
      - alert: ThrongSlowSessionThread
        expr: throng_statistic{name="sessionCycleMaxMicros"} > 50000
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A session thread of {{ $labels.instance }} takes longer than a tick"
          runbook: Full or lost gateways
      - alert: ThrongRefusals
        expr: sum(increase(throng_world_refusals_total[1m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "Logins or teleports are being refused"
          runbook: A full hotspot
      - alert: ThrongStateDivergence
        expr: throng_world_state_divergences_total > 0
        labels:
          severity: critical
        annotations:
          summary: "Replicas of a shard disagree on {{ $labels.instance }}"
          runbook: Diverging replicas
      - alert: ThrongZooKeeperDown
        expr: max(throng_statistic{name="zookeeperRegistered"}) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "No server reaches ZooKeeper, so no gateway or new node can start"
          runbook: ZooKeeper is down
