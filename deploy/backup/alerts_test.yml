# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: backups that stop, a damaged backup, and a monitor that finds none
    interval: 1m
    input_series:
      - {series: 'up{job="qcommit-backup", instance="current"}', values: 1x960}
      - {series: 'qcommit_backup_start_timestamp_seconds{instance="current"}', values: 0x780 43200x180}
      - {series: 'qcommit_backup_damaged_objects{instance="current"}', values: 0x960}
      - {series: 'qcommit_backup_start_timestamp_seconds{instance="stopped"}', values: 0x960}
      - {series: 'qcommit_backup_damaged_objects{instance="damaged"}', values: 0x900 1x60}
      - {series: 'up{job="qcommit-backup", instance="empty"}', values: 1x900 0x60}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[14h])
        eval_time: 14h
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 16h
        exp_samples:
          - {labels: '{alertname="QcommitBackupOld", instance="stopped"}', value: 1}
          - {labels: '{alertname="QcommitBackupDamaged", instance="damaged"}', value: 1}
          - {labels: '{alertname="QcommitBackupUnknown", instance="empty"}', value: 1}
