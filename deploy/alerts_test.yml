# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: an outage from 60 s, whose refusals would start at 120 s, is reported by 90 s
    interval: 5s
    input_series:
      - {series: 'qcommit_store_is_failing{job="qcommit", instance="a", operation="put"}', values: 0x13 1x10}
      - {series: 'qcommit_buffer_fill_ratio{job="qcommit", instance="a"}', values: 0.02x11 0.02+0.04x12}
      - {series: 'qcommit_buffer_time_until_full_seconds{job="qcommit", instance="a"}', values: _x15 100-5x9}
      - {series: 'qcommit_oldest_unflushed_seconds{job="qcommit", instance="a"}', values: 2x11 2+5x12}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"QcommitStoreDown|QcommitBufferFilling"})
        eval_time: 90s
        exp_samples: [{value: 2}]

  - name: flushes, a restart and a short failure of the store fire nothing
    interval: 5s
    input_series:
      - {series: 'up{job="qcommit", instance="a"}', values: 1x60}
      - {series: 'qcommit_store_is_failing{job="qcommit", instance="a", operation="get"}', values: 0 1 0x58}
      - {series: 'qcommit_buffer_fill_ratio{job="qcommit", instance="a"}', values: 0 0.05 0.1 0.15 0.05 0.1 0.05x54}
      - {series: 'qcommit_oldest_unflushed_seconds{job="qcommit", instance="a"}', values: 0 4 9 14 9 14 9x54}
      - {series: 'qcommit_controller_underreplicated_groups{job="qcommit", instance="a"}', values: 4x12 0x47}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []

  - name: missing replicas across a controller change, a growing index and missing scrapes
    interval: 1m
    input_series:
      - {series: 'qcommit_controller_underreplicated_groups{job="qcommit", instance="a"}', values: 0x64 4 4 0 0 0}
      - {series: 'qcommit_controller_underreplicated_groups{job="qcommit", instance="b"}', values: 0x64 0 0 4 4 4}
      - {series: 'qcommit_index_bytes{job="qcommit", instance="a"}', values: 0+2000000x70}
      - {series: 'qcommit_index_bytes{job="qcommit", instance="b"}', values: 0+100000x70}
      - {series: 'qcommit_disk_available_bytes{job="qcommit", instance="a"}', values: 30000000000x70}
      - {series: 'qcommit_disk_available_bytes{job="qcommit", instance="b"}', values: 30000000000x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 69m
        exp_samples:
          - {labels: '{alertname="QcommitReplicasMissing"}', value: 1}
          - {labels: '{alertname="QcommitIndexGrowth"}', value: 1}
          - {labels: '{alertname="QcommitNotScraped"}', value: 1}
