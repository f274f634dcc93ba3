# Prometheus alert rules for `qcommit backup monitor`, scraped as job "qcommit-backup". See docs/backup.md.
groups:
  - name: qcommit-backup
    rules:
      - alert: QcommitBackupOld
        # With a backup every 6 hours, one may fail.
        expr: time() - qcommit_backup_start_timestamp_seconds > 15 * 3600
        labels: {severity: critical}
        annotations:
          summary: "The newest backup is {{ $value | humanizeDuration }} old."
          action: "Read the log of the backup job. If it is still running, add workers."
      - alert: QcommitBackupUnknown
        expr: up{job="qcommit-backup"} == 0 or absent(up{job="qcommit-backup"})
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "No readable backup exists, or its monitor is down."
          action: "Run qcommit backup list. The monitor's /metrics names the error."
      - alert: QcommitBackupDamaged
        expr: qcommit_backup_damaged_objects > 0
        labels: {severity: warning}
        annotations:
          summary: "The newest backup lacks {{ $value }} objects."
          action: "qcommit verify --backup latest names the sessions. See Damaged objects in the runbook."
