# Each alert fires at its time, and not 10 s earlier. Run: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - { series: 'up{job="throng",instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &firing0 count(ALERTS{alertname="ThrongNodeDown",alertstate="firing",severity="warning"})
        eval_time: 60s
        exp_samples: [{ value: 1 }]
      - { expr: *firing0, eval_time: 50s }
  - interval: 10s
    input_series:
      - { series: 'throng_serving{instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &firing1 count(ALERTS{alertname="ThrongWorldNotReady",alertstate="firing",severity="critical"})
        eval_time: 30s
        exp_samples: [{ value: 1 }]
      - { expr: *firing1, eval_time: 20s }
  - interval: 10s
    input_series:
      - { series: 'up{job="throng",instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &firing2 count(ALERTS{alertname="ThrongWorldNotReady",alertstate="firing",severity="critical"})
        eval_time: 30s
        exp_samples: [{ value: 1 }]
      - { expr: *firing2, eval_time: 20s }
  - interval: 10s
    input_series:
      - { series: 'throng_serving{instance="a"}', values: 1x99 }
      - { series: 'throng_unavailable_shards{instance="a"}', values: 2x99 }
    promql_expr_test:
      - expr: &firing3 count(ALERTS{alertname="ThrongShardUnavailable",alertstate="firing",severity="critical"})
        eval_time: 10s
        exp_samples: [{ value: 1 }]
      - { expr: *firing3, eval_time: 0s }
  - interval: 10s
    input_series:
      - { series: 'throng_serving{instance="a"}', values: 0x99 }
      - { series: 'throng_serving{instance="b"}', values: 1x99 }
    promql_expr_test:
      - expr: &firing4 count(ALERTS{alertname="ThrongNodePartitioned",alertstate="firing",severity="warning"})
        eval_time: 60s
        exp_samples: [{ value: 1 }]
      - { expr: *firing4, eval_time: 50s }
  - interval: 10s
    input_series:
      - { series: 'throng_decommissioning{instance="a"}', values: 1x99 }
    promql_expr_test:
      - expr: &firing5 count(ALERTS{alertname="ThrongDecommissionStalled",alertstate="firing",severity="warning"})
        eval_time: 600s
        exp_samples: [{ value: 1 }]
      - { expr: *firing5, eval_time: 590s }
  - interval: 10s
    input_series:
      - { series: 'throng_under_replicated_shards{instance="a"}', values: 1x99 }
    promql_expr_test:
      - expr: &firing6 count(ALERTS{alertname="ThrongUnderReplicated",alertstate="firing",severity="warning"})
        eval_time: 180s
        exp_samples: [{ value: 1 }]
      - { expr: *firing6, eval_time: 170s }
  - interval: 10s
    input_series:
      - { series: 'throng_world_tick_overruns_total{instance="a"}', values: 0+100x99 }
    promql_expr_test:
      - expr: &firing7 count(ALERTS{alertname="ThrongTickOverruns",alertstate="firing",severity="warning"})
        eval_time: 130s
        exp_samples: [{ value: 1 }]
      - { expr: *firing7, eval_time: 120s }
  - interval: 10s
    input_series:
      - { series: 'throng_load_avatars{instance="a"}', values: 71x99 }
      - { series: 'throng_capacity_avatars{instance="a"}', values: 100x99 }
    promql_expr_test:
      - expr: &firing8 count(ALERTS{alertname="ThrongNearCapacity",alertstate="firing",severity="warning"})
        eval_time: 60s
        exp_samples: [{ value: 1 }]
      - { expr: *firing8, eval_time: 50s }
  - interval: 10s
    input_series:
      - { series: 'throng_sessions{instance="a"}', values: 71x99 }
      - { series: 'throng_capacity_sessions{instance="a"}', values: 100x99 }
      - { series: 'throng_draining{instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &firing9 count(ALERTS{alertname="ThrongGatewaysNearCapacity",alertstate="firing",severity="warning"})
        eval_time: 60s
        exp_samples: [{ value: 1 }]
      - { expr: *firing9, eval_time: 50s }
  - name: A draining node has no capacity
    interval: 10s
    input_series:
      - { series: 'throng_load_avatars{instance="a"}', values: 70x9 71x9 }
      - { series: 'throng_capacity_avatars{instance="a"}', values: 100x99 }
      - { series: 'throng_capacity_avatars{instance="b"}', values: 100x99 }
      - { series: 'throng_draining{instance="b"}', values: 1x99 }
    promql_expr_test:
      - { expr: *firing8, eval_time: 160s, exp_samples: [{ value: 1 }] }
      - { expr: *firing8, eval_time: 150s }
  - name: The session limit leaves out the two largest gateways
    interval: 10s
    input_series:
      - { series: 'throng_sessions{instance="a"}', values: 140x9 141x9 }
      - { series: 'throng_capacity_sessions{instance="a"}', values: 100x99 }
      - { series: 'throng_draining{instance="a"}', values: 0x99 }
      - { series: 'throng_capacity_sessions{instance="b"}', values: 100x99 }
      - { series: 'throng_draining{instance="b"}', values: 0x99 }
      - { series: 'throng_capacity_sessions{instance="c"}', values: 200x99 }
      - { series: 'throng_draining{instance="c"}', values: 0x99 }
      - { series: 'throng_capacity_sessions{instance="d"}', values: 300x99 }
      - { series: 'throng_draining{instance="d"}', values: 0x99 }
    promql_expr_test:
      - { expr: *firing9, eval_time: 160s, exp_samples: [{ value: 1 }] }
      - { expr: *firing9, eval_time: 150s }
  - interval: 10s
    input_series:
      - { series: 'throng_statistic{name="sessionCycleMaxMicros",instance="a"}', values: 60000x99 }
    promql_expr_test:
      - expr: &firing10 count(ALERTS{alertname="ThrongSlowSessionThread",alertstate="firing",severity="warning"})
        eval_time: 120s
        exp_samples: [{ value: 1 }]
      - { expr: *firing10, eval_time: 110s }
  - interval: 10s
    input_series:
      - { series: 'throng_world_refusals_total{instance="a"}', values: 0 0 1x97 }
    promql_expr_test:
      - expr: &firing11 count(ALERTS{alertname="ThrongRefusals",alertstate="firing",severity="critical"})
        eval_time: 20s
        exp_samples: [{ value: 1 }]
      - { expr: *firing11, eval_time: 10s }
  - interval: 10s
    input_series:
      - { series: 'throng_world_state_divergences_total{instance="a"}', values: 0 1x98 }
    promql_expr_test:
      - expr: &firing12 count(ALERTS{alertname="ThrongStateDivergence",alertstate="firing",severity="critical"})
        eval_time: 10s
        exp_samples: [{ value: 1 }]
      - { expr: *firing12, eval_time: 0s }
  - interval: 10s
    input_series:
      - { series: 'throng_statistic{name="zookeeperRegistered",instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &firing13 count(ALERTS{alertname="ThrongZooKeeperDown",alertstate="firing",severity="warning"})
        eval_time: 300s
        exp_samples: [{ value: 1 }]
      - { expr: *firing13, eval_time: 290s }
  - interval: 10s
    input_series:
      - { series: 'throng_survives_two_nodes{instance="a"}', values: 0x99 }
    promql_expr_test:
      - expr: &twoNodes count(ALERTS{alertname="ThrongCannotLoseTwoNodes",alertstate="firing",severity="warning"})
        eval_time: 300s
        exp_samples: [{ value: 1 }]
      - { expr: *twoNodes, eval_time: 290s }
  # Without zones, the alert stays silent.
  - interval: 10s
    input_series:
      - { series: 'throng_survives_zone{instance="a"}', values: 0x99 }
      - { series: 'throng_zones{instance="a"}', values: 0x39 3x59 }
    promql_expr_test:
      - expr: &zone count(ALERTS{alertname="ThrongCannotLoseZone",alertstate="firing",severity="warning"})
        eval_time: 700s
        exp_samples: [{ value: 1 }]
      - { expr: *zone, eval_time: 690s }
