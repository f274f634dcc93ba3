# Three qcommit nodes. docs/deployment.md has the steps: the image, the two secrets and `qcommit init`.
apiVersion: v1
kind: Service
metadata:
  name: qcommit-nodes
spec:
  # Gives each pod the name that it advertises. Nodes must reach each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: qcommit}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: qcommit
spec:
  selector: {app: qcommit}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: qcommit
spec:
  # A pod is ready only when its replicas are complete, so this also waits for the rebuild of a lost volume.
  maxUnavailable: 1
  selector:
    matchLabels: {app: qcommit}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: qcommit
spec:
  serviceName: qcommit-nodes
  replicas: 3
  # No node is ready until a quorum runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: qcommit}
  template:
    metadata:
      labels: {app: qcommit}
    spec:
      # The service "qcommit" would otherwise define QCOMMIT_* variables, which the binary reads as flags.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: qcommit}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: qcommit}
      containers:
        - name: qcommit
          image: qcommit:latest # Replace with the image in your registry.
          args:
            - node
            - --credentials-dir=/credentials
            # Leaves time for the removal of a terminating pod from the service.
            - --shutdown-delay=5s
            - --advertise=$(POD_NAME).$(DOMAIN):7400
            - --join=qcommit-0.$(DOMAIN):7400,qcommit-1.$(DOMAIN):7400,qcommit-2.$(DOMAIN):7400
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - name: DOMAIN
              value: qcommit-nodes.$(POD_NAMESPACE).svc.cluster.local
          envFrom:
            - secretRef: {name: qcommit-store}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: http, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 2
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            # No CPU limit: throttling shows directly in commit latency.
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: credentials
          secret: {secretName: qcommit-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
