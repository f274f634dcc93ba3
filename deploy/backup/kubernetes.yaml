# A backup and a prune every 6 hours, and their monitor. docs/backup.md describes the secret.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: qcommit-backup
spec:
  schedule: "0 */6 * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        spec:
          restartPolicy: Never
          # The service "qcommit" would otherwise define QCOMMIT_* variables, which the binary reads as flags.
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            fsGroup: 65532
            seccompProfile: {type: RuntimeDefault}
          # The prune starts only after a backup without problems.
          initContainers:
            - name: backup
              image: &image qcommit:latest # Replace with the image in your registry.
              args: [backup]
              env:
                - name: QCOMMIT_STORE
                  valueFrom:
                    secretKeyRef: {name: qcommit-backup, key: store}
                - name: QCOMMIT_TO
                  valueFrom: &backups
                    secretKeyRef: {name: qcommit-backup, key: backups}
                - &credentials {name: AWS_SHARED_CREDENTIALS_FILE, value: /secret/credentials}
              resources: &resources
                requests: {cpu: "2", memory: 4Gi}
              securityContext: &security
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts: &mounts
                - {name: secret, mountPath: /secret, readOnly: true}
          containers:
            - name: prune
              image: *image
              args: [backup, prune, --keep-within=14d]
              env:
                - {name: QCOMMIT_FROM, valueFrom: *backups}
                - *credentials
              resources: *resources
              securityContext: *security
              volumeMounts: *mounts
          volumes:
            - name: secret
              secret: {secretName: qcommit-backup, defaultMode: 0440}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: qcommit-backup-monitor
spec:
  selector:
    matchLabels: {app: qcommit-backup-monitor}
  template:
    metadata:
      labels: {app: qcommit-backup-monitor}
    spec:
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: monitor
          image: qcommit:latest # Replace with the image in your registry.
          args: [backup, monitor, "--metrics-listen=:7402"]
          env:
            - name: QCOMMIT_FROM
              valueFrom:
                secretKeyRef: {name: qcommit-backup, key: backups}
            - {name: AWS_SHARED_CREDENTIALS_FILE, value: /secret/credentials}
          ports:
            - {name: metrics, containerPort: 7402}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: qcommit-backup, defaultMode: 0440}
